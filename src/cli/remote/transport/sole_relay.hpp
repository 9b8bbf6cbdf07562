// An agent has one relay at a time. One whose hub was lost would not see its connection end.
#pragma once

#include "cli/remote/transport/order.hpp"

namespace polder::remote {

// Closes the connection of the agent's earlier relay, and lets a later one close this one's.
void become_sole_relay(const Order& order);

// Whether a later relay has taken its place.
bool has_stood_down();

}  // namespace polder::remote
