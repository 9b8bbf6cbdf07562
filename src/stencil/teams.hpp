// A team is a run of ranks on one machine. Its first rank, the captain, holds all its cells.
#pragma once

#include <cstddef>
#include <vector>

namespace polder::stencil {

class Teams {
 public:
  // A team for each seat, or without `threads` for each rank.
  Teams(int ranks, int pod_size, std::vector<int> seat_starts, bool threads);

  std::size_t count() const { return captains_.size(); }
  int captain(std::size_t team) const { return captains_[team]; }
  int size(std::size_t team) const;
  int pod(std::size_t team) const { return captains_[team] / pod_size_; }
  int pod_count() const { return ranks_ / pod_size_; }
  std::size_t team_of(int rank) const;

 private:
  int ranks_;
  int pod_size_;
  std::vector<int> captains_;
};

}  // namespace polder::stencil
