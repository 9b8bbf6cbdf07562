#pragma once

#include "core/ground.hpp"
#include "core/volume.hpp"

// Vector loops for the forcing and the records, under the rules of kernel.hpp.
namespace flood::kernel {

// Adds a line of grains to the ground in each row of the box, as scheme::due_at, and returns how
// many. Each line has kLineCells zeros on either side. A row's sum has 32 bits: at this width, 4 m
// of rain in one step.
inline constexpr Index kRainColumns = 512;
std::int64_t add_rain(const std::int32_t* before, const std::int32_t* grains,
                      const Plane<const float>& bed, const Plane<float>& depth, const Window& box);

// Takes from the depths in `box` what soaks away between two times, and returns how much.
Volume soak_away(const GroundView& ground, const Plane<float>& depth, const Window& box,
                 double from, double until);

Volume stored_in(const Plane<const float>& depth, const Window& box);

// Raises the peaks to the depth at `time`.
void record_peaks(const Plane<const float>& depth, const Peaks& peaks, const Window& box,
                  float arrival_depth, float time);

// Raises the greatest speed and hazard in `box` to those of the water, which is read one cell
// beyond it.
void record_hazards(const Problem& problem, const WaterView& water, const HazardPeaks& peaks,
                    const Window& box);

}  // namespace flood::kernel
