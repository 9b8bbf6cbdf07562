#pragma once

#include "core/results.hpp"
#include "input/scenario.hpp"

namespace flood {

// Row by row, 1 for each of the cells that is sea, river or lake, and 0 for land that is normally
// dry. It reads their greatest depth and arrival time. Any thread may call it.
std::vector<float> normal_water_in(const Scenario& scenario, const FinalCells& cells);

}  // namespace flood
