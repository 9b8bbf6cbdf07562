#include "os/preload/guarded_files.hpp"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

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

// By descriptor, modulo its size. An entry holds only while the descriptor leads to that file.
struct Opening {
  std::atomic<std::uint64_t> key;
  std::atomic<std::uint64_t> number;
  std::atomic<const void*> code;
};
std::array<Opening, 4096> openings;
std::atomic<std::uint64_t> opening_count = 0;

// A shadow does not take on its file's identity here.
struct stat true_status_of(int descriptor) {
  struct stat status {};
  ::syscall(SYS_fstat, descriptor, &status);
  return status;
}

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

void note_opener(int descriptor, int flags, const void* code) {
  if ((flags & O_ACCMODE) == O_RDONLY && (flags & O_CREAT) == 0) return;
  const struct stat status = true_status_of(descriptor);
  if ((flags & O_CREAT) != 0 && status.st_size == 0)
    begun[begun_count++ % begun.size()] = key_of(status);
  Opening& opening = openings[descriptor % openings.size()];
  opening.key = key_of(status);
  opening.code = code;
  opening.number = ++opening_count;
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

std::uint64_t polder_openings_to_write() { return opening_count; }

const void* polder_opener_of(int descriptor) {
  const std::uint64_t key = key_of(true_status_of(descriptor));
  if (const Opening& own = openings[descriptor % openings.size()]; own.key == key) return own.code;
  const Opening& last = *std::ranges::max_element(
      openings, {}, [&](const Opening& one) { return one.key == key ? one.number.load() : 0; });
  return last.key == key ? last.code.load() : nullptr;
}

}  // extern "C"
#pragma GCC visibility pop

}  // namespace polder::preload
