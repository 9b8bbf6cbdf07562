#pragma once

#include "input/rain_file.hpp"
#include "input/terrain.hpp"

namespace flood {

// Grids of rain in a LiveFile.
Feed live_rain(const RainFile& file, const Terrain& terrain, const Window& cells,
               double start_time);

// As rain_reading(), of the first copy that can be read so. The file itself may be half written.
std::uint64_t live_rain_reading(RainFile file, const Terrain& terrain, double from, double until);

}  // namespace flood
