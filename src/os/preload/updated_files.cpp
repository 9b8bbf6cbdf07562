#undef _FORTIFY_SOURCE
#include "os/preload/updated_files.hpp"

#include <aio.h>
#include <dirent.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "os/ipc/input_socket.hpp"
#include "os/ipc/write_notice.hpp"
#include "os/preload/next.hpp"
#include "os/preload/ordered_writes.hpp"

// What `vdprintf` is in programs that were built with _FORTIFY_SOURCE.
extern "C" [[gnu::visibility("default")]] int __vdprintf_chk(  // NOLINT
    int file, int level, const char* format, va_list rest);

namespace polder::preload {
namespace {

using input_socket::Act;

// By file and not by descriptor, so that duplicates count too. 0 is a free place.
std::array<std::atomic<std::uint64_t>, 256> unwritten;
std::atomic<int> unwritten_count = 0;

// Once a file has found no place there, any that is open to read and write may be one of them,
// unless the agent has been told of a write to it. That is kept by descriptor, modulo the size.
std::atomic<bool> has_overflowed = false;
std::array<std::atomic<std::uint64_t>, 1 << 12> told;

bool has_unwritten() {
  return unwritten_count.load(std::memory_order_relaxed) != 0 ||
         has_overflowed.load(std::memory_order_relaxed);
}

// By descriptor, also of a stand-in.
std::array<std::atomic<bool>, 1 << 12> only_read;

bool has_only_read(int descriptor) {
  return static_cast<std::size_t>(descriptor) < only_read.size() && only_read[descriptor];
}

std::uint64_t key_of_open_file(int descriptor) {
  struct stat status {};
  const bool is_file = ::syscall(SYS_fstat, descriptor, &status) == 0 && S_ISREG(status.st_mode);
  return is_file ? key_of(status) : 0;
}

// Apart, since its buffer would not fit the stack of every caller of `write`.
[[gnu::noinline]] void tell(Act act, int folder, const char* path, bool maps = false) {
  input_socket::Path unused;
  input_socket::ask(act, folder, path, {.details = {.lends = act == Act::kUpdate, .maps = maps}},
                    unused);
}

bool is_open_to_update(int descriptor) {
  struct stat status {};
  return (::syscall(SYS_fcntl, descriptor, F_GETFL) & O_ACCMODE) == O_RDWR &&
         ::syscall(SYS_fstat, descriptor, &status) == 0 && status.st_nlink > 0;
}

bool may_be_unlisted(int descriptor, std::uint64_t key) {
  return has_overflowed && key != 0 && told[descriptor % told.size()] != key &&
         is_open_to_update(descriptor);
}

// It stays listed until the agent has answered, so that no other thread writes sooner.
void tell_if_unwritten(Act act, int descriptor, bool maps = false) {
  if (!has_unwritten()) return;
  const int error = errno;
  std::uint64_t key = key_of_open_file(descriptor);
  auto* const place =
      key != 0 ? std::find(unwritten.begin(), unwritten.end(), key) : unwritten.end();
  if (place != unwritten.end()) {
    tell(act, descriptor, ".", maps);
    if (act == Act::kWrite && place->compare_exchange_strong(key, 0)) --unwritten_count;
  } else if (may_be_unlisted(descriptor, key)) {
    tell(act, descriptor, ".", maps);
    if (act == Act::kWrite) told[descriptor % told.size()] = key;
  }
  errno = error;
}

int written(int descriptor) {
  if (has_only_read(descriptor)) only_read[descriptor] = false;
  tell_if_unwritten(Act::kWrite, descriptor);
  return descriptor;
}

// To something that writes with no call that this library would see.
int lent(int descriptor, bool maps = false) {
  tell_if_unwritten(Act::kUpdate, descriptor, maps);
  return descriptor;
}

// `printf` and `perror` write to whatever has those numbers.
bool is_of_a_standard_stream(int descriptor) {
  return descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO;
}

void add_unwritten(int descriptor, std::uint64_t key) {
  if (std::find(unwritten.begin(), unwritten.end(), key) != unwritten.end()) return;
  for (std::atomic<std::uint64_t>& place : unwritten) {
    if (std::uint64_t free = 0; !place.compare_exchange_strong(free, key)) continue;
    ++unwritten_count;
    return;
  }
  told[descriptor % told.size()] = 0;
  has_overflowed = true;
}

// A child tells of its first write to what it has inherited, as its parent would.
[[gnu::constructor]] void watch_inherited_files() {
  DIR* const open_files = POLDER_NEXT(opendir)("/proc/self/fd");
  if (open_files == nullptr) return;
  while (const dirent* const entry = POLDER_NEXT(readdir)(open_files)) {
    const auto descriptor = static_cast<int>(std::strtol(entry->d_name, nullptr, 10));
    const std::uint64_t key = key_of_open_file(descriptor);
    if (key == 0 || !is_open_to_update(descriptor)) continue;
    add_unwritten(descriptor, key);
    if (is_of_a_standard_stream(descriptor)) lent(descriptor);
  }
  ::closedir(open_files);
}

// NumPy writes through a stream of its own, on a duplicate.
void note_writing_stream(int duplicate) {
  for (int descriptor = 0; descriptor < std::ssize(only_read); ++descriptor) {
    if (only_read[descriptor] && key_of_open_file(descriptor) == key_of_open_file(duplicate))
      only_read[descriptor] = false;
  }
}

// These are called where dlsym() must not be: in allocators, signal handlers and the child of a
// fork. They are null until this library has been initialised.
const auto next_write = POLDER_NEXT(write);
const auto next_mmap = POLDER_NEXT(mmap);
const auto next_dup2 = POLDER_NEXT(dup2);

}  // namespace

// Only the first bytes in its buffer need a look.
FILE* written(FILE* stream) {
  if (stream->_IO_write_ptr != stream->_IO_write_base) return stream;
  if (has_unwritten()) tell_if_unwritten(Act::kWrite, stream->_fileno);
  note_unheard_edits(stream->_fileno);
  return stream;
}

void note_opening(int descriptor, int flags) {
  if (static_cast<std::size_t>(descriptor) < only_read.size())
    only_read[descriptor] = (flags & (O_ACCMODE | O_TRUNC)) == O_RDWR;
}

void watch_for_writes(int descriptor, int folder, const char* path, bool is_diverted) {
  const std::uint64_t key = key_of_open_file(descriptor);
  // Shared memory is opened by such paths, and must not be taken for an input's copy.
  const std::string_view given = path;
  if (key == 0 || given.starts_with("/proc/") || given.starts_with("/dev/fd/")) return;
  if (is_diverted || is_of_a_standard_stream(descriptor)) tell(Act::kUpdate, folder, path);
  if (!is_diverted) add_unwritten(descriptor, key);
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

bool polder_has_only_read(int descriptor) { return has_only_read(descriptor); }

ssize_t write(int file, const void* bytes, size_t count) {
  if (next_write == nullptr) return ::syscall(SYS_write, written(file), bytes, count);
  const iovec piece{const_cast<void*>(bytes), count};
  return in_order(written(file), {&piece, 1}, kAtItsPlace,
                  [&] { return next_write(file, bytes, count); });
}

ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  const iovec piece{const_cast<void*>(bytes), count};
  const auto call = [&] { return POLDER_NEXT(pwrite)(file, bytes, count, offset); };
  return offset < 0 ? call() : in_order(written(file), {&piece, 1}, offset, call);
}

ssize_t writev(int file, const iovec* pieces, int count) {
  const auto call = [&] { return POLDER_NEXT(writev)(file, pieces, count); };
  return count < 0 ? call() : in_order(written(file), Pieces(pieces, count), kAtItsPlace, call);
}

ssize_t pwritev(int file, const iovec* pieces, int count, off_t offset) {
  const auto call = [&] { return POLDER_NEXT(pwritev)(file, pieces, count, offset); };
  return count < 0 || offset < 0 ? call()
                                 : in_order(written(file), Pieces(pieces, count), offset, call);
}

ssize_t pwritev2(int file, const iovec* pieces, int count, off_t offset, int flags) {
  const auto call = [&] { return POLDER_NEXT(pwritev2)(file, pieces, count, offset, flags); };
  written(file);
  return count < 0 || flags != 0 ? call() : in_order(file, Pieces(pieces, count), offset, call);
}

int ftruncate(int file, off_t length) noexcept {
  if (!may_cut(written(file), length)) return 0;
  const int result = POLDER_NEXT(ftruncate)(file, length);
  // Its opening was told as one that only appends.
  if (result == 0 && (::syscall(SYS_fcntl, file, F_GETFL) & O_APPEND) != 0)
    polder::write_notice::tell_of_open_file(file);
  return result;
}

int fallocate(int file, int mode, off_t offset, off_t length) {
  return POLDER_NEXT(fallocate)(written(file), mode, offset, length);
}

int posix_fallocate(int file, off_t offset, off_t length) {
  return POLDER_NEXT(posix_fallocate)(written(file), offset, length);
}

ssize_t sendfile(int file, int from, off_t* offset, size_t count) noexcept {
  return POLDER_NEXT(sendfile)(written(file), from, offset, count);
}

ssize_t copy_file_range(int from, off_t* from_offset, int file, off_t* offset, size_t count,
                        unsigned flags) {
  return POLDER_NEXT(copy_file_range)(from, from_offset, written(file), offset, count, flags);
}

ssize_t splice(int from, off_t* from_offset, int file, off_t* offset, size_t count,
               unsigned flags) {
  return POLDER_NEXT(splice)(from, from_offset, written(file), offset, count, flags);
}

int aio_write(aiocb* request) noexcept {
  written(request->aio_fildes);
  return POLDER_NEXT(aio_write)(request);
}

int vdprintf(int file, const char* format, va_list rest) {
  return POLDER_NEXT(vdprintf)(written(file), format, rest);
}

int dprintf(int file, const char* format, ...) {
  va_list rest;
  va_start(rest, format);
  const int count = vdprintf(file, format, rest);
  va_end(rest);
  return count;
}

int __vdprintf_chk(int file, int level, const char* format, va_list rest) {  // NOLINT
  return POLDER_NEXT(__vdprintf_chk)(written(file), level, format, rest);
}

int __dprintf_chk(int file, int level, const char* format, ...) {  // NOLINT
  va_list rest;
  va_start(rest, format);
  const int count = __vdprintf_chk(file, level, format, rest);
  va_end(rest);
  return count;
}

int dup2(int file, int number) noexcept {
  if (is_of_a_standard_stream(number)) lent(file);
  return duplicate_in_order(file, number, next_dup2 != nullptr ? next_dup2 : POLDER_NEXT(dup2));
}

int posix_spawn_file_actions_adddup2(posix_spawn_file_actions_t* actions, int file,
                                     int number) noexcept {
  if (is_of_a_standard_stream(number)) lent(file);
  return POLDER_NEXT(posix_spawn_file_actions_adddup2)(actions, file, number);
}

FILE* fdopen(int file, const char* mode) noexcept {
  if (mode[0] != 'r') note_writing_stream(file);
  return POLDER_NEXT(fdopen)(file, mode);
}

void* mmap(void* address, size_t length, int protection, int flags, int file,
           off_t offset) noexcept {
  if ((flags & (MAP_SHARED | MAP_ANONYMOUS)) == MAP_SHARED && (protection & PROT_WRITE) != 0) {
    lent(file, /*maps=*/true);
    note_unheard_edits(file, /*maps=*/true);
  }
  if (next_mmap != nullptr) return next_mmap(address, length, protection, flags, file, offset);
  return reinterpret_cast<void*>(  // NOLINT(*-to-ptr)
      ::syscall(SYS_mmap, address, length, protection, flags, file, offset));
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace polder::preload

// On a 64-bit system, the names for large files mean the same.
asm(R"(
  .irp name, pwrite, pwritev, ftruncate, fallocate, posix_fallocate, sendfile, aio_write, mmap
    .globl \name\()64
    .set \name\()64, \name
  .endr
  .globl pwritev64v2
  .set pwritev64v2, pwritev2
)");
