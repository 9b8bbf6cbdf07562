#include "os/ipc/write_notice.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace polder::write_notice {
namespace {

struct Message {
  Header header;
  std::array<char, kMostPathBytes> path;
};

// Not through the C library, whose calls the preloaded one stands in for.
int open_unheard(int folder, const char* path, int flags) {
  if (path == nullptr) return -1;
  return static_cast<int>(::syscall(SYS_openat, folder, path, flags | O_CLOEXEC));
}

bool read_path(int file, Message& message) {
  std::array<char, 32> link{};
  std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", file);
  const long length =
      ::syscall(SYS_readlinkat, AT_FDCWD, link.data(), message.path.data(), message.path.size());
  message.header.path_bytes = length;
  return length > 0 && message.header.path_bytes < message.path.size() && message.path[0] == '/';
}

bool read_page(Page& page) {
  const int file = open_unheard(AT_FDCWD, std::getenv(kPageVariable), O_RDONLY);
  if (file < 0) return false;
  const bool is_whole = ::pread(file, &page, sizeof page, 0) == sizeof page;
  ::close(file);
  return is_whole;
}

// As a reader too, so that the end of the agent raises no SIGPIPE.
void send(const Message& message) {
  const int pipe = open_unheard(AT_FDCWD, std::getenv(kPipeVariable), O_RDWR);
  if (pipe < 0) return;
  TEMP_FAILURE_RETRY(::write(pipe, &message, sizeof(Header) + message.header.path_bytes));
  ::close(pipe);
}

}  // namespace

void tell_of_open_file(int file) {
  if (std::getenv(kPipeVariable) == nullptr) return;
  const int error = errno;
  Message message;
  if (read_path(file, message) && read_page(message.header.page)) send(message);
  errno = error;
}

void tell_of_name(int folder, const char* path) {
  if (std::getenv(kPipeVariable) == nullptr) return;
  const int error = errno;
  if (const int file = open_unheard(folder, path, O_PATH | O_NOFOLLOW); file >= 0) {
    tell_of_open_file(file);
    ::close(file);
  }
  errno = error;
}

void map_own_page() {
  const int file = open_unheard(AT_FDCWD, std::getenv(kPageVariable), O_RDWR);
  if (file < 0) return;
  void* const page = ::mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  ::close(file);
  if (page != MAP_FAILED) own_page = static_cast<Page*>(page);
}

}  // namespace polder::write_notice
