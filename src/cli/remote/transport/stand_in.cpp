#include "cli/remote/transport/stand_in.hpp"

#include <poll.h>
#include <sys/signalfd.h>

#include <csignal>

#include "agent/signals.hpp"
#include "cli/remote/transport/machine_link.hpp"
#include "cli/terminal.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kLongestWait = AwakeClock::kLongestTick / 2;

// A drain is a signal that queues, and that carries this.
int number_of(const fs::path& directory) {
  return static_cast<int>(std::strtol(directory.filename().c_str() + 1, nullptr, 10));
}

// Before any thread is started.
Descriptor catch_drains() {
  sigset_t drain;
  ::sigemptyset(&drain);
  ::sigaddset(&drain, SIGRTMIN);
  ::pthread_sigmask(SIG_BLOCK, &drain, nullptr);
  return Descriptor(
      checked(::signalfd(-1, &drain, SFD_NONBLOCK | SFD_CLOEXEC), "cannot wait for signals"));
}

class StandIn {
 public:
  explicit StandIn(std::vector<fs::path> directories) : directories_(std::move(directories)) {}

  void run();

 private:
  void take_up(std::uint32_t place);
  bool take_drains();
  void advance(std::uint32_t place);
  void advance_due_links();
  void look_for_the_end_of_an_outage();

  const std::vector<fs::path> directories_;
  Descriptor drains_ = catch_drains();
  Tether tether_{Descriptor(STDIN_FILENO)};
  MachineLink::Commons commons_{Writers(directories_.size())};
  std::map<std::uint32_t, MachineLink> links_;  // by place
  bool was_any_heard_ = false;
  Time scout_due_;
};

void StandIn::take_up(std::uint32_t place) try {
  links_.try_emplace(place, directories_.at(place), commons_);
} catch (const std::runtime_error& error) {
  terminal().say(error.what());
  const bool has_agent = read_report(directories_[place]).has_value();
  tether_.send({.kind = Note::Kind::kEnded,
                .exit = has_agent ? StandInExit::kIncomplete : StandInExit::kNotStarted,
                .place = place});
}

bool StandIn::take_drains() {
  bool has_any = false;
  for (signalfd_siginfo signal{}; ::read(drains_.get(), &signal, sizeof signal) > 0;) {
    for (auto& [place, link] : links_) {
      if (number_of(directories_[place]) == signal.ssi_int) link.drain();
    }
    has_any = true;
  }
  return has_any;
}

void StandIn::advance(std::uint32_t place) {
  MachineLink& link = links_.at(place);
  link.advance();
  if (link.take_news_of_report()) tether_.send({.kind = Note::Kind::kReported, .place = place});
  const std::optional<StandInExit> exit = link.exit();
  if (!exit) return;
  const Note end{Note::Kind::kEnded, *exit, link.has_lost_host(), place};
  links_.erase(place);
  tether_.send(end);
}

void StandIn::advance_due_links() {
  std::vector<pollfd> waits;
  std::vector<std::uint32_t> places;
  Time due = commons_.clock.now() + kLongestWait;
  for (const auto& [place, link] : links_) {
    waits.push_back({.fd = link.descriptor(), .events = POLLIN});
    places.push_back(place);
    due = std::min(due, link.due());
  }
  waits.push_back({.fd = drains_.get(), .events = POLLIN});
  waits.push_back({.fd = tether_.descriptor(), .events = POLLIN});
  const auto patience = std::chrono::ceil<std::chrono::milliseconds>(
      std::max<Duration>(due - commons_.clock.now(), 0ms));
  bool is_signalled = ::poll(waits.data(), waits.size(), static_cast<int>(patience.count())) < 0;
  if (waits[places.size()].revents != 0) is_signalled |= take_drains();
  const Time now = commons_.clock.now();
  for (std::size_t at = 0; at < places.size(); ++at) {
    if (is_signalled || waits[at].revents != 0 || links_.at(places[at]).due() <= now)
      advance(places[at]);
  }
}

// If no host answers, the fault may be this machine's. One link at a time tries for all.
void StandIn::look_for_the_end_of_an_outage() {
  const bool is_any_heard =
      std::ranges::any_of(links_, [](const auto& entry) { return entry.second.is_heard(); });
  if (!std::exchange(was_any_heard_, is_any_heard) && is_any_heard) {
    for (auto& [place, link] : links_) link.call_now(true);
  }
  if (is_any_heard || commons_.clock.now() < scout_due_) return;
  MachineLink* scout = nullptr;
  for (auto& [place, link] : links_) {
    const std::optional<Time> since = link.awaited_since();
    if (since && (!scout || since < scout->awaited_since())) scout = &link;
  }
  if (!scout) return;
  scout->call_now(false);
  scout_due_ = commons_.clock.now() + MachineLink::kLongestCallGap;
}

void StandIn::run() {
  while (true) {
    for (const Note& note : tether_.receive()) take_up(note.place);
    if (tether_.is_closed() && links_.empty()) return;
    look_for_the_end_of_an_outage();
    advance_due_links();
  }
}

}  // namespace

int run_stand_in(const std::vector<fs::path>& directories) {
  catch_signals();
  StandIn(directories).run();
  return 0;
}

bool ask_to_drain(pid_t stand_in, const fs::path& directory) {
  return DirectoryLock::is_open_in(stand_in, directory) &&
         ::sigqueue(stand_in, SIGRTMIN, {.sival_int = number_of(directory)}) == 0;
}

}  // namespace polder::remote
