// A team is a run of ranks on one machine. Its first rank, the captain, holds all its cells.
#pragma once

#include <cstddef>
#include <utility>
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
  bool is_captain(int rank) const { return captain(team_of(rank)) == rank; }

  // Where the teams [first, end) are halved: between pods, if they have several. Saves rest on it.
  std::size_t middle(std::size_t first, std::size_t end) const;

  // The captains' places in their pods, for each run of so many pods that are alike.
  using Pattern = std::vector<std::pair<int, std::vector<int>>>;
  Pattern pattern() const;
  Teams in_pattern(const Pattern& pattern) const;  // of the same ranks

  const std::vector<int>& captains() const { return captains_; }
  Teams led_by(std::vector<int> captains) const;  // of the same ranks
  Teams split_at(const Teams& other) const;       // with the captains of both

 private:
  int ranks_;
  int pod_size_;
  std::vector<int> captains_;
};

}  // namespace polder::stencil
