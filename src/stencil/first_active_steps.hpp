// The step of a leg at which each block of cells can first change. Until then it has the same
// values in both buffers, and need not be stepped.
#pragma once

#include <limits>
#include <vector>

#include "stencil/grid.hpp"

namespace polder::stencil {

// The blocks in which cells are judged to be at rest. They are numbered like cells.
class Blocks {
 public:
  explicit Blocks(const Grid& grid)
      : size_(grid.first_axis == 0 ? Point3{8, 8, 32} : Point3{1, 16, 32}) {}

  const Point3& size() const { return size_; }
  Box3 over(const Box3& cells) const;
  Box3 cells_of(const Box3& blocks) const;
  Box3 cells_of(const Point3& block) const { return cells_of(Box3{block, plus(block, {1, 1, 1})}); }

 private:
  Point3 size_;
};

class FirstActiveSteps {
 public:
  // All cells move from the start.
  explicit FirstActiveSteps(const Grid& grid) : blocks_(grid) {}

  // Of the blocks `covered`, those in `moving` do, and a change spreads from them at full reach.
  FirstActiveSteps(const Grid& grid, const Box3& covered, std::span<const Point3> moving,
                   Index steps);

  bool all_move() const { return first_steps_.empty(); }
  bool any_moves(const Box3& box, Index step) const;

  // The parts of `box` that take that step.
  void find_moving(const Box3& box, Index step, std::vector<Box3>& parts) const;

  // For how much of the leg the cells of `box` are stepped, from 0 to 1.
  double moving_share(const Box3& box) const;

 private:
  static constexpr std::int32_t kNever = std::numeric_limits<std::int32_t>::max();

  const std::int32_t& operator[](const Point3& block) const {
    return first_steps_[ordinal_in(covered_, block)];
  }
  void spread(std::size_t axis, Index reach);

  Blocks blocks_;
  Box3 covered_;
  std::vector<std::int32_t> first_steps_;  // none if all move
  Index steps_ = 0;
};

}  // namespace polder::stencil
