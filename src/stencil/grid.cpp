#include "stencil/grid.hpp"

namespace polder::stencil {

std::vector<Point3> Grid::shifts_onto(const Box3& box, const Box3& target) const {
  if (box.empty() || target.empty()) return {};
  Box3 turns{{}, {1, 1, 1}};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const Index least = target.begin[axis] - box.end[axis] + 1;
    const Index most = target.end[axis] - box.begin[axis] - 1;
    if (wraps.at(axis)) {
      turns.begin[axis] = ceiling_of(least, bounds.end[axis]);
      turns.end[axis] = floor_of(most, bounds.end[axis]) + 1;
    } else if (least > 0 || most < 0) {
      return {};
    }
  }
  std::vector<Point3> shifts;
  for_each_point(turns, [&](const Point3& turn) {
    shifts.emplace_back(turn[0] * bounds.end[0], turn[1] * bounds.end[1], turn[2] * bounds.end[2]);
  });
  return shifts;
}

}  // namespace polder::stencil
