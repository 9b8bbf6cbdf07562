#include "stencil/run_ahead.hpp"

#include "model/errors.hpp"

namespace polder::stencil {
namespace {

// What runs ahead leaves a thin ring for later, so only little is begun at once.
constexpr Index kPiecesInLeg = 6;

}  // namespace

std::optional<Growth> next_growth(const Grid& grid, const ReachMap& map,
                                  const std::deque<Pyramid>& pyramids, const Box3& next,
                                  Index creep) {
  const Index piece = next.size() / kPiecesInLeg;
  const std::size_t axis = grid.first_axis;
  Box3 held = next;
  for (std::size_t at = 1; at < pyramids.size(); ++at, held = grid.inset(held, creep)) {
    // The edge of a top is its last stair, which must stay as it is.
    const Pyramid& below = pyramids[at - 1];
    const Box3 room =
        overlap(held, below.leg.steps == 0 ? below.base : below.shape.at(below.leg.steps));
    const Box3& old = pyramids[at].base;
    POLDER_ASSERT(hull(room, old) == room);
    if (room == old || pyramids[at].leg.steps == 0) continue;
    const Index cross_section = room.size() / room.extent(axis);
    const Index length = ceiling_of(old.size() + piece + 1, cross_section);
    Box3 base = room;
    base.end[axis] = std::min(room.end[axis], room.begin[axis] + length);
    // The leg's own pyramid may have a steep side, if the cuts can come near anything that is far.
    const Index steps = pyramids[at].leg.steps;
    const Box3 roamed = grid.around(next, static_cast<Index>(at - 1) * creep);
    const Zones zones(map.grid_for(grid, grid.origin_of(roamed, steps + 1)), steps);
    return Growth{at, hull(base, old), zones.pyramid(hull(base, old))};
  }
  return std::nullopt;
}

}  // namespace polder::stencil
