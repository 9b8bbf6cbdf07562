#include "os/preload/ordered_writes.hpp"

#include <stdio_ext.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>
#include <cerrno>
#include <cstdlib>
#include <cstring>

#include "os/ipc/input_socket.hpp"
#include "os/ipc/tally.hpp"
#include "os/preload/next.hpp"

// The C library's other names for them. The child of a fork may not call dlsym().
extern "C" int close_unheard(int descriptor) __asm__("__close");
extern "C" off_t seek_unheard(int descriptor, off_t offset, int from) __asm__("__lseek");
extern "C" int flush_unheard(FILE* stream) __asm__("_IO_fflush");

namespace polder::preload {
namespace {

using input_socket::Act;
using input_socket::Part;
using input_socket::Path;
using input_socket::Tally;

struct Opened {
  std::atomic<pid_t> process;  // the child of a vfork shares this memory
  std::atomic<bool> appends;
  std::atomic<bool> was_empty;
  std::atomic<bool> may_owe;       // the agent may still have appends left out
  std::atomic<bool> has_extended;  // by a write at the file's end
  std::atomic<bool> has_edited;    // in any other way
  std::atomic<bool> has_sought;
  std::atomic<std::uint32_t> opened_in;  // these two count moves
  std::atomic<std::uint32_t> cleared_in;
  std::atomic<off_t> left_at;  // by the last call that was heard
};

std::array<Opened, 1 << 12> all_opened;

Opened* opened(int descriptor) {
  if (static_cast<std::size_t>(descriptor) >= all_opened.size()) return nullptr;
  Opened& one = all_opened[descriptor];
  return one.process != 0 && one.process == ::getpid() ? &one : nullptr;
}

class KeptErrno {
 public:
  KeptErrno() = default;
  KeptErrno(const KeptErrno&) = delete;
  ~KeptErrno() { errno = error_; }

