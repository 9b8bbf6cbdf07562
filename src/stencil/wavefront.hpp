// Hands the points of a four-dimensional lattice to threads, each after its predecessor along every
// axis. A slow thread holds up only what follows from its own point.
#pragma once

#include <array>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <set>

#include "stencil/grid.hpp"

namespace polder::stencil {

using LatticePoint = std::array<Index, 4>;

class Wavefront {
 public:
  explicit Wavefront(const LatticePoint& extents);

  // For any number of threads. Returns when no point is left, or after halt().
  void work(const std::function<void(const LatticePoint&)>& task);
  void halt();

  // These are for when no thread works.
  void resume() { is_halted_ = false; }
  bool is_done(const LatticePoint& point) const;
  double share_left() const;
  const LatticePoint& extents() const { return extents_; }

 private:
  LatticePoint point_at(Index at) const;
  std::optional<Index> take(std::optional<Index> finished);
  Index choose(std::optional<Index> finished) const;
  void release_successors(Index at);

  LatticePoint extents_;
  LatticePoint strides_{};
  Index lane_length_ = 1;
  std::mutex mutex_;
  std::condition_variable changed_;
  bool is_halted_ = false;
  Index left_ = 1;
  std::vector<std::uint8_t> done_before_;  // of each point's predecessors, or kDone
  std::set<Index> ready_;
  std::multiset<Index> busy_lanes_;
};

}  // namespace polder::stencil
