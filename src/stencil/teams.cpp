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

std::size_t Teams::middle(std::size_t first, std::size_t end) const {
  const int pods = pod(end - 1) + 1 - pod(first);
  return pods == 1 ? std::midpoint(first, end)
                   : team_of((pod(first) + pods / 2) * pod_size_ - 1) + 1;
}

Teams::Pattern Teams::pattern() const {
  std::vector<std::vector<int>> pods(pod_count());
  for (const int rank : captains_) pods[rank / pod_size_].push_back(rank % pod_size_);
  Pattern runs;
  for (const std::vector<int>& places : pods) {
    if (runs.empty() || runs.back().second != places) runs.emplace_back(0, places);
    ++runs.back().first;
  }
  return runs;
}

Teams Teams::in_pattern(const Pattern& pattern) const {
  std::vector<int> captains;
  int pod = 0;
  for (const auto& [pods, places] : pattern) {
    for (const int end = pod + pods; pod < end; ++pod) {
      for (const int place : places) captains.push_back(pod * pod_size_ + place);
    }
  }
  return led_by(std::move(captains));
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