 private:
  int error_ = errno;
};

off_t place_of(int descriptor) { return ::syscall(SYS_lseek, descriptor, 0, SEEK_CUR); }

// Negative unless it is a file with a name.
off_t size_of(int descriptor) {
  struct stat status {};
  const bool is_file = ::syscall(SYS_fstat, descriptor, &status) == 0 && S_ISREG(status.st_mode);
  return is_file && status.st_nlink > 0 ? status.st_size : -1;
}

std::string_view bytes_of(const iovec& piece) {
  return {static_cast<const char*>(piece.iov_base), piece.iov_len};
}

std::size_t size_of(Pieces pieces) {
  std::size_t size = 0;
  for (const iovec& piece : pieces) size += piece.iov_len;
  return size;
}

// Calls `use` for each piece's part of the bytes from `begin` to `end`, until it returns false.
bool for_bytes(Pieces pieces, std::size_t begin, std::size_t end, const auto& use) {
  std::size_t at = 0;
  for (const iovec& piece : pieces) {
    const std::size_t from = std::max(begin, at);
    const std::size_t to = std::min(end, at + piece.iov_len);
    if (from < to && !use(std::string_view(&bytes_of(piece)[from - at], to - from), from))
      return false;
    at += piece.iov_len;
  }
  return true;
}

std::array<Part, 2> tally_of(Pieces pieces, std::size_t begin, std::size_t end) {
  Tally tally;
  for_bytes(pieces, begin, end, [&](std::string_view bytes, std::size_t /*at*/) {
    tally.add(Tally::of(bytes));
    return true;
  });
  return std::bit_cast<std::array<Part, 2>>(tally);
}

// Returns whether the agent has answered with numbers. Apart, so that other writes need no room on
// the stack for paths.
[[gnu::noinline]] bool ask(Act act, int descriptor, std::span<const Part> parts,
                           std::span<std::uint64_t> numbers = {}, int flags = O_RDONLY) {
  const KeptErrno kept;
  Path answer;
  if (input_socket::ask(act, descriptor, ".", {flags}, answer, parts) != answer.data())
    return false;
  char* rest = answer.data();
  for (std::uint64_t& number : numbers) number = std::strtoull(rest, &rest, 10);
  return true;
}

bool write_fully(int descriptor, Pieces pieces, std::size_t begin, std::size_t end, off_t offset) {
  return for_bytes(pieces, begin, end, [&](std::string_view bytes, std::size_t at) {
    for (std::size_t done = 0; done < bytes.size();) {
      const long count =
          TEMP_FAILURE_RETRY(::syscall(offset == kAtItsPlace ? SYS_write : SYS_pwrite64, descriptor,
                                       &bytes[done], bytes.size() - done, offset + at + done));
      if (count < 0) return false;
      done += count;
    }
    return true;
  });
}

std::optional<ssize_t> append_the_rest(int descriptor, Opened& file, Pieces pieces) {
  if (!file.may_owe) return std::nullopt;
  const std::size_t size = size_of(pieces);
  const int flags = place_of(descriptor) == file.left_at ? O_RDONLY : input_socket::kAfterUnheard;
  std::array<std::uint64_t, 2 * sizeof(Tally) / sizeof(std::uint64_t)> numbers{};
  file.may_owe = ask(Act::kWillAppend, descriptor, tally_of(pieces, 0, size), numbers, flags);
  auto [tally, goal] = std::bit_cast<std::array<Tally, 2>>(numbers);
  std::size_t made = 0;
  for_bytes(pieces, 0, size, [&](std::string_view bytes, std::size_t /*at*/) {
    const std::size_t way = tally.way_to(goal, bytes);
    tally.add(Tally::of(bytes));
    made += way;
    return way == bytes.size();
  });
  if (made == 0) return std::nullopt;
  ::syscall(SYS_lseek, descriptor, made, SEEK_CUR);
  if (!write_fully(descriptor, pieces, made, size, kAtItsPlace)) return -1;
  file.left_at = place_of(descriptor);
  if (made < size) ask(Act::kHasAppended, descriptor, tally_of(pieces, made, size));
  return size;
}

std::optional<ssize_t> write_around_later_bytes(int descriptor, Opened& file, Pieces pieces,
                                                off_t start, bool overwrites) {
  const std::size_t size = size_of(pieces);
  for (std::size_t at = 0; at < size;) {
    const std::array parts{Part{start + at, start + size}};
    std::array<std::uint64_t, 2> kept{start + size, start + size};
    const int flags = overwrites && at == 0 ? input_socket::kOverwrites : O_RDONLY;
    if (!ask(Act::kWillWrite, descriptor, parts, kept, flags) && at == 0) {
      file.cleared_in = input_socket::moves.load();
      return std::nullopt;
    }
    if (!write_fully(descriptor, pieces, at, kept[0] - start, start)) return -1;
    at = kept[1] - start;
  }
  return size;
}

// Apart, so that other closings need no room on the stack for paths.
[[gnu::noinline]] int close_and_tell(int descriptor, const auto& close) {
  Path link{};
  Path path{};
  std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor);
  ::syscall(SYS_readlinkat, AT_FDCWD, link.data(), path.data(), path.size() - 1);
  const int result = close();
  const KeptErrno kept;
  if (result == 0) input_socket::ask(Act::kSetAttribute, AT_FDCWD, path.data(), {O_APPEND}, link);
  return result;
}

// Fortran appends by a seek to the end.
int close_by(int descriptor, const auto& close) {
  Opened* const file = opened(descriptor);
  if (file == nullptr) return close();
  file->process = 0;
  const bool has_appended = file->appends || (file->has_extended && !file->has_edited &&
                                              file->left_at == size_of(descriptor));
  return has_appended ? close_and_tell(descriptor, close) : close();
}

// The C library would write its buffer unheard.
void append_buffer(FILE* stream) {
  const Opened* const file = stream != nullptr ? opened(stream->_fileno) : nullptr;
  if (file == nullptr || !file->appends) return;
  ::flockfile(stream);
  const std::size_t size = stream->_mode < 0 ? ::__fpending(stream) : 0;
  char* const begin = stream->_IO_write_base;
  if (const ssize_t count = size > 0 ? ::write(stream->_fileno, begin, size) : 0; count > 0) {
    std::memmove(begin, begin + count, size - count);
    stream->_IO_write_ptr -= count;
  }
  ::funlockfile(stream);
}

}  // namespace

