// The schedule of releases 0.2.0 and 0.3.0, with one leg in each superstep. Their saves count those
// supersteps, so nothing here may change, and it shares no arithmetic with today's schedule.
#pragma once

#include "stencil/schedule.hpp"

namespace polder::stencil::migration {

Schedule schedule_of_0_3(const Grid& grid, const Teams& teams, const StencilOptions& options);

}  // namespace polder::stencil::migration
