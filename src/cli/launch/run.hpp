#pragma once

#include "cli/launch/run_options.hpp"

namespace polder {

// `polder run`. Returns the exit status.
int run_job(RunOptions options);

}  // namespace polder
