#pragma once

#include "core/air.hpp"

namespace flood::kernel {

// Sets the box's kicks to what the weather adds to its faces' velocities, once the depths of the
// box and its far sides are forced. It may write a line of the cache beyond the end of each row.
void find_kicks(const scheme::Coefficients& step, const Weather& weather, const WaterView& old,
                const Forced& forced, const Window& box);

}  // namespace flood::kernel
