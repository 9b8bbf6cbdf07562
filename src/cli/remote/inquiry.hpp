// Asks hosts for their Survey, all at once.
#pragma once

#include "cli/remote/fleet.hpp"
#include "cli/remote/transport/order.hpp"

namespace polder::remote {

// If the order names a program, they also look whether they could run it.
Survey ask_hosts(const RunOptions& options, const Fleet& fleet, Order order = {});

}  // namespace polder::remote
