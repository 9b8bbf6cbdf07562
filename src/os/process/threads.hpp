// All threads of a process and of its descendants, since a worker may lie beneath a wrapper.
#pragma once

#include <sys/types.h>

namespace polder {

void signal_each_thread(pid_t process, int number);

bool is_held_by_a_debugger(pid_t process);

}  // namespace polder
