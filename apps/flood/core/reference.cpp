#include "core/reference.hpp"

#include <algorithm>
#include <cmath>

namespace flood {

Reference::Reference(const Problem& problem)
    : problem_(problem),
      ground_(problem, with_halo(problem.grid())),
      forcing_(problem, ground_, problem.grid(), problem.grid()),
      now_(with_halo(problem.grid())),
      before_(with_halo(problem.grid())) {
  ground_.fill_initial(problem, now_.water());
}

// The new flow through a cell's south face, or else its east face.
float Reference::face_flow(const scheme::Coefficients& step, const Water& old, Index row,
                           Index column, bool southward) const {
  // A plane's value so many cells along the flow and across it.
  const auto at = [&](const auto& plane, Index along, Index across) {
    return southward ? *plane.at(row + along, column + across)
                     : *plane.at(row + across, column + along);
  };
  const Plane<const float> bed = ground_.bed();
  const float depth = at(old.depth, 0, 0);
  const float next_depth = at(old.depth, 1, 0);
  const float level = at(bed, 0, 0) + depth;
  const float next_level = at(bed, 1, 0) + next_depth;
  const float face = std::min(std::max(level, next_level) - std::max(at(bed, 0, 0), at(bed, 1, 0)),
                              std::max(depth, next_depth));
  if (face < step.dry_depth) return 0;

  const Plane<float>& flows = southward ? old.south : old.east;
  const Plane<float>& cross = southward ? old.east : old.south;
  const Index place = southward ? row : column;
  const Index last = (southward ? problem_.rows : problem_.columns) - 2;
  const bool open_before = place == 0 && is_open(problem_, southward ? Edge::kNorth : Edge::kWest);
  const bool open_after =
      place == last && is_open(problem_, southward ? Edge::kSouth : Edge::kEast);
  const float flow = at(flows, 0, 0);
  const float neighbours = at(flows, open_before ? 0 : -1, 0) + at(flows, open_after ? 0 : 1, 0);
  const float mixed = scheme::kOwnWeight * flow + scheme::kNeighbourWeight * neighbours;
  const float across =
      ((at(cross, 0, -1) + at(cross, 0, 0)) + (at(cross, 1, -1) + at(cross, 1, 0))) * 0.25F;
  const float speed = std::sqrt(flow * flow + across * across);

  const float roughness =
      ground_.is_uniform() ? ground_.uniform_roughness()
                           : (at(ground_.roughness(), 0, 0) + at(ground_.roughness(), 1, 0)) * 0.5F;
  const float pushed = mixed - step.gravity * face * (next_level - level);
  const float slowed =
      pushed / (1 + roughness * step.friction * speed * scheme::power_minus_seven_thirds(face));
  const float capped = std::clamp(slowed, next_depth * -step.cap, depth * step.cap);
  return std::abs(capped) < scheme::kLeastFlow ? 0 : capped;
}

void Reference::step(const Tick& tick) {
  const scheme::Coefficients step(tick.length, problem_.cell_size, problem_.dry_depth);
  std::swap(now_, before_);
  const Water old = before_.water();
  const Water now = now_.water();
  const auto moved = [&](float flow) { return flow * step.continuity + scheme::kGrainRounder; };
  const Forcing::Dose dose = forcing_.dose(tick);
  for (Index row = 0; row < problem_.rows; ++row) {
    for (Index column = 0; column < problem_.columns; ++column) {
      const float depth = *old.depth.at(row, column);
      if (depth > step.deepest) refuse_unstable(problem_, tick, depth, row, column);
      const float east = *now.east.at(row, column) = face_flow(step, old, row, column, false);
      const float south = *now.south.at(row, column) = face_flow(step, old, row, column, true);
      const float gain = (moved(*now.east.at(row, column - 1)) - moved(east)) +
                         (moved(*now.south.at(row - 1, column)) - moved(south));
      *now.depth.at(row, column) = std::max(0.0F, depth + gain);
    }
    forcing_.apply(dose, now.depth, row, {0, problem_.columns});
  }
}

}  // namespace flood
