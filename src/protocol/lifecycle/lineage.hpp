// Which runs of a job went on from which. A run that cannot see another's record, as after a
// restore or a resume that never reached the archive, begins a second history with the same run
// numbers. So only within one history is the higher number the later run.
#pragma once

#include "protocol/messages/records.hpp"

namespace polder {

// Whether `run` is the record's own, or went before it. So are all that it is too late to list.
bool descends_from(const DiskRecord& record, std::uint64_t run);

// For the run that goes on from `last`, with the files of `origin_run`.
std::vector<std::uint64_t> ancestors_after(const DiskRecord& last, std::uint64_t origin_run);

struct ChosenHistory {
  const DiskRecord* last = nullptr;
  // The archive ends another history, which may differ, and nothing tells which is meant.
  bool is_disputed = false;
};

// The one to go on with. The records are of one job, and include the `archived` one, if any.
ChosenHistory choose_history(const std::vector<const DiskRecord*>& records,
                             const DiskRecord* archived);

}  // namespace polder
