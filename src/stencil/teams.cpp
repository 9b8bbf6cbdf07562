#include "stencil/teams.hpp"

#include <algorithm>
#include <numeric>

namespace polder::stencil {

Teams::Teams(int ranks, int pod_size, std::vector<int> seat_starts, bool threads)
    : ranks_(ranks), pod_size_(pod_size), captains_(std::move(seat_starts)) {
  if (threads) return;
  captains_.resize(ranks_);
  std::iota(captains_.begin(), captains_.end(), 0);
}

int Teams::size(std::size_t team) const {
  return (team + 1 < count() ? captains_[team + 1] : ranks_) - captains_[team];
}

std::size_t Teams::team_of(int rank) const {
  return std::ranges::upper_bound(captains_, rank) - captains_.begin() - 1;
}

Teams Teams::led_by(std::vector<int> captains) const {
  return {ranks_, pod_size_, std::move(captains), true};
}

Teams Teams::split_at(const Teams& other) const {
  std::vector<int> both;
  std::ranges::set_union(captains_, other.captains_, std::back_inserter(both));
  return led_by(std::move(both));
}

}  // namespace polder::stencil
