#undef _FORTIFY_SOURCE
#include "os/preload/checked_reads.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>

#include "os/ipc/input_socket.hpp"
#include "os/preload/next.hpp"

namespace polder::preload {
namespace {

constexpr int kMostReadings = 3;
constexpr std::int64_t kSecondNs = 1'000'000'000;
constexpr std::int64_t kTickNs = 20'000'000;  // as in os/files/time_stamps.hpp

struct Stamp {
  std::uint64_t key = 0;  // 0 for none
  std::uint64_t inode = 0;
  std::int64_t changed_ns = 0;
};

// By descriptor. It holds only while that leads to the same file.
struct Watched {
  std::atomic<std::uint64_t> key;
  std::atomic<std::int64_t> checked_ns;  // its time of change when it was last known to be sound
};
std::array<Watched, 1 << 12> watched;

std::int64_t nanoseconds_of(timespec time) { return time.tv_sec * kSecondNs + time.tv_nsec; }

Stamp stamp_of(int descriptor) {
  struct stat status {};
  if (::syscall(SYS_fstat, descriptor, &status) < 0 || !S_ISREG(status.st_mode)) return {};
  return {key_of(status), status.st_ino, nanoseconds_of(status.st_ctim)};
}

// 0 if another change could get the same.
std::int64_t time_if_at_rest(const Stamp& stamp) {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  const bool rests = std::abs(nanoseconds_of(now) - stamp.changed_ns) > kTickNs;
  return rests ? stamp.changed_ns : 0;
}

// False if the file is no input. Apart, since its buffer would not fit every caller's stack.
[[gnu::noinline]] bool have_agent_look(int descriptor, const Stamp& stamp) {
  input_socket::Path answer;
  const input_socket::Part file{.number = stamp.inode};
  return input_socket::ask(input_socket::Act::kOpen, descriptor, ".", {input_socket::kReading},
                           answer, {&file, 1}) == answer.data() &&
         std::strcmp(answer.data(), input_socket::kDone) == 0;
}

// Whether the agent has had to look. It gives no answer if the bytes have changed.
bool check(int descriptor) {
  if (static_cast<std::size_t>(descriptor) >= watched.size()) return false;
  Watched& file = watched[descriptor];
  if (file.key.load(std::memory_order_relaxed) == 0) return false;
  const int error = errno;
  const Stamp stamp = stamp_of(descriptor);
  bool has_looked = false;
  if (stamp.key != file.key || stamp.changed_ns != file.checked_ns) {
    const std::int64_t time = time_if_at_rest(stamp);
    has_looked = stamp.key == file.key && have_agent_look(descriptor, stamp);
    file.checked_ns = time;
    if (!has_looked) file.key = 0;
  }
  errno = error;
  return has_looked;
}

// What was read before the agent's look may be of an edit that was undone by then, so it is read
// again. Not by `read`, whose place another thread or process may have moved.
ssize_t read_checked(int file, void* bytes, size_t count, off_t offset) {
  for (int readings = 1;; ++readings) {
    const ssize_t done = POLDER_NEXT(pread)(file, bytes, count, offset);
    if (!check(file) || readings == kMostReadings) return done;
  }
}

// As in updated_files.cpp.
const auto next_read = POLDER_NEXT(read);

}  // namespace

// A worker that keeps its own order of changes sees each of its system calls.
void check_reads(int descriptor, bool may_be_input) {
  if (static_cast<std::size_t>(descriptor) >= watched.size()) return;
  const bool is_checked = may_be_input && std::getenv(input_socket::kWorkerVariable) != nullptr;
  const Stamp stamp = is_checked ? stamp_of(descriptor) : Stamp();
  watched[descriptor].checked_ns = is_checked ? time_if_at_rest(stamp) : 0;
  watched[descriptor].key = stamp.key;
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

ssize_t read(int file, void* bytes, size_t count) {
  if (next_read == nullptr) return ::syscall(SYS_read, file, bytes, count);
  check(file);
  const ssize_t done = next_read(file, bytes, count);
  check(file);
  return done;
}

ssize_t pread(int file, void* bytes, size_t count, off_t offset) {
  return read_checked(file, bytes, count, offset);
}

size_t fread(void* bytes, size_t size, size_t count, FILE* stream) {
  const bool is_buffered =
      size * count <= static_cast<std::size_t>(stream->_IO_read_end - stream->_IO_read_ptr);
  if (!is_buffered) check(stream->_fileno);
  const size_t done = POLDER_NEXT(fread)(bytes, size, count, stream);
  if (!is_buffered) check(stream->_fileno);
  return done;
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace polder::preload

asm(".globl pread64; .set pread64, pread");
