// How much work each part of a team's box takes, by the cells that move and the rules' `cost`.
#pragma once

#include "stencil/field_storage.hpp"
#include "stencil/first_active_steps.hpp"
#include "stencil/load_report.hpp"

namespace polder::stencil {

struct Weights {
  Activity activity;
  double mean_cost = 1;  // of a cell that moves
};

// `cells` is a slice of the whole box. No kernel may be running.
Weights weigh(const Grid& grid, const core::RawSlice& cells, const FirstActiveSteps& moving,
              const core::RawRules& rules);

}  // namespace polder::stencil
