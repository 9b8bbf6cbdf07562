// An edit of an input may be undone before the agent next looks, and then leaves no more trace than
// a `touch`. So a read that finds another time stamp on its file has the agent look at once.
#pragma once

namespace polder::preload {

// Of every opening. `may_be_input` if the descriptor leads to the file itself, and can read it.
void check_reads(int descriptor, bool may_be_input);

}  // namespace polder::preload
