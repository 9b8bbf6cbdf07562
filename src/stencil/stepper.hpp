// Calls the program's kernel on the cells of a box that move, for one of a leg's steps.
#pragma once

#include <atomic>

#include "stencil/canvas.hpp"
#include "stencil/onsets.hpp"
#include "stencil/rhythm.hpp"

namespace polder::stencil {

struct CellCounts {
  std::atomic<Index> useful = 0;
  std::atomic<Index> repeated = 0;
};

class Stepper {
 public:
  // The leg starts from the canvas's present step.
  Stepper(const Grid& grid, const Canvas& canvas, const core::RawRules& rules, const Leg& leg,
          CellCounts& counts);

  void step(const Box3& box, const Box3& owned, Index step, const Onsets& onsets) const;

  // Whether the steps from `first` to `last` need no call for any of these cells.
  bool is_idle(const Box3& box, Index first, Index last, const Onsets& onsets) const;

  const Grid& grid() const { return grid_; }
  const Canvas& canvas() const { return canvas_; }
  Index steps() const { return leg_.steps; }

 private:
  const Grid& grid_;
  const Canvas& canvas_;
  const core::RawRules& rules_;
  Leg leg_;
  Index start_;
  std::vector<bool> watched_;  // by step
  CellCounts& counts_;
};

}  // namespace polder::stencil
