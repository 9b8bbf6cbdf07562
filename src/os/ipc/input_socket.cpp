#include "os/ipc/input_socket.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <link.h>
#include <sys/auxv.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>
#include <utility>

#include "os/ipc/write_notice.hpp"

namespace polder::input_socket {
namespace {

// `env -i` has emptied its own environment by the time it starts a program.
const char* const first_agent = std::getenv(kSocketVariable);
const char* const first_worker = std::getenv(kWorkerVariable);

bool make_absolute(int folder, const char* path, Path& absolute) {
  if (path[0] == '/') {
    absolute[0] = '\0';
  } else if (folder == AT_FDCWD) {
    if (::getcwd(absolute.data(), absolute.size()) == nullptr) return false;
  } else {
    std::array<char, 32> link{};
    std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", folder);
    if (::readlink(link.data(), absolute.data(), absolute.size() - 1) < 0) return false;
  }
  const std::size_t used = std::strlen(absolute.data());
  const auto room = static_cast<int>(absolute.size() - used);
  return std::snprintf(&absolute[used], room, "%s%s", used > 0 ? "/" : "", path) < room;
}

// Returns the answer's length, or -1.
ssize_t converse(int line, const char* agent, std::span<iovec> request, int descriptor,
                 Path& answer) {
  sockaddr_un address{AF_UNIX};
  auto* generic = reinterpret_cast<sockaddr*>(&address);
  const timeval patience{.tv_sec = 1};
  if (::bind(line, generic, sizeof address.sun_family) < 0 ||
      ::connect(line, generic, address_of(agent, address)) < 0 ||
      ::setsockopt(line, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience) < 0) {
    return -1;
  }
  msghdr message{.msg_iov = request.data(), .msg_iovlen = request.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof descriptor)> control{};
  if (descriptor >= 0) {
    const cmsghdr head{CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(control.data(), &head, sizeof head);
    std::memcpy(&control[CMSG_LEN(0)], &descriptor, sizeof descriptor);
    message.msg_control = control.data();
    message.msg_controllen = control.size();
  }
  if (TEMP_FAILURE_RETRY(::sendmsg(line, &message, 0)) < 0) return -1;
  while (true) {
    const ssize_t length = ::recv(line, answer.data(), answer.size() - 1, 0);
    // An empty datagram asks only whether the agent is still there.
    if (length >= 0 || TEMP_FAILURE_RETRY(::send(line, "", 0, 0)) < 0) return length;
  }
}

int needs_library(dl_phdr_info* object, std::size_t /*size*/, void* file_name) {
  // NOLINTBEGIN(*-to-ptr)
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const auto* first = reinterpret_cast<const ElfW(Dyn)*>(object->dlpi_addr + segment.p_vaddr);
    ElfW(Addr) names = 0;
    for (const auto* entry = first; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_STRTAB) names = entry->d_un.d_ptr;
    }
    if (names < object->dlpi_addr) names += object->dlpi_addr;  // not every loader has added it
    for (const auto* entry = first; entry->d_tag != DT_NULL; ++entry) {
      const auto* name = reinterpret_cast<const char*>(names + entry->d_un.d_val);
      if (entry->d_tag == DT_NEEDED && std::strcmp(name, static_cast<char*>(file_name)) == 0)
        return 1;
    }
  }
  // NOLINTEND(*-to-ptr)
  return 0;
}

}  // namespace

socklen_t address_of(const char* name, sockaddr_un& address) {
  const std::size_t length = ::strnlen(name, sizeof address.sun_path - 1);
  address = {AF_UNIX};
  std::memcpy(&address.sun_path[1], name, length);
  return sizeof address.sun_family + 1 + length;
}

const char* ask(Act act, int folder, const char* path, Path& other, std::span<const Part> parts) {
  return ask(act, folder, path, {}, other, parts);
}

