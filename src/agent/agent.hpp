#pragma once

#include "protocol/agent_options.hpp"

namespace polder {

// Takes part in a job until it ends. There is no ending if this machine was drained. The caller
// holds the lock on the directory, and has called catch_signals().
std::optional<Ending> run_agent(const AgentOptions& options);

}  // namespace polder
