// The buffers of the C++ library's file streams, which keeps no list of them.
#pragma once

namespace polder::worker {

// They have no lock, so this leaves out those that another thread has made or last written out.
void flush_file_buffers();

}  // namespace polder::worker
