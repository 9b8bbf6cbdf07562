#pragma once

#include "cli/launch/run_options.hpp"

namespace polder {

// `polder run`. Returns the exit status.
int run_job(RunOptions options);

// `polder attach`. An empty `page` keeps the launcher's. Returns as `polder run` would have.
int attach_job(const std::filesystem::path& directory, const std::string& page);

}  // namespace polder
