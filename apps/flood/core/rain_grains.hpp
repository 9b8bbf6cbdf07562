#pragma once

#include <cstdint>
#include <span>

namespace flood {

// For each rate in m/s: the whole grains that have fallen after `from` seconds, and how many more
// by `until`. Returns whether any do.
bool rain_grains(std::span<const double> rates, double from, double until, std::int32_t* before,
                 std::int32_t* more);

}  // namespace flood
