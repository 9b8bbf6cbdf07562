#include "os/preload/guarded_files.hpp"

#include <fcntl.h>

#include <algorithm>
#include <atomic>
#include <cerrno>

#include "os/preload/next.hpp"

namespace polder::preload {
namespace {

std::atomic<WriteGuard*> write_guard = nullptr;

// The last files that were empty when this process opened them to write.
std::array<std::atomic<std::uint64_t>, 4096> begun;
std::atomic<std::size_t> begun_count = 0;

}  // namespace

bool divert(int folder, const char* path, int flags, input_socket::Path& other) {
  WriteGuard* const guard = write_guard;
  if (guard == nullptr || path == nullptr || path[0] == '\0') return false;
  const int error = errno;
  other[0] = '\0';
  const bool is_diverted = guard->divert(folder, path, flags, other);
  errno = error;
  return is_diverted;
}

bool divert_rename(int from_folder, const char* from, int folder, const char* to,
                   std::array<input_socket::Path, 2>& others) {
  WriteGuard* const guard = write_guard;
  if (guard == nullptr) return false;
  const int error = errno;
  const bool is_diverted = guard->divert_rename(from_folder, from, folder, to, others);
  errno = error;
  return is_diverted;
}

bool refuses_child() {
  WriteGuard* const guard = write_guard;
  if (guard == nullptr) return false;
  guard->refuse_child();
  errno = EPERM;
  return true;
}

int unless_done_before(int result, int error_if_so) {
  return result < 0 && errno == error_if_so && write_guard != nullptr ? 0 : result;
}

void note_if_begun(int descriptor, int flags) {
  struct stat status {};
  if ((flags & O_CREAT) != 0 && ::fstat(descriptor, &status) == 0 && status.st_size == 0)
    begun[begun_count++ % begun.size()] = key_of(status);
}

#pragma GCC visibility push(default)
extern "C" {

void polder_guard_writes(WriteGuard* guard) {
  write_guard = guard;
  input_socket::has_write_guard = guard != nullptr;
}

bool polder_has_begun(const struct stat* file) {
  return std::find(begun.begin(), begun.end(), key_of(*file)) != begun.end();
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace polder::preload
