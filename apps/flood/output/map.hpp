#pragma once

#include <span>
#include <string>

#include "input/scenario.hpp"
#include "output/overview.hpp"

namespace flood {

// A PNG of the greatest depth over shaded ground, with a chart of the first gauges.
std::string draw_map(const Scenario& scenario, const Overview& overview, const Tables& tables);

}  // namespace flood
