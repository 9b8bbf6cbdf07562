#include "stencil/zones.hpp"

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

Zone Zone::after(Index steps) const {
  Zone later = *this;
  for (Frustum& frustum : later.within) frustum.first = frustum.at(steps);
  for (Frustum& frustum : later.without) frustum.first = frustum.at(steps);
  return later;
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
    if (box.begin[axis] > grid_.limits().begin[axis]) pyramid.drift.begin[axis] = grid_.reach;
    if (box.end[axis] < grid_.limits().end[axis]) pyramid.drift.end[axis] = -grid_.reach;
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

// The core is a funnel, which opens into the room that the rim leaves. Others need nothing from a
// side on which the next box takes in the whole gap.
std::array<Zone, 2> Zones::rim_and_core(const Box3& box, const Box3& next) const {
  const Box3 reached = grid_.origin_of(box, steps_);
  const Box3 open = grown(box, grid_.travel(steps_), grid_.travel(steps_));
  const Point3 margin = grid_.travel(flight_);
  Box3 mouth = open;
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (next.begin[axis] > reached.begin[axis]) mouth.begin[axis] = next.begin[axis] + margin[axis];
    if (next.end[axis] < reached.end[axis]) mouth.end[axis] = next.end[axis] - margin[axis];
  }
  Frustum funnel{mouth, {negated(grid_.travel(1)), grid_.travel(1)}};
  funnel.first = funnel.at(1 - steps_);
  return {Zone{{pyramid(box), {mouth == open ? Box3{} : box}}, {funnel}, box},
          Zone{{pyramid(box), funnel}, {}, box}};
}

Zone Zones::gaps(std::span<const Box3> boxes, const Box3& next) const {
  const Point3 spread = grid_.travel(steps_ - 1);
  const Frustum cone{grown(next, spread, spread), {grid_.travel(1), negated(grid_.travel(1))}};
  Zone zone{{cone, {under_gaps(boxes, next).empty() ? Box3{} : grid_.limits()}}, {}, next};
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
