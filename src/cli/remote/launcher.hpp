// `polder run` with --hosts or under Slurm: starts machines on other hosts, and starts those that
// are lost again as spares. The job does not need it after the start.
#pragma once

#include "cli/launch/progress_display.hpp"
#include "cli/remote/fleet.hpp"

namespace polder {

// Returns when the job has ended, and its lines, events and results have arrived.
Ending run_remotely(const RunOptions& options, const Settings& settings, Fleet& fleet,
                    ProgressDisplay& display);

}  // namespace polder
