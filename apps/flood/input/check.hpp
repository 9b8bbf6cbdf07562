#pragma once

#include "input/scenario.hpp"

namespace flood {

// Reads every cell and row that a run would read, in little memory. Returns a
// text on what the run will take. Throws InputError, with a line for each mistake.
std::string check_scenario(const ScenarioSource& source, int threads);

}  // namespace flood
