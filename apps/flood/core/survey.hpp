#pragma once

#include "core/water.hpp"

namespace flood {

// What limits the time step.
struct Survey {
  float deepest = 0;  // m
  float fastest = 0;  // m/s

  // The survey of two parts together.
  Survey operator|(const Survey& other) const {
    return {std::max(deepest, other.deepest), std::max(fastest, other.fastest)};
  }
};

// Of the cells in `window`. It reads one cell beyond them.
//
// A speed is that of the flow through a cell and both its neighbours along a row or a column. So it
// tells of a river or a slope, and not of the film on the brink of a wall, which no step could
// follow, and which passes on what it gets whatever its depth.
Survey survey(const WaterView& water, const Window& window, float dry_depth);

}  // namespace flood
