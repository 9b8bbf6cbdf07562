#include "cli/remote/transport/trunk.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <thread>

#include "agent/signals.hpp"
#include "cli/launch/detach.hpp"
#include "cli/remote/transport/named_socket.hpp"
#include "cli/remote/transport/switchboard.hpp"
#include "os/process/spawn.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;

// Callers race each other to start a trunk, and race one that is ending.
constexpr int kTriesToJoin = 100;
constexpr Duration kTryGap = 10ms;

void start_trunk(const Descriptor& listener, Words command) {
  command.insert(command.begin(), own_program());
  const Descriptor nowhere(::open("/dev/null", O_WRONLY | O_CLOEXEC));
  ::waitpid(detach(command, {listener.get(), nowhere.get(), nowhere.get()}), nullptr, 0);
}

}  // namespace

Descriptor join_trunk(const std::string& name, const Words& holder) {
  for (int tries = 1;; ++tries) {
    const Descriptor listener = listen_at(name);
    Descriptor socket = connect_to(name);
    if (listener) start_trunk(listener, holder);
    if (own_peer_of(socket)) return socket;
    if (tries == kTriesToJoin) return std::move(make_pipe().reading);
    std::this_thread::sleep_for(kTryGap);
  }
}

void leave_first_caller() {
  checked(::daemon(1, 1), "cannot leave the first caller");
  catch_signals();
  raise_descriptor_limit();
}

int run_trunk(const Words& hub) {
  leave_first_caller();
  Login login(hub);
  Switchboard board(login.take_ends());
  std::uint64_t calls = 0;
  for (bool has_caller = true; (has_caller || board.has_calls()) && !board.has_lost_trunk();) {
    if (has_caller) {
      Descriptor socket(::accept4(STDIN_FILENO, nullptr, nullptr, SOCK_CLOEXEC));
      if (own_peer_of(socket)) board.connect(CallNumber{++calls}, ends_of(std::move(socket)));
    }
    const bool had_heard = board.has_heard_trunk();
    has_caller = board.pass_on(STDIN_FILENO).has_caller;
    if (board.has_heard_trunk() && !had_heard) login.spare_the_step();
  }
  return 0;
}

}  // namespace polder::remote
