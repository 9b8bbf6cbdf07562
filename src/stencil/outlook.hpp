// What a superstep of an advance needs to know of those that follow it.
#pragma once

#include "stencil/census.hpp"
#include "stencil/planners.hpp"
#include "stencil/schedule.hpp"

namespace polder::stencil {

// Whether a team may step cells of the next superstep before this one has ended. Callbacks that
// count must then say how far they have settled.
bool may_run_on(const core::RawRules& rules);

struct Outlook {
  std::vector<Prospect> prospects;  // of its legs, and of the kMostLegsAhead after them
  std::vector<Leg> later_legs;      // of the next superstep with steps, if teams run on into that
  bool ends_with_census = false;
};

// `reach` is that of the advance.
Outlook outlook_from(const Schedule& schedule, const Course& course, Index superstep, Index reach,
                     const core::RawRules& rules, const CensusCalendar& calendar);

// In an opening, a census rides on the first leg, and the second may jump. The map of so many boxes
// is coarse where the work is dense, so that is done twice.
bool has_census(std::span<const Leg> legs_of_superstep, std::size_t number);

}  // namespace polder::stencil
