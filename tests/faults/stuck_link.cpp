// For LD_PRELOAD in agents: swallows what one sends to another on the step lane, while TCP stays
// healthy. The folder $STUCK_LINK has a file `rule`: the two process ids, and on how many
// connections. There each end also notes which connections are its own.
#include <dlfcn.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <set>
#include <string>

namespace {

// The step lane runs on the main thread.
bool swallows(int socket) {
  static std::set<std::string> noted;
  static std::set<std::string> stuck;
  const char* folder = std::getenv("STUCK_LINK");
  sockaddr_in own{};
  sockaddr_in far{};
  socklen_t size = sizeof own;
  if (folder == nullptr || ::getsockname(socket, reinterpret_cast<sockaddr*>(&own), &size) != 0 ||
      own.sin_family != AF_INET ||
      ::getpeername(socket, reinterpret_cast<sockaddr*>(&far), &size) != 0)
    return false;
  const auto path = [&](const sockaddr_in& from, const sockaddr_in& to) {
    return std::string(folder) + '/' + std::to_string(from.sin_port) + '-' +
           std::to_string(to.sin_port);
  };
  const std::string name = path(own, far);
  if (noted.insert(name).second) std::ofstream(name) << ::getpid() << '\n';
  pid_t sender = 0;
  pid_t receiver = 0;
  pid_t peer = -1;
  std::size_t connections = 0;
  std::ifstream(std::string(folder) + "/rule") >> sender >> receiver >> connections;
  if (sender != ::getpid()) return false;
  std::ifstream(path(far, own)) >> peer;
  if (peer == receiver && stuck.size() < connections) stuck.insert(name);
  return stuck.contains(name);
}

}  // namespace

extern "C" ssize_t send(int socket, const void* bytes, std::size_t size, int flags) {
  static const auto real = reinterpret_cast<decltype(&send)>(::dlsym(RTLD_NEXT, "send"));
  return ::gettid() == ::getpid() && swallows(socket) ? static_cast<ssize_t>(size)
                                                      : real(socket, bytes, size, flags);
}
