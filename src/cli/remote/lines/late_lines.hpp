// A launcher's part in printing the lines of earlier runs: those that agents kept on their disks or
// in the archive while it was out of reach, and those that were held behind them.
#pragma once

#include "cli/launch/run_options.hpp"
#include "cli/remote/lines/line_order.hpp"
#include "cli/remote/lines/line_owner.hpp"
#include "protocol/messages/records.hpp"

namespace polder::remote {

// If nobody reads it, the lines go to `unread-output` in that folder.
WriteLines standard_output(const std::filesystem::path& job);

// Prints them around the run. A finish becomes a failure if some are missing.
Ending with_late_lines(const RunOptions& options, const std::function<Ending()>& run);

// After that. Those of other jobs go to `unread-output`.
void set_aside_disowned_lines(const std::filesystem::path& job);

// For an agent under `--local`: those that its launcher holds.
PrintEarlierLines lines_of_local_launcher(const RunOptions& options);

// For a stand-in, before the first line of its run: waits while earlier runs' lines keep coming,
// and then writes the rest.
void close_earlier_runs(const std::filesystem::path& job, const std::string& run,
                        const WriteLines& write);

}  // namespace polder::remote
