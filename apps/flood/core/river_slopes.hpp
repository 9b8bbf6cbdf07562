#pragma once

#include <vector>

#include "core/outlets.hpp"

namespace flood {

// How steeply a river falls on its way to an outlet.
struct RiverSlope {
  float slope = 0.001F;  // also of ground that shows no fall
  float length = 0;      // m, of the stretch that shows it, or 0
};

// Slopes are found for a square of the grid at a time, from the ground as far around it. So they do
// not depend on who asks.
inline constexpr Index kSlopeSquareSide = 512;

inline Window slope_square_at(Index row, Index column) {
  const Index top = row - row % kSlopeSquareSide;
  const Index left = column - column % kSlopeSquareSide;
  return {top, left, top + kSlopeSquareSide, left + kSlopeSquareSide};
}

// For each of these outlets, which must be all those of one square. journal/flood-outflows.md has
// the reasons. Throws InputError.
std::vector<RiverSlope> river_slopes(const Problem& problem, std::span<const Outlet> outlets);

}  // namespace flood
