// How a worker keeps its program from changing files for a while, through the preloaded library.
#pragma once

#include <dlfcn.h>

namespace polder {

// Any thread may call these. A relative path starts at its descriptor `folder`.
class WriteGuard {
 public:
  // A descriptor whose file is to be opened in place of the program's, or -1.
  virtual int shadow_of(int folder, const char* path, int flags) = 0;
  virtual bool stops_rename(int from_folder, const char* from, int folder, const char* to) = 0;

 protected:
  ~WriteGuard() = default;
};

// Null ends it. False in a process without that library, which no agent has started.
inline bool guard_writes(WriteGuard* guard) {
  void* const set = ::dlsym(RTLD_DEFAULT, "polder_guard_writes");
  if (set != nullptr) reinterpret_cast<void (*)(WriteGuard*)>(set)(guard);
  return set != nullptr;
}

}  // namespace polder
