// What a superstep of an advance needs to know of those that follow it.
#pragma once

#include "stencil/planner_tree.hpp"
#include "stencil/schedule.hpp"

namespace polder::stencil {

// Whether a team may step cells of the next superstep before this one has ended. Callbacks that
// count must then say how far they have settled.
bool may_run_on(const core::RawRules& rules);

struct Outlook {
  std::vector<Prospect> prospects;  // of its legs, and of the kMostLegsAhead after them
  std::vector<Leg> later_legs;      // of the next superstep with steps, if teams run on into that
};

Outlook outlook_from(const Course& course, Index superstep, Index reach, bool may_run_on,
                     std::size_t teams);

}  // namespace polder::stencil
