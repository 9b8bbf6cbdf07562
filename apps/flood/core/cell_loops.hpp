#pragma once

#include "core/ground.hpp"
#include "core/rain_lines.hpp"
#include "core/volume.hpp"

// Vector loops for the forcing and the records, under the rules of kernel.hpp.
namespace flood::kernel {

// Adds the rain to the ground in the box, and returns how many grains that is.
std::int64_t add_rain(RainLines& rain, const Plane<const float>& bed, const Plane<float>& depth,
                      const Window& box);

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
