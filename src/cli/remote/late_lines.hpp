// A launcher's part in printing the lines of earlier runs: those that agents kept on their disks or
// in the archive while it was out of reach, and those that were held behind them.
#pragma once

#include "cli/launch/run_options.hpp"
#include "cli/remote/line_order.hpp"
#include "protocol/messages/records.hpp"

namespace polder::remote {

// Names sort by age, and tell the runs of other commands.
std::string new_run_name(const std::vector<std::string>& program);

// Before the first run. The lines of another job go to `unread-output`.
void gather_late_lines(const RunOptions& options);

// Prints them around the run. A finish becomes a failure if some are missing.
Ending with_late_lines(const RunOptions& options, const std::function<Ending()>& run);

// For a stand-in, before the first line of its run: waits while earlier runs' lines keep coming,
// and then writes the rest.
void close_earlier_runs(const std::filesystem::path& job, const std::string& run,
                        const WriteLines& write);

}  // namespace polder::remote
