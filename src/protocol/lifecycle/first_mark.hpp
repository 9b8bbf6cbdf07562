// How a run follows on from what the last one has shown: which lines it takes for printed, and
// which observed values it replays.
#pragma once

#include "protocol/messages/records.hpp"

namespace polder {

// The entry of a job whose program has asked which ranks share a machine, as a stencil does.
inline constexpr const char* kSeesSeatsEntry = "output.sees_seats";

// Its version is the last run that had no observed values to replay. That run and those after it
// are one *timeline*: each goes the way that the last one went, as far as that has shown anything.
inline constexpr const char* kTimelineEntry = "output.timeline";

// The last run that has kept lines for want of a launcher, and the first such byte.
inline constexpr const char* kKeptLinesEntry = "output.kept";

// For a plan that has its job, origins and entries. `last` is the record of the run that it goes on
// from. `is_changed` says that the program or its inputs may not be those of that run.
void choose_first_mark(const DiskRecord& last, bool is_changed, std::size_t seat_count,
                       const std::vector<Volunteer>& disks, Plan& plan);

}  // namespace polder
