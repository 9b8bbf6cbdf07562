// `polder run` with --hosts or under Slurm: starts machines on other hosts, and starts those that
// are lost again as spares. The job does not need it after the start.
#pragma once

#include "cli/launch/progress_display.hpp"
#include "cli/remote/assignments.hpp"

namespace polder {

// Of a run whose launcher was lost.
struct OrphanedRun {
  remote::Dispatch dispatch;
  std::set<std::size_t> held_slots;  // by stand-ins that have just been killed
};

// Begins a run, or takes that one up. Returns when the job has ended, and its lines, events and
// results have arrived.
Ending run_remotely(const RunOptions& options, const Settings& settings, Fleet& fleet,
                    ProgressDisplay& display, const std::optional<OrphanedRun>& orphan);

}  // namespace polder
