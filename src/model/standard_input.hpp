// How the `polder` command offers its standard input to a worker that wants it. The command itself
// reads none of it.
#pragma once

namespace polder {

// The path of a file with the input, after the offset at which that begins, if any. Empty if there
// can be none, as for a terminal.
inline constexpr const char* kInputFileVariable = "POLDER_STDIN";

// The path of a pipe, if the rest of the input is yet to be moved from there to that file's end.
inline constexpr const char* kInputPipeVariable = "POLDER_STDIN_PIPE";

}  // namespace polder
