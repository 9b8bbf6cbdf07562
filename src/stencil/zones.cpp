#include "stencil/zones.hpp"

#include "stencil/onsets.hpp"

namespace polder::stencil {
namespace {

// Near a corner the higher stairs are needed for a shorter way. Short flights send fewer cells in
// vain, and long ones give longer runs to copy.
constexpr Index kFlights = 5;
constexpr Index kShortestFlight = 8;

Point3 negated(const Point3& point) { return minus({}, point); }

std::vector<Box3> around(const Box3& box, const Box3& hole) {
  return difference({&box, 1}, {&hole, 1});
}

}  // namespace

Box3 Frustum::at(Index step) const {
  Box3 box = first;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    box.begin[axis] += step * drift.begin[axis];
    box.end[axis] += step * drift.end[axis];
  }
  return box;
}

Zones::Zones(const Grid& grid, Index steps)
    : grid_(grid),
      steps_(steps),
      flight_(std::max(kShortestFlight, ceiling_of(steps + 1, kFlights))) {
  flight_ = std::min(flight_, steps + 1);
}

// It does not shrink at the grid's edge.
Frustum Zones::pyramid(const Box3& box) const {
  Frustum pyramid{box};
  for (std::size_t axis = grid_.first_axis; axis < 3; ++axis) {
    if (box.begin[axis] > grid_.bounds.begin[axis]) pyramid.drift.begin[axis] = grid_.reach;
    if (box.end[axis] < grid_.bounds.end[axis]) pyramid.drift.end[axis] = -grid_.reach;
  }
  pyramid.first = pyramid.at(1);
  return pyramid;
}

// The edge of the pyramid's top is its last stair.
Box3 Zones::above_stairs(const Box3& box) const {
  return steps_ == 0 ? box : overlap(box, pyramid(box).at(steps_));
}

std::vector<Box3> Zones::lowest_stair(const Box3& box) const {
  return around(box, overlap(box, pyramid(box).first));
}

Manifest Zones::manifest(const Box3& box, const Box3& next) const {
  if (overlap(box, grid_.origin_of(next, steps_)).empty()) return {};
  Manifest manifest{{}, overlap(above_stairs(box), next), overlap(box, next)};
  const auto from_stair = [&](Index stair) { return overlap(box, pyramid(box).at(stair - 1)); };
  for (Index stair = 0; steps_ > 0 && stair <= steps_; stair += flight_) {
    const Box3 needed = grid_.origin_of(next, std::min(steps_, steps_ - stair + 1));
    const Box3 higher = from_stair(std::min(stair + flight_, steps_ + 1));
    std::ranges::copy(around(overlap(from_stair(stair), needed), higher),
                      std::back_inserter(manifest.staircase));
  }
  return manifest;
}

// Each side moves inward as far as a change travels in so many steps.
Box3 Zones::moved_in(const Box3& box, Index steps, Index steps_at_edge) const {
  if (box.empty()) return {};
  Box3 inner = box;
  for (std::size_t axis = grid_.first_axis; axis < 3; ++axis) {
    const auto way = [&](bool is_at_edge) {
      return (is_at_edge ? steps_at_edge : steps) * grid_.reach;
    };
    inner.begin[axis] += way(box.begin[axis] == grid_.bounds.begin[axis]);
    inner.end[axis] -= way(box.end[axis] == grid_.bounds.end[axis]);
  }
  return inner;
}

// Rest is judged block by block, and a block that a heart has yet to step cannot be judged.
Box3 Zones::whole_blocks(const Box3& box) const {
  const Point3 size = Blocks(grid_).size();
  Box3 whole = overlap(box, grid_.bounds);
  for (std::size_t axis = grid_.first_axis; axis < 3; ++axis) {
    whole.begin[axis] = ceiling_of(whole.begin[axis], size[axis]) * size[axis];
    if (whole.end[axis] < grid_.bounds.end[axis]) whole.end[axis] -= whole.end[axis] % size[axis];
  }
  return overlap(whole, box);
}

// Others need nothing from a side on which the next box takes in the whole gap.
Box3 Zones::room_for_core(const Box3& box, const Box3& next) const {
  if (next.empty()) return {};
  const Box3 needed_by = grid_.origin_of(box, steps_);
  Box3 kept = next;
  for (std::size_t axis = grid_.first_axis; axis < 3; ++axis) {
    if (kept.begin[axis] <= needed_by.begin[axis]) kept.begin[axis] = grid_.bounds.begin[axis];
    if (kept.end[axis] >= needed_by.end[axis]) kept.end[axis] = grid_.bounds.end[axis];
  }
  return whole_blocks(moved_in(kept, flight_));
}

Frustum Zones::funnel_in(const Box3& cells) const {
  if (cells.empty()) return {};
  Frustum funnel{moved_in(cells, 1, -steps_), {negated(grid_.travel(1)), grid_.travel(1)}};
  funnel.first = funnel.at(1 - steps_);
  return funnel;
}

Box3 Zones::room_for_heart(const Box3& box, const Box3& next) const {
  return overlap(room_for_core(box, next), whole_blocks(above_stairs(box)));
}

Box3 Zones::spared_by_rim(const Box3& box, const Box3& next) const {
  const Box3 base = overlap(funnel_in(room_for_core(box, next)).first, box);
  return whole_blocks(moved_in(base, 1));
}

Zone Zones::rim(const Box3& box, const Box3& next) const {
  const Box3 room = room_for_core(box, next);
  return {{pyramid(box), {room == grid_.bounds ? Box3{} : box}}, {funnel_in(room)}, box};
}

Zone Zones::shell(const Box3& box, const Box3& next, const Box3& heart_cells) const {
  return {{pyramid(box), funnel_in(room_for_core(box, next))}, {funnel_in(heart_cells)}, box};
}

Zone Zones::heart(const Box3& cells) const { return {{funnel_in(cells), {cells}}, {}, cells}; }

Zone Zones::gaps(std::span<const Box3> boxes, const Box3& next) const {
  const Point3 spread = grid_.travel(steps_ - 1);
  const Frustum cone{grown(next, spread, spread), {grid_.travel(1), negated(grid_.travel(1))}};
  Zone zone{{cone, {under_gaps(boxes, next).empty() ? Box3{} : grid_.bounds}}, {}, next};
  for (const Box3& box : boxes) zone.without.push_back(pyramid(box));
  return zone;
}

std::vector<Box3> Zones::under_gaps(std::span<const Box3> boxes, const Box3& next) const {
  std::vector<Box3> cells;
  for (const Box3& box : boxes) {
    std::ranges::copy(manifest(box, next).staircase, std::back_inserter(cells));
  }
  return cells;
}

}  // namespace polder::stencil
