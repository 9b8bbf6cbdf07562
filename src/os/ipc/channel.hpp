// A worker's end of the channel to its agent. The other end is in worker_process.hpp.
#pragma once

#include <memory>

#include "model/worker_messages.hpp"

namespace polder {

// Null if this process was not started by an agent. Call it once. From then on the process is
// killed as soon as its agent dies.
//
// Pieces from the port's allocate() and receive() are in memory shared with the agent, and travel
// by reference. Others are copied once. Use the port from one thread at a time; pieces may be
// dropped on any thread, and may outlive the port.
std::unique_ptr<Port> connect_to_agent();

}  // namespace polder
