#pragma once

#include "core/coarse_problem.hpp"
#include "core/survey.hpp"
#include "input/scenario.hpp"

namespace flood {

// Of all cells, as a run begins.
struct Census {
  Index ground_cells = 0;
  Index wet_cells = 0;
  Soundings depths;
  Finding deepest;  // by the negative of its depth
  Index patch_side = 1;
  std::vector<Patch> patches;
};

// Some lines for people on the cells, the memory and the steps of a run. Throws InputError if the
// scenario's time step is too long for the water that it begins with.
std::string estimate(const Scenario& scenario, const Census& census, const std::string& file);

}  // namespace flood
