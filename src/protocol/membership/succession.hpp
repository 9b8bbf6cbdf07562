// Who holds the offices of a pod with a ring. A spare has no link to any member, and its seat's
// save to fetch, so it is the last that should lead. A smaller pod is led from its first seat.
#pragma once

#include "protocol/messages/records.hpp"

namespace polder {

// Officers stay while they have a seat, unless the swap is of the lead. A lost leader's office goes
// to `proposer`, which is known to live. The root's heir trades seats to have the first.
void pass_on_offices(const PodView& view, MachineId proposer, Pod pod, PodView& next);

}  // namespace polder
