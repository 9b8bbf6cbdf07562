#pragma once

#include "input/terrain.hpp"

namespace flood {

// That no NODATA dams water, but where the scenario says that it is a wall.
GapCheck gap_check(const Terrain& terrain);

}  // namespace flood
