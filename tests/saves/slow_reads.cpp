// Preloaded, this makes a running agent take seconds to open the first file of a save that it
// needs.
#include <dlfcn.h>
#include <sys/types.h>
#include <unistd.h>

#include <cstring>
#include <utility>

// NOLINTNEXTLINE: glibc's names differ
extern "C" int open(const char* path, int flags, mode_t mode) {
  thread_local bool has_waited = false;
  const bool is_save = std::strstr(path, "/saves/job-") != nullptr &&
                       std::strchr(std::strrchr(path, '/'), '.') == nullptr;
  if (is_save && ::gettid() != ::getpid() && !std::exchange(has_waited, true)) ::sleep(8);
  return reinterpret_cast<decltype(&open)>(::dlsym(RTLD_NEXT, "open"))(path, flags, mode);
}
