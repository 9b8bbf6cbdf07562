#include "os/preload/appends.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

#include "os/ipc/input_socket.hpp"
#include "os/preload/next.hpp"

// The C library's other name for it. The child of a fork may not call dlsym().
extern "C" int close_unheard(int descriptor) __asm__("__close");

namespace polder::preload {
namespace {

// By descriptor, the process that has opened it. The child of a vfork shares this memory.
std::array<std::atomic<pid_t>, 1 << 12> appenders;

bool is_listed(int descriptor) { return static_cast<std::size_t>(descriptor) < appenders.size(); }

// Apart, so that other closings need no room on the stack for paths.
[[gnu::noinline]] int close_and_tell(int descriptor, const auto& close) {
  input_socket::Path link{};
  input_socket::Path path{};
  std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", descriptor);
  ::syscall(SYS_readlinkat, AT_FDCWD, link.data(), path.data(), path.size() - 1);
  const int result = close();
  const int error = errno;
  if (result == 0)
    input_socket::ask(input_socket::Act::kSetAttribute, AT_FDCWD, path.data(), {O_APPEND}, link);
  errno = error;
  return result;
}

int close_by(int descriptor, const auto& close) {
  if (!is_listed(descriptor) || appenders[descriptor] == 0 || appenders[descriptor] != ::getpid())
    return close();
  appenders[descriptor] = 0;
  return close_and_tell(descriptor, close);
}

}  // namespace

void note_if_appending(int descriptor, int flags) {
  if (is_listed(descriptor)) appenders[descriptor] = (flags & O_APPEND) != 0 ? ::getpid() : 0;
}

}  // namespace polder::preload

#pragma GCC visibility push(default)
extern "C" {

int close(int descriptor) {
  return polder::preload::close_by(descriptor, [&] { return close_unheard(descriptor); });
}

int fclose(FILE* stream) {
  return polder::preload::close_by(stream->_fileno, [&] { return POLDER_NEXT(fclose)(stream); });
}

}  // extern "C"
#pragma GCC visibility pop
