// Takes a leg's steps over a team's cells, in two parts: first the rim, which ends in all the cells
// that others wait for, and then the core, while those travel. No cell is in both.
//
// Each part is cut into tiles that stay in the cache for all the steps. A tile moves back by the
// reach at each step, so it needs only the tiles before it, and two buffers are enough.
#pragma once

#include <atomic>

#include "stencil/rest_map.hpp"
#include "stencil/rhythm.hpp"
#include "stencil/wavefront.hpp"

namespace polder::stencil {

class Sweep {
 public:
  struct Plan {
    Leg leg;
    Box3 target;  // the cells that take the last step
    Box3 core;    // those of them that nobody waits for
    Box3 owned;
  };

  Sweep(const Grid& grid, const Canvas& canvas, const RestMap& rest_map,
        const core::RawRules& rules, const Plan& plan);

  void step_rim(Threads& threads);
  void step_core(Threads& threads, const std::function<void()>& errand);

  Index useful_cells() const { return useful_cells_; }
  Index repeated_cells() const { return repeated_cells_; }

 private:
  enum class Part : bool { kRim, kCore };

  void plan_tiles();
  Box3 outline_at(Index step) const;
  Box3 core_at(Index step) const;
  void step_tile(Part part, const LatticePoint& point);
  void step_box(const Box3& box, Index step);

  const Grid& grid_;
  const Canvas& canvas_;
  const RestMap& rest_map_;
  const core::RawRules& rules_;
  Plan plan_;
  std::vector<bool> watched_;  // by step
  Point3 origin_;
  Point3 tile_size_;
  LatticePoint lattice_{};  // columns, rows, planes, and runs of steps
  std::atomic<Index> useful_cells_ = 0;
  std::atomic<Index> repeated_cells_ = 0;
};

// The largest part of `box` that one cut after another leaves clear of `taken`.
Box3 clear_of(Box3 box, std::span<const Box3> taken);

}  // namespace polder::stencil
