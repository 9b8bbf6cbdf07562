// Loops that find the cells which a step leaves as they are: those with no flow, and less water
// than some least depth.
#pragma once

#include "core/water.hpp"

namespace flood::kernel {

// The box without the still columns at its two ends.
Window moving_columns(const WaterView& water, const Window& box, float least_depth);

// Sets a box of still cells in `next`. It writes only what differs.
void keep_still(const WaterView& old, const Water& next, const Window& box);

}  // namespace flood::kernel
