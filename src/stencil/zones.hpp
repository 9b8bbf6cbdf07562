// The geometry of a leg, which is split tiling. A team first steps its pyramid: the cells that
// follow from its own box alone, which shrink by the reach at each step. Between the pyramids lie
// gaps. Each team fills what it needs of those to end the leg with its next box.
//
//                  | cut after the leg
//     +------------+-------+------------+
//     |  core    /   \ gap /     core   |    ^ steps
//     |        /  rim  \ /              |    |
//     +-----------------+---------------+
//                       | cut before the leg
//
// The next cut is at the edge of a pyramid's top. So one team fills the whole gap, and no cell is
// stepped twice except where cuts meet.
//
// With a map of the reach, each side of a box has its own slope, and cuts swing only by the gentle
// one. Across a steep side both teams fill a part of the gap.
//
// A pyramid leaves a staircase in the two buffers: a cell has the last step that it took in one,
// and the step before in the other. That is all that a gap needs of it.
#pragma once

#include <vector>

#include "stencil/reach_map.hpp"

namespace polder::stencil {

// A box whose sides each move evenly with the step.
struct Frustum {
  Box3 first;
  Box3 drift;

  Box3 at(Index step) const;
};

// The cells that take each step, in one part of a leg.
struct Zone {
  std::array<Frustum, 2> within;
  std::vector<Frustum> without;
  Box3 owned;

  Box3 outline_at(Index step) const { return intersection(within[0].at(step), within[1].at(step)); }

  // With that step as its first.
  Zone after(Index steps) const;

  // Visits disjoint boxes, with its cells in `box` that take that step.
  void for_each_part(const Box3& box, Index step, auto visit) const {
    visit_around(intersection(box, outline_at(step)), without, step, visit);
  }

 private:
  static void visit_around(Box3 box, std::span<const Frustum> holes, Index step, auto& visit) {
    if (box.empty()) return;
    // A grid that wraps has a hole for each image, so only those that cut the box may nest calls.
    while (!holes.empty() && intersection(box, holes.front().at(step)).empty())
      holes = holes.subspan(1);
    if (holes.empty()) return visit(box);
    const Box3 hole = holes.front().at(step);
    for (std::size_t axis = 0; axis < 3; ++axis) {
      Box3 before = box;
      Box3 after = box;
      before.end[axis] = box.begin[axis] = std::max(box.begin[axis], hole.begin[axis]);
      after.begin[axis] = box.end[axis] = std::min(box.end[axis], hole.end[axis]);
      visit_around(before, holes.subspan(1), step, visit);
      visit_around(after, holes.subspan(1), step, visit);
    }
  }
};

// What one team sends another in a leg.
struct Manifest {
  std::vector<Box3> staircase;  // both buffers of every stepped field
  Box3 flat;                    // only the one with the last step
  Box3 recorded;                // every record

  bool empty() const { return staircase.empty() && flat.empty() && recorded.empty(); }
};

class Zones {
 public:
  Zones(const Grid& grid, Index steps, const ReachMap* map = nullptr);

  // From the team that begins with `box` to the one that ends with `next`.
  Manifest manifest(const Box3& box, const Box3& next) const;

  // A pyramid's rim ends in all that goes to other teams. Its core is the rest.
  std::array<Zone, 2> rim_and_core(const Box3& box, const Box3& next) const;

  // `boxes` are those that teams begin with, and must include all that send to this one, and its
  // own.
  Zone gaps(std::span<const Box3> boxes, const Box3& next) const;
  std::vector<Box3> under_gaps(std::span<const Box3> boxes, const Box3& next) const;

  // The cells that take no step of their pyramid.
  std::vector<Box3> lowest_stair(const Box3& box) const;

  Frustum pyramid(const Box3& box) const;

  // The cells from which a box follows that the leg ends with. It has those of step 0 at -1.
  Frustum cone(const Box3& next) const;
  Box3 origin_of(const Box3& next) const { return overlap(cone(next).at(-1), grid_.limits()); }

  const Grid& grid() const { return grid_; }
  Index steps() const { return steps_; }

 private:
  Box3 slopes_of(const Box3& box) const;   // as a drift inward
  Index flight_of(const Box3& box) const;  // the stairs that travel together

  Grid grid_;
  Index steps_;
  const ReachMap* map_;
};

}  // namespace polder::stencil
