// The part that agents started with `--join` have in printing the lines that were kept for a lost
// launcher. Each prints those of its own disk, and the root those that only the archive has.
#pragma once

#include "cli/launch/run_options.hpp"

namespace polder::remote {

// Prints the disk's kept lines, if the command resumes its job. Returns what a root does about the
// archive's, if that has any.
PrintEarlierLines take_over_from_relays(const RunOptions& options);

}  // namespace polder::remote