const char* ask(Act act, int folder, const char* path, const Call& call, Path& other,
                std::span<const Part> parts) {
  const char* agent = std::getenv(kSocketVariable);
  const char* worker = std::getenv(kWorkerVariable);
  if (agent == nullptr &&
      (act == Act::kRunUnheard || std::holds_alternative<message::IsTrapped>(call.message))) {
    agent = first_agent;
    worker = first_worker;
  }
  if (agent == nullptr || path == nullptr || path[0] == '\0') return path;
  Request request{
      .act = act, .place = is_observing ? Place::kInObserve : place.load(), .moves = moves};
  if (!make_absolute(folder, path, request.path)) return path;
  if (call.renamed != nullptr &&
      !make_absolute(call.folder_of_renamed, call.renamed, request.renamed))
    return path;
  request.flags = call.flags;
  request.details = call.details;
  request.message = call.message;
  request.is_guarded = has_write_guard;
  if (worker != nullptr)
    request.worker = static_cast<std::uint32_t>(std::strtoul(worker, nullptr, 10));
  request.is_redirected = !is_of_the_system(request.path.data());
  if (declares(act)) {
    request.is_redirected &= ::dlsym(RTLD_DEFAULT, kRedirectsSymbol) != nullptr;
  } else if (!request.is_redirected) {
    return path;
  }

  const int line = ::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (line < 0) return nullptr;
  std::array message{iovec{&request, sizeof request},
                     iovec{const_cast<Part*>(parts.data()), parts.size_bytes()}};
  const ssize_t length = converse(line, agent, message, call.descriptor, other);
  ::close(line);
  if (length < 0) return nullptr;
  other[length] = '\0';
  return length > 0 ? other.data() : path;
}

// Apart, so that callers need no room on the stack for paths unless they get here.
[[gnu::noinline]] Reply tell(const Message& message, int folder, const char* path, int descriptor) {
  const int error = errno;
  Path answer;
  Reply reply;
  const Call call{.descriptor = descriptor, .message = message};
  if (ask(Act::kTell, folder, path, call, answer) == answer.data())
    std::memcpy(static_cast<void*>(&reply), answer.data(), sizeof reply);
  errno = error;
  return reply;
}

// Every superstep calls this, so it looks no further than the loader's count of loads.
void report_loaded_code() {
  static std::atomic<unsigned long long> reported = 0;
  const auto report = [](dl_phdr_info* object, std::size_t, void*) {
    const bool is_executable = object->dlpi_name[0] == '\0';
    if (is_executable && reported.load(std::memory_order_relaxed) == object->dlpi_adds) return 1;
    reported = object->dlpi_adds;
    Path executable{};
    if (is_executable && ::readlink("/proc/self/exe", executable.data(), PATH_MAX - 1) < 0)
      return 0;
    const char* path = is_executable ? executable.data() : object->dlpi_name;
    Path unused;
    const char* const slash = std::strrchr(path, '/');
    if (slash == nullptr || is_of_the_system(path)) return 0;
    const bool is_needed = ::dl_iterate_phdr(needs_library, const_cast<char*>(slash + 1)) != 0;
    ask(Act::kLoad, AT_FDCWD, path, {.details = {.is_plug_in = !is_needed}}, unused);
    return 0;
  };
  ::dl_iterate_phdr(report, nullptr);
}

void report_observing(bool now) {
  if (write_notice::own_page != nullptr &&
      std::exchange(write_notice::own_page->has_observed, 1) == 0)
    tell(message::Observes{});
  static void* const set = ::dlsym(RTLD_DEFAULT, "polder_observes");
  if (set != nullptr) reinterpret_cast<void (*)(bool)>(set)(now);
}

void report_place(Place now) {
  if (write_notice::own_page != nullptr && now != Place::kOutsideLoops)
    write_notice::own_page->has_looped = 1;
  static void* const set = ::dlsym(RTLD_DEFAULT, "polder_is_at");
  if (set != nullptr) reinterpret_cast<void (*)(Place)>(set)(now);
}

void keep_own_order_of_changes() { ::unsetenv(kWorkerVariable); }

void report_start() {
  report_loaded_code();
  Path unused;
  Path executable{};
  if (::readlink("/proc/self/exe", executable.data(), PATH_MAX - 1) > 0 &&
      !is_of_the_system(executable.data())) {
    const auto* given = reinterpret_cast<const char*>(::getauxval(AT_EXECFN));  // NOLINT(*-to-ptr)
    Path real{};
    const bool leads_there = ::realpath(given, real.data()) != nullptr &&
                             std::strcmp(real.data(), executable.data()) == 0;
    ask(Act::kRun, AT_FDCWD, leads_there ? given : executable.data(), unused);
  }
  ask(Act::kStart, AT_FDCWD, "/", unused);
}

}  // namespace polder::input_socket
