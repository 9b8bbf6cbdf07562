#include "core/reference.hpp"

#include <algorithm>
#include <cmath>

#include "core/hazard.hpp"

namespace flood {

Reference::Reference(const Problem& problem)
    : problem_(problem),
      ground_(problem, problem.grid().grown(1)),
      forcing_(problem),
      now_(problem.grid().grown(1)),
      before_(problem.grid().grown(1)) {
  ground_.fill_initial(problem, now_.water());
}

// A cell's south face, or else its east face.
scheme::Face Reference::step_face(const scheme::Coefficients& step, const Water& old, Index row,
                                  Index column, bool southward) const {
  const auto side = [&](Index y, Index x) {
    return scheme::Side{*ground().bed.at(y, x), *old.depth.at(y, x), ground().roughness_at(y, x),
                        southward ? *old.east.at(y, x - 1) + *old.east.at(y, x)
                                  : *old.south.at(y - 1, x) + *old.south.at(y, x)};
  };
  const auto half = [&](const Plane<const float>& faces) {
    const float both = *faces.at(row, column);
    return southward ? scheme::south_half(both) : scheme::east_half(both);
  };
  return scheme::step_face(step, *(southward ? old.south : old.east).at(row, column),
                           half(ground().chutes), half(ground().crests), side(row, column),
                           southward ? side(row + 1, column) : side(row, column + 1));
}

Model::Outcome Reference::step(const Tick& tick) {
  const scheme::Coefficients step(tick.length, problem_.cell_size, problem_.dry_depth);
  std::swap(now_, before_);
  const Water old = before_.water();
  const Water now = now_.water();
  Survey found;
  std::vector<scheme::Face> north(problem_.columns);
  for (Index row = 0; row < problem_.rows; ++row) {
    scheme::Face west;
    for (Index column = 0; column < problem_.columns; ++column) {
      const float depth = *old.depth.at(row, column);
      const scheme::Face east = step_face(step, old, row, column, false);
      const scheme::Face south = step_face(step, old, row, column, true);
      const Survey here{depth, std::max(east.speed, south.speed)};
      if (here.deepest > found.deepest || here.fastest > found.fastest) {
        if (is_too_long(problem_, tick, here)) refuse_step(problem_, tick, here, row, column);
        found = found | here;
      }
      *now.east.at(row, column) = east.flow;
      *now.south.at(row, column) = south.flow;
      const float gain = (west.moved - east.moved) + (north[column].moved - south.moved);
      west = east;
      north[column] = south;
      *now.depth.at(row, column) = std::max(0.0F, depth + gain);
    }
  }
  return {found, forcing_.apply(forcing_.dose(tick, problem_.grid()), ground(), now.depth,
                                problem_.grid())};
}

void Reference::record_hazards(const HazardPeaks& peaks) const {
  const Water water = before_.water();
  const float half = problem_.hazard == Hazard::kRating ? 0.5F : 0;
  const auto raise = [&](const Window& cells, const OpenSide& open) {
    for_each_cell(cells, [&](Index row, Index column) {
      const float depth = *water.depth.at(row, column);
      if (depth < std::max(problem_.dry_depth, kLeastHazardDepth)) return;
      const float inner =
          *water.depth.at(row + open.north - open.south, column + open.west - open.east);
      const float eastward = std::max(*water.east.at(row, column - open.east), 0.0F) +
                             std::min(*water.east.at(row, column - 1 + open.west), 0.0F);
      const float southward = std::max(*water.south.at(row - open.south, column), 0.0F) +
                              std::min(*water.south.at(row - 1 + open.north, column), 0.0F);
      const float speed =
          std::sqrt(eastward * eastward + southward * southward) / std::max(depth, inner);
      const float hazard = depth * (speed + half) + (depth > kDebrisDepth ? half + half : half);
      *peaks.speed.at(row, column) = std::max(*peaks.speed.at(row, column), speed);
      *peaks.hazard.at(row, column) = std::max(*peaks.hazard.at(row, column), hazard);
    });
  };
  for_each_side(problem_, problem_.grid(), raise);
}

}  // namespace flood
