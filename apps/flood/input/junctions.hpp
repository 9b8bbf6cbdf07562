#pragma once

#include "core/structure_plans.hpp"

namespace flood {

// Where a weir or a gate meets a higher levee, each part of its length goes to a face on the side
// on which it is drawn. Or the levee would hide some of it, and lend it some from behind.
void fit_junctions(std::vector<Levee>& levees);

}  // namespace flood
