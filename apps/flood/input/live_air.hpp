#pragma once

#include "input/air_grids.hpp"

namespace flood {

// Grids of wind or pressure in a LiveFile.
Feed live_air(const AirFile& file, const Quantity& quantity, const Terrain& terrain,
              double start_time);

}  // namespace flood
