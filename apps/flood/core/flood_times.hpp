#pragma once

#include "core/clock.hpp"
#include "core/water.hpp"

namespace flood {

// Brings the times that the problem records up to the depth after `tick`. It comes before the
// greatest depth is raised to that.
void record_times(const Problem& problem, const Tick& tick, const Plane<const float>& depth,
                  const Peaks& peaks, const Window& box);

// As Peaks::peak_height holds a level that is exactly the terrain's.
inline constexpr float kLevelWithTerrain = std::numeric_limits<float>::min();

// For a problem that records the peaks' heights, whose times then go by those. `bed` is the ground
// as `tick` had it.
void record_heights(const Problem& problem, const Tick& tick, const Plane<const float>& terrain,
                    const Plane<const float>& bed, const Plane<const float>& depth,
                    const Peaks& peaks, const Window& box);

}  // namespace flood
