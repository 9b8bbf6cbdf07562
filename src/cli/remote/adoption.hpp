// Which job a command means, where its --dir alone cannot tell. A new --dir may be a new job, or
// may stand in for a folder that was lost with its launcher.
#pragma once

#include "cli/remote/fleet.hpp"
#include "cli/remote/survey.hpp"

namespace polder::remote {

Circumstances circumstances_of(const RunOptions& options);

// The saved job that this command goes on with. Throws UsageError if one may or may not be meant.
std::optional<SeenJob> job_to_adopt(const Survey& survey, const RunOptions& options);

// Throws UsageError if --dir knows of a save that these hosts would pass over.
void require_saved_job(const RunOptions& options, const Fleet& fleet);

// Asks the hosts, if --dir knows of no job. Returns whether it has become the --dir of a saved one.
bool adopt_saved_job(const RunOptions& options, const Fleet& fleet);

}  // namespace polder::remote
