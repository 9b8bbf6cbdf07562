#pragma once

#include "core/clock.hpp"
#include "core/water.hpp"

namespace flood {

// Brings the times that the problem records up to the depth after `tick`. It comes before the
// greatest depth is raised to that.
void record_times(const Problem& problem, const Tick& tick, const Plane<const float>& depth,
                  const Peaks& peaks, const Window& box);

}  // namespace flood
