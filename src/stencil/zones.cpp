#include "stencil/zones.hpp"

namespace polder::stencil {
namespace {

// Near a corner the higher stairs are needed for a shorter way. Short flights send fewer cells in
// vain, and long ones give longer runs to copy.
constexpr Index kFlights = 5;
constexpr Index kShortestFlight = 8;  // in cells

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

Zones::Zones(const Grid& grid, Index steps, const ReachMap* map)
    : grid_(grid), steps_(steps), map_(map) {}

// A side is gentle if nothing reads far wherever it comes to in a pyramid, or in a cone.
Box3 Zones::slopes_of(const Box3& box) const {
  Box3 slopes{grid_.travel(1), negated(grid_.travel(1))};
  if (map_ == nullptr || !map_->known()) return slopes;
  const Index gentle = map_->grid_for(grid_, {}).reach;
  for (std::size_t axis = grid_.first_axis; axis < 3; ++axis) {
    const auto slope_at = [&](Index side) {
      Box3 band = grid_.origin_of(box, steps_);
      band.begin[axis] = side - (steps_ + 1) * gentle;
      band.end[axis] = side + (steps_ + 1) * gentle;
      return map_->grid_for(grid_, band).reach;
    };
    slopes.begin[axis] = slope_at(box.begin[axis]);
    slopes.end[axis] = -slope_at(box.end[axis]);
  }
  return slopes;
}

Index Zones::flight_of(const Box3& box) const {
  const Box3 slopes = slopes_of(box);
  const Index steepest =
      std::max(std::ranges::max(slopes.begin.at), -std::ranges::min(slopes.end.at));
  return std::min(steps_ + 1, std::max(ceiling_of(kShortestFlight, steepest),
                                       ceiling_of(steps_ + 1, kFlights)));
}

// It does not shrink at the grid's edge.
Frustum Zones::pyramid(const Box3& box) const {
  Frustum pyramid{box, slopes_of(box)};
  for (std::size_t axis = grid_.first_axis; axis < 3; ++axis) {
    if (box.begin[axis] <= grid_.limits().begin[axis]) pyramid.drift.begin[axis] = 0;
    if (box.end[axis] >= grid_.limits().end[axis]) pyramid.drift.end[axis] = 0;
  }
  pyramid.first = pyramid.at(1);
  return pyramid;
}

Frustum Zones::cone(const Box3& next) const {
  if (next.empty()) return {};
  Frustum cone{next, slopes_of(next)};
  cone.first = cone.at(1 - steps_);
  return cone;
}

std::vector<Box3> Zones::lowest_stair(const Box3& box) const {
  return around(box, overlap(box, pyramid(box).first));
}

// The edge of the pyramid's top is its last stair.
Manifest Zones::manifest(const Box3& box, const Box3& next) const {
  if (overlap(box, origin_of(next)).empty()) return {};
  const Frustum given = pyramid(box);
  const Frustum wanted = cone(next);
  const auto from_stair = [&](Index stair) { return overlap(box, given.at(stair - 1)); };
  Manifest manifest{
      {}, overlap(steps_ == 0 ? box : from_stair(steps_ + 1), next), overlap(box, next)};
  const Index flight = flight_of(box);
  for (Index stair = 0; steps_ > 0 && stair <= steps_; stair += flight) {
    const Box3 needed = wanted.at(std::max<Index>(stair - 2, -1));
    const Box3 higher = from_stair(std::min(stair + flight, steps_ + 1));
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
  const Point3 margin = grid_.travel(flight_of(box));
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
  Zone zone{{cone(next), {under_gaps(boxes, next).empty() ? Box3{} : grid_.limits()}}, {}, next};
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
