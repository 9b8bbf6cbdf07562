#include "cli/remote/transport/hub.hpp"

#include <sys/wait.h>

#include <set>
#include <span>

#include "agent/signals.hpp"
#include "cli/remote/transport/switchboard.hpp"
#include "cli/remote/transport/wire.hpp"
#include "os/process/process.hpp"

namespace polder::remote {
namespace {

class Hub {
 public:
  void run();

 private:
  void answer(CallNumber number, std::span<const std::string> lines);

  Switchboard board_{{.input = Descriptor(STDIN_FILENO), .output = Descriptor(STDOUT_FILENO)}};
  std::set<CallNumber> answered_;  // lines may still be on their way to a call that has ended
  std::map<CallNumber, Login> logins_;
  std::vector<pid_t> relays_;  // on this host. Each ends by itself, as it would behind a login
};

void Hub::answer(CallNumber number, std::span<const std::string> lines) try {
  if (!answered_.insert(number).second) return;
  const auto command = decode<Words>(Wire::message_in(lines.front()));
  if (command.empty()) {
    std::erase_if(relays_, [](pid_t old) { return ::waitpid(old, nullptr, WNOHANG) != 0; });
    Login relay({own_program(), "relay"});
    board_.connect(number, relay.take_ends());
    relays_.push_back(relay.release());
  } else {
    board_.connect(number, logins_.try_emplace(number, command).first->second.take_ends());
  }
  for (const std::string& line : lines.subspan(1)) board_.tell_call(number, line);
} catch (const std::runtime_error& error) {
  board_.tell_trunk(number, error.what());
  board_.hang_up(number);
}

void Hub::run() {
  while (!board_.has_lost_trunk()) {
    const Switchboard::Events events = board_.pass_on();
    for (const auto& [number, lines] : events.unconnected) answer(number, lines);
    for (const CallNumber number : events.answered) {
      if (logins_.contains(number)) logins_.at(number).spare_the_step();
    }
    for (const CallNumber number : events.ended) logins_.erase(number);
  }
}

}  // namespace

int run_hub() {
  catch_signals();  // Slurm signals every process of a step, and the relays have more to say
  raise_descriptor_limit();
  Hub().run();
  return 0;
}

}  // namespace polder::remote
