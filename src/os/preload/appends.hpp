// Tells the agent when a file that was opened to append is closed, so that a replay knows the
// append as made even if its superstep was interrupted.
#pragma once

namespace polder::preload {

void note_if_appending(int descriptor, int flags);

}  // namespace polder::preload
