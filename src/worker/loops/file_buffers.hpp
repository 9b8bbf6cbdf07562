// The buffers of the C++ library's file streams, which keeps no list of them.
#pragma once

namespace polder::worker {

// They have no lock, so this leaves out those that convert their text, if another thread has made
// or last written them out.
void flush_file_buffers();

}  // namespace polder::worker
