#pragma once

#include "core/ground.hpp"
#include "core/volume.hpp"

// Plain loops beside the kernel, which the compiler turns into the kernel's vectors. Each operation
// is exactly rounded, so every width gives the same bits.
namespace flood {

// Takes from the depths in `box` what soaks away between two times, and returns how much.
Volume soak_away(const GroundView& ground, const Plane<float>& depth, const Window& box,
                 double from, double until);

// Raises the greatest speed and hazard in `box` to those of the water, which is read one cell
// beyond it.
void record_hazards(const Problem& problem, const WaterView& water, const HazardPeaks& peaks,
                    const Window& box);

}  // namespace flood
