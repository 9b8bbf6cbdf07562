// For a program that must know that its results have left this host. See docs/results.md.
#pragma once

namespace polder {

// Waits up to a minute for `--collect` to fetch what this worker has written. False if that is
// still under way, and true if it is over, or if nobody is collecting. The answer must be observed.
bool await_collection();

}  // namespace polder
