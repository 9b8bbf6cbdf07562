// A gauge's speed needs its cell's four faces, two of which other workers may hold. So each gives
// what it has as an amount for the ledger, in bits of its own.
#pragma once

#include "core/problem.hpp"
#include "core/water.hpp"

namespace flood {

using GaugeFaces = std::array<Volume, 2>;  // by axis

GaugeFaces faces_in(const Window& window, const Gauge& gauge, const WaterView& water);

// From the sum of all windows, by the rule of hazard.hpp.
float speed_of(const GaugeFaces& faces, float depth, float dry_depth);

}  // namespace flood
