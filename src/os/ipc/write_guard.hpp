// How a worker keeps its program from changing files for a while, through the preloaded library.
#pragma once

#include <dlfcn.h>
#include <sys/stat.h>

#include "os/ipc/input_socket.hpp"

namespace polder {

// Any thread may call these. A relative path starts at its descriptor `folder`.
class WriteGuard {
 public:
  // These return whether the call is to use the other paths in place of the program's. `flags` are
  // those of an `open` that would do to the file what the call does.
  virtual bool divert(int folder, const char* path, int flags, input_socket::Path& other) = 0;
  virtual bool divert_rename(int from_folder, const char* from, int folder, const char* to,
                             std::array<input_socket::Path, 2>& others) = 0;

  // The program is about to start a process, whose writes no guard could divert. It is not started.
  // This may be called in the child of a vfork().
  virtual void refuse_child() = 0;

 protected:
  ~WriteGuard() = default;
};

// Null ends it. False in a process without that library, which no agent has started.
inline bool guard_writes(WriteGuard* guard) {
  void* const set = ::dlsym(RTLD_DEFAULT, "polder_guard_writes");
  if (set != nullptr) reinterpret_cast<void (*)(WriteGuard*)>(set)(guard);
  return set != nullptr;
}

// Whether this process has made or emptied the file, so that no earlier one's bytes are in it.
inline bool has_begun(const char* path) {
  void* const ask = ::dlsym(RTLD_DEFAULT, "polder_has_begun");
  struct stat file {};
  return ask != nullptr && ::stat(path, &file) == 0 &&
         reinterpret_cast<bool (*)(const struct stat*)>(ask)(&file);
}

// The code that has opened it for writing, or the original of a `dup`. Null if that was not heard.
inline const void* opener_of(int descriptor) {
  void* const ask = ::dlsym(RTLD_DEFAULT, "polder_opener_of");
  return ask != nullptr ? reinterpret_cast<const void* (*)(int)>(ask)(descriptor) : nullptr;
}

}  // namespace polder
