// Takes all machines through a run, by the library's own schedule and planners.
#pragma once

#include <string>

#include "options.hpp"

namespace bench::fleet {

// Returns one line of figures. With `traces`, it prints one more for each superstep.
std::string play(const Options& options, bool traces);

}  // namespace bench::fleet
