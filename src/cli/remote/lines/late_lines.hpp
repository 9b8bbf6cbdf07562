// A launcher's part in printing the lines of earlier runs: those that agents kept on their disks or
// in the archive while it was out of reach, and those that were held behind them.
#pragma once

#include <functional>

#include "cli/launch/run_options.hpp"
#include "protocol/messages/records.hpp"

namespace polder::remote {

// Prints what is left of them after the run. A finish becomes a failure if some are missing.
Ending with_late_lines(const RunOptions& options, const std::function<Ending()>& run);

// After that. Those of other jobs go to `unread-output`.
void set_other_jobs_lines_aside(const RunOptions& options, const Ending& ending);

}  // namespace polder::remote
