// All threads of a process and of its descendants, since a worker may lie beneath a wrapper.
#pragma once

#include <sys/types.h>

namespace polder {

void ask_each_thread_for_its_stack(pid_t process);  // as in model/stack_lines.hpp

bool is_held_by_a_debugger(pid_t process);

}  // namespace polder