void order_writes(int descriptor, int flags) {
  if (static_cast<std::size_t>(descriptor) >= all_opened.size()) return;
  Opened& file = all_opened[descriptor];
  file.process = 0;
  if ((flags & O_ACCMODE) == O_RDONLY || std::getenv(input_socket::kWorkerVariable) == nullptr)
    return;
  const KeptErrno kept;
  const off_t size = size_of(descriptor);
  if (size < 0) return;
  file.appends = (flags & O_APPEND) != 0;
  file.was_empty = size == 0 && (flags & (O_TRUNC | O_EXCL)) != 0;
  file.may_owe = true;
  file.has_extended = file.has_sought = false;
  file.has_edited = file.was_empty.load();
  file.opened_in = file.cleared_in = input_socket::moves.load();
  file.left_at = place_of(descriptor);
  file.process = ::getpid();
}

int duplicate_in_order(int descriptor, int number, int (*duplicate)(int, int)) {
  if (descriptor == number) return duplicate(descriptor, number);
  const int result = close_by(number, [&] { return duplicate(descriptor, number) < 0 ? -1 : 0; });
  if (result < 0) return result;
  if (opened(descriptor) != nullptr) order_writes(number, ::fcntl(number, F_GETFL));
  return number;
}

std::optional<ssize_t> write_in_part(int descriptor, Pieces pieces, off_t offset) {
  Opened* const file = opened(descriptor);
  if (file == nullptr ||
      (file->was_empty && !file->appends && file->opened_in == input_socket::moves))
    return std::nullopt;
  const off_t size = size_of(descriptor);
  // The number may have gone to another file unheard.
  if (size < 0 || ((::fcntl(descriptor, F_GETFL) & O_APPEND) != 0) != file->appends) {
    file->process = 0;
    return std::nullopt;
  }
  if (file->appends) return append_the_rest(descriptor, *file, pieces);

  const off_t start = offset == kAtItsPlace ? place_of(descriptor) : offset;
  (offset == kAtItsPlace && start == size ? file->has_extended : file->has_edited) = true;
  file->left_at = start + static_cast<off_t>(size_of(pieces));
  if (start < 0 || (start >= size && file->cleared_in == input_socket::moves)) return std::nullopt;
  const auto count = write_around_later_bytes(descriptor, *file, pieces, start, start < size);
  if (count > 0 && offset == kAtItsPlace) ::syscall(SYS_lseek, descriptor, *count, SEEK_CUR);
  return count;
}

void note_written(int descriptor, Pieces pieces, ssize_t count) {
  Opened* const file = count > 0 ? opened(descriptor) : nullptr;
  if (file == nullptr || !file->appends) return;
  file->left_at = place_of(descriptor);
  ask(Act::kHasAppended, descriptor, tally_of(pieces, 0, count));
}

bool may_cut(int descriptor, off_t length) {
  Opened* const file = opened(descriptor);
  if (file == nullptr || length >= size_of(descriptor)) return true;
  file->has_edited = true;
  return !ask(Act::kWillCut, descriptor, {});
}

}  // namespace polder::preload

#pragma GCC visibility push(default)
extern "C" {

using namespace polder::preload;

int close(int descriptor) {
  return close_by(descriptor, [&] { return close_unheard(descriptor); });
}

int fclose(FILE* stream) {
  append_buffer(stream);
  return close_by(stream->_fileno, [&] { return POLDER_NEXT(fclose)(stream); });
}

int fflush(FILE* stream) {
  append_buffer(stream);
  return flush_unheard(stream);
}

off_t lseek(int descriptor, off_t offset, int from) noexcept {
  const off_t place = seek_unheard(descriptor, offset, from);
  if (Opened* const file = offset != 0 || from != SEEK_CUR ? opened(descriptor) : nullptr) {
    if (from != SEEK_CUR) file->has_sought = true;
    if (file->appends) file->left_at = place;
  }
  return place;
}

// Whether the program has opened it, and has only ever written on where it stood.
bool polder_writes_in_sequence(int descriptor) {
  const Opened* const file = opened(descriptor);
  return file != nullptr && (file->appends || !file->has_sought);
}

bool polder_has_opened(int descriptor) {
  return opened(descriptor) != nullptr && size_of(descriptor) >= 0;
}

int polder_moves_before_opening(int descriptor) {
  const Opened* const file = opened(descriptor);
  return file != nullptr ? static_cast<int>(file->opened_in) : -1;
}

}  // extern "C"
#pragma GCC visibility pop

asm(R"(
  .globl lseek64
  .set lseek64, lseek
)");
