// Under `polder check`, marks in the program's own output where a superstep or a loop begins or
// ends.
#pragma once

namespace polder::worker {

// Flushes standard output and standard error, and writes kOutputMark to each as a line of its own.
// So a forced rollback loses no buffered text, and no line spans a save.
void mark_own_output();

}  // namespace polder::worker
