// Decides when this machine's disk, or the archive, has stood still for too long.
#pragma once

#include <optional>
#include <string>

#include "protocol/agent_options.hpp"

namespace polder {

// Says what hangs, if `standstill` is more than the limit and the grace.
std::optional<std::string> describe_hang(const AgentOptions& options, Duration standstill,
                                         Duration grace);

}  // namespace polder
