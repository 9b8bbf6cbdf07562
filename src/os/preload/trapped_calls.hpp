// For a program that will lack this library: has the kernel stop its calls on names of files, and
// pass them to the agent. See os/ipc/trap_listener.hpp.
#pragma once

namespace polder::preload {

// Binds the calling thread and all that it starts, for good. Tells the agent if that fails.
void trap_calls(const char* program, bool is_native);

}  // namespace polder::preload
