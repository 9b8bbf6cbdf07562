// The cells of a stencil, and arithmetic on boxes within them.
#pragma once

#include "model/boxes.hpp"

namespace polder::stencil {

inline Index floor_of(Index amount, Index unit) { return amount / unit - (amount % unit < 0); }
inline Index ceiling_of(Index amount, Index unit) { return floor_of(amount + unit - 1, unit); }

// All empty boxes are the same one, so that equal plans compare equal.
inline Box3 overlap(const Box3& a, const Box3& b) {
  const Box3 common = intersection(a, b);
  return common.empty() ? Box3{} : common;
}

inline Box3 box_of(const Point3& cell) { return {cell, plus(cell, {1, 1, 1})}; }

// Visits each point, in row-major order.
template <class Visit>
void for_each_point(const Box3& box, Visit visit) {
  for_each_row(box, [&](Point3 point) {
    for (; point[2] < box.end[2]; ++point[2]) visit(point);
  });
}

struct Grid {
  Box3 bounds;                 // from 0
  std::size_t first_axis = 0;  // a grid of two dimensions has one plane, and this is 1
  Index reach = 1;
  std::array<bool, 3> wraps{};  // by axis

  bool is_periodic() const { return wraps != std::array<bool, 3>{}; }
  Grid with_reach(Index other) const { return {bounds, first_axis, other, wraps}; }

  // The cells, and their images without end where the grid wraps.
  Box3 limits() const {
    constexpr Index kFar = Index{1} << 50;
    Box3 box = bounds;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      if (wraps.at(axis)) box.begin[axis] = -(box.end[axis] = kFar);
    }
    return box;
  }

  // By whole turns around the grid, after which `box` overlaps `target`.
  std::vector<Point3> shifts_onto(const Box3& box, const Box3& target) const;

  // How far a change can travel in so many steps.
  Point3 travel(Index steps) const {
    return {first_axis == 0 ? steps * reach : 0, steps * reach, steps * reach};
  }

  // The cells from which those of `box` follow in so many steps.
  Box3 origin_of(const Box3& box, Index steps) const {
    return overlap(grown(box, travel(steps), travel(steps)), limits());
  }

  // What is left of the box if each side comes in so far, but for those at the grid's edge.
  Box3 inset(Box3 box, Index cells) const {
    const Box3 edges = limits();
    for (std::size_t axis = first_axis; axis < 3; ++axis) {
      if (box.begin[axis] > edges.begin[axis]) box.begin[axis] += cells;
      if (box.end[axis] < edges.end[axis]) box.end[axis] -= cells;
    }
    return overlap(box, edges);
  }

  // The cells that are at most so far from the box.
  Box3 around(const Box3& box, Index cells) const { return with_reach(1).origin_of(box, cells); }
};

}  // namespace polder::stencil
