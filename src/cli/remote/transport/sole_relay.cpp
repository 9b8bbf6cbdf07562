#include "cli/remote/transport/sole_relay.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "cli/remote/transport/named_socket.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookGap = 10ms;
constexpr Duration kPatience = 1s;  // a relay that is frozen takes the signal before all else

std::atomic<int> held_name = -1;
std::atomic<bool> is_succeeded = false;

// A write that waits starts again after this, and goes nowhere.
void stand_down(int) {
  const int error = errno;
  const int nowhere = ::open("/dev/null", O_RDWR);
  for (const int ours : {STDIN_FILENO, STDOUT_FILENO, held_name.load()}) ::dup2(nowhere, ours);
  is_succeeded = true;
  errno = error;
}

}  // namespace

bool has_stood_down() { return is_succeeded; }

void become_sole_relay(const Order& order) {
  std::signal(SIGHUP, stand_down);
  const std::string name =
      fmt::format("polder-relay-{}-{:x}", order.run, std::hash<std::string>()(order.name));
  if (const std::optional<pid_t> earlier = own_peer_of(connect_to(name))) ::kill(*earlier, SIGHUP);
  const Time deadline = Time::clock::now() + kPatience;
  while ((held_name = listen_at(name).release()) < 0 && Time::clock::now() < deadline)
    std::this_thread::sleep_for(kLookGap);
}

}  // namespace polder::remote
