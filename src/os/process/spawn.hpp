// Starts a program. process.hpp watches it.
#pragma once

#include <chrono>

#include "os/descriptor.hpp"
#include "os/process/process.hpp"

namespace polder {

struct Pipe {
  Descriptor reading;
  Descriptor writing;
};

Pipe make_pipe();

// Returns once the child runs its program, or throws UsageError.
pid_t spawn(const Command& command);

// For a thread, or with 0 the calling one, on Linux 6.12 and later. Zero means the system's own,
// which children get too. A thread with a short slice takes a core from a busy one as soon as it
// wakes.
void set_time_slice(pid_t thread, std::chrono::nanoseconds slice);

}  // namespace polder
