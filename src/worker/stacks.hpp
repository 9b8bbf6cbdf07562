#pragma once

namespace polder::worker {

// From now on, a thread tells its stack as it crashes, and when the agent asks. A signal that has a
// handler already, as from a sanitizer or Fortran, keeps that. See model/stack_lines.hpp.
void tell_stacks_on_signals();

}  // namespace polder::worker
