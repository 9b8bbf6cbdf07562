// `polder run --local`: starts machines on this host, and replaces those that are lost. The job
// does not need it after the start.
#pragma once

#include "cli/launch/run_options.hpp"

namespace polder {

// Returns when the job has ended and none of its processes is left.
Ending run_locally(const RunOptions& options, Settings settings);

}  // namespace polder
