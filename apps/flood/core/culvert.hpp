#pragma once

#include "core/structure_plans.hpp"

namespace flood {

// In m3/s, for water that stands `head` above its floor at the inlet, and `tail` at the outlet. It
// is the least of what the inlet lets in and what the barrel carries.
double steady_flow(const Culvert& culvert, double head, double tail);

}  // namespace flood
