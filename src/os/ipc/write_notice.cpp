#include "os/ipc/write_notice.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <ratio>
#include <utility>

namespace polder::write_notice {
namespace {

constexpr useconds_t kFirstLookGap = 20;
constexpr useconds_t kLongestLookGap = 10'000;

bool awaits_delivery = false;  // by the latest request

// `env -i` has emptied its own environment by the time that it starts a tool.
const char* const first_pipe = std::getenv(kPipeVariable);
const char* const first_page = std::getenv(kPageVariable);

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

// As a reader too, so that the end of the agent raises no SIGPIPE.
bool send(const Message& message, const char* path = std::getenv(kPipeVariable)) {
  const int pipe = open_unheard(AT_FDCWD, path, O_RDWR);
  if (pipe < 0) return false;
  TEMP_FAILURE_RETRY(::write(pipe, &message, sizeof(Header) + message.header.path_bytes));
  ::close(pipe);
  return true;
}

void send_with_page(Message& message, int file, const char* pipe) {
  Page& page = message.header.page;
  if (::pread(file, &page, sizeof page, 0) == sizeof page && send(message, pipe) &&
      message.header.kind != Header::Kind::kRemoval) {
    page.has_written = 1;
    ::syscall(SYS_pwrite64, file, &page.has_written, sizeof page.has_written,
              offsetof(Page, has_written));
  }
}

void send_with_page(Message& message) {
  const int file = open_unheard(AT_FDCWD, std::getenv(kPageVariable), O_RDWR);
  if (file < 0) return;
  send_with_page(message, file, std::getenv(kPipeVariable));
  ::close(file);
}

void tell_agent(Header::Kind kind, int file) {
  if (Message message{.header = {.kind = kind}}; read_path(file, message)) send_with_page(message);
}

void add_to_list(Message& message) {
  const int list = open_unheard(AT_FDCWD, std::getenv(kListVariable), O_WRONLY | O_APPEND);
  if (list < 0) return;
  message.path[message.header.path_bytes] = '\0';
  ::syscall(SYS_write, list, message.path.data(), message.header.path_bytes + 1);
  ::close(list);
}

void add_removal_to_list(int file) {
  Message message;
  if (!read_path(file, message) || message.header.path_bytes + 1 == message.path.size()) return;
  std::memmove(&message.path[1], message.path.data(), message.header.path_bytes++);
  message.path[0] = '-';
  add_to_list(message);
}

bool is_heard() {
  return std::getenv(kPipeVariable) != nullptr || std::getenv(kListVariable) != nullptr;
}

void tell_by_name(int folder, const char* path, void (*tell)(int file)) {
  const int error = errno;
  if (const int file = open_unheard(folder, path, O_PATH | O_NOFOLLOW); file >= 0) {
    tell(file);
    ::close(file);
  }
  errno = error;
}

bool has_listener() {
  return ::syscall(SYS_faccessat, AT_FDCWD, std::getenv(kPipeVariable), F_OK) == 0;
}

}  // namespace

void tell_of_open_file(int file, bool only_appends) {
  if (!is_heard()) return;
  const int error = errno;
  if (Message message; read_path(file, message)) {
    if (only_appends) message.header.kind = Header::Kind::kAppend;
    add_to_list(message);
    send_with_page(message);
  }
  errno = error;
}

void tell_of_name(int folder, const char* path) {
  if (is_heard()) tell_by_name(folder, path, [](int file) { tell_of_open_file(file); });
}

void tell_of_folder(int folder, const char* path) {
  if (std::getenv(kListVariable) == nullptr) return;
  tell_by_name(folder, path, [](int file) {
    Message message;
    if (!read_path(file, message) || message.header.path_bytes + 1 == message.path.size()) return;
    message.path[message.header.path_bytes++] = '/';
    add_to_list(message);
  });
}

void tell_of_copy(int file) { tell_agent(Header::Kind::kCopy, file); }

void tell_of_removal(int folder, const char* path) {
  if (std::getenv(kListVariable) != nullptr) tell_by_name(folder, path, add_removal_to_list);
  if (std::getenv(kPipeVariable) == nullptr) return;
  tell_by_name(folder, path, [](int file) { tell_agent(Header::Kind::kRemoval, file); });
}

void tell_of_tool() {
  const int error = errno;
  if (const int file = open_unheard(AT_FDCWD, first_page, O_RDWR); file >= 0) {
    timespec now{};
    ::clock_gettime(CLOCK_REALTIME, &now);
    Message message{.header = {.kind = Header::Kind::kTool,
                               .tool_start = now.tv_sec * std::nano::den + now.tv_nsec}};
    send_with_page(message, file, first_pipe);
    ::close(file);
  }
  errno = error;
}

void tell_for_worker(const char* pipe, int page, const char* path) {
  const bool is_there = ::access(path, F_OK) == 0;
  Message message{.header = {.path_bytes = std::strlen(path),
                             .kind = is_there ? Header::Kind::kWrite : Header::Kind::kRemoval}};
  if (message.header.path_bytes >= message.path.size()) return;
  std::memcpy(message.path.data(), path, message.header.path_bytes);
  send_with_page(message, page, pipe);
}

void map_own_page() {
  const int file = open_unheard(AT_FDCWD, std::getenv(kPageVariable), O_RDWR);
  if (file < 0) return;
  void* const page = ::mmap(nullptr, sizeof(Page), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  ::close(file);
  if (page != MAP_FAILED) own_page = static_cast<Page*>(page);
}

void await_seal() {
  if (own_page == nullptr || std::atomic_ref(own_page->has_written).load() == 0) return;
  std::atomic_ref(own_page->has_written).store(0);
  const std::uint32_t asked = ++own_page->seals_asked;
  awaits_delivery = false;
  if (!send({.header = {*own_page}})) return;
  for (useconds_t gap = kFirstLookGap;
       std::atomic_ref(own_page->seals_made).load() != asked && has_listener();
       gap = std::min(gap * 5 / 4, kLongestLookGap)) {
    ::usleep(gap);
  }
}

// A request that is still open stands, since a new one would have to wait for one more round.
bool await_delivery() {
  constexpr int kMostLooks = 6000;  // a minute, which is half of the usual --hung-after
  if (own_page == nullptr) return true;
  await_seal();
  const auto is_answered = [] {
    return std::atomic_ref(own_page->seals_made).load() == own_page->seals_asked;
  };
  if (!std::exchange(awaits_delivery, true)) {
    ++own_page->seals_asked;
    send({.header = {.page = *own_page, .kind = Header::Kind::kDelivery}});
  }
  for (int look = 0; !is_answered() && has_listener(); ++look) {
    if (look == kMostLooks) return false;
    ::usleep(kLongestLookGap);
  }
  awaits_delivery = false;
  return true;
}

}  // namespace polder::write_notice
