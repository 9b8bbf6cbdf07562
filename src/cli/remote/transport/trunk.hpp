// `polder trunk`: holds the launching machine's one login to a hub, for all who call through it.
// The first caller starts it, and it ends with the last call. So it needs no launcher.
#pragma once

#include "cli/remote/transport/login.hpp"

namespace polder::remote {

// Returns a socket, whose first message must be the Route's `relay`. It is closed if the call
// fails.
Descriptor join_trunk(const std::string& name, const Words& holder);

// A holder's first act.
void leave_first_caller();

// Standard input is the socket at which callers wait.
int run_trunk(const Words& hub);

}  // namespace polder::remote
