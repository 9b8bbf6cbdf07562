#pragma once

#include <span>

#include "input/scenario.hpp"

namespace flood {

// That water can leave by each of the scenario's outflows, and that no river is walled off from
// them. `places` has the file and line of each.
std::vector<Requirement> outflow_requirements(const Scenario& scenario,
                                              std::span<const std::string> places);

}  // namespace flood
