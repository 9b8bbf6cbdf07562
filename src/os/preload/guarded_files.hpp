// The preloaded library's side of a WriteGuard, which keeps a repeated superstep from changing
// files, and of what a worker asks about the files that it has opened.
#pragma once

#include "os/ipc/write_guard.hpp"

namespace polder::preload {

// As in WriteGuard, but false while there is none. They leave errno alone.
bool divert(int folder, const char* path, int flags, input_socket::Path& other);
bool divert_rename(int from_folder, const char* from, int folder, const char* to,
                   std::array<input_socket::Path, 2>& others);

bool refuses_child();  // and then sets errno

// A superstep that runs again finds its own work done, so that error is no failure.
int unless_done_before(int result, int error_if_so);

// After each opening: see has_begun and opener_of.
void note_opener(int descriptor, int flags, const void* code);

}  // namespace polder::preload
