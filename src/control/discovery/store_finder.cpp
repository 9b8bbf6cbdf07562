#include "control/discovery/store_finder.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <asio/ip/tcp.hpp>
#include <random>

#include "control/ports.hpp"
#include "os/net/address.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxFounders = 3;
constexpr std::size_t kMaxContacts = 64;
constexpr Duration kReportInterval = 3s;

constexpr Duration kGreetingLimit = 8s;
// A greeter hangs up on a caller who rests for twice as long.
constexpr Duration kLongestPause = 5s;

// Whoever has not answered by then is taken to know of no live run.
constexpr Duration kListenAtMost = 2s;

// Longer than kCallInterval, so that a live run can reach a join host that knows nothing of it.
constexpr Duration kListenFirst = kCallInterval + 100ms;

constexpr int kLimitsIfIntact = 6;

// How long a majority waits for the other join hosts. Two founders cannot survive a crash.
constexpr Duration kStragglerLimit = 500ms;

// For how long too few join hosts must answer before the elders are asked.
constexpr Duration kJoinHostsLimit = 1s;

// An earlier job with its own key may still be leaving those ports.
constexpr Duration kStrangerLimit = 2s;

// Time enough to found another store. One that is still heard of after that may well be live: an
// agent can end alone, and a founding can succeed without one of its founders.
constexpr Duration kDoubtLimit = 10s;

std::size_t majority_of(const std::vector<std::string>& hosts) { return hosts.size() / 2 + 1; }

// The one that is likely to become this envoy's keeper too.
std::string first_to_ask(const ControlOptions& options) {
  std::vector<std::string> join = options.join;
  std::ranges::sort(join);
  const std::size_t place =
      std::ranges::find(options.block, options.self.address) - options.block.begin();
  return join[place % join.size()];
}

StoreId random_store_id() {
  std::random_device random;
  return StoreId{std::uniform_int_distribution<std::uint64_t>()(random)};
}

}  // namespace

bool leads_to(asio::io_context& loop, const std::string& address, const std::string& own) {
  const HostPort named = parse_address(address).value();
  if (named.port != parse_address(own).value().port) return false;
  std::error_code unknown;
  const std::vector<std::string> ips = local_ips();
  const auto found = asio::ip::tcp::resolver(loop).resolve(named.host, "0", unknown);
  return address == own || std::any_of(found.begin(), found.end(), [&](const auto& entry) {
           return std::ranges::count(ips, entry.endpoint().address().to_string()) > 0;
         });
}

StoreFinder::StoreFinder(HttpClient& http, Greeter& greeter, Keeper& keeper, Greeting& own,
                         const ControlOptions& options, bool may_found, Handlers handlers)
    : http_(http),
      loop_(http.loop()),
      greeter_(greeter),
      keeper_(keeper),
      own_(own),
      join_(options.join),
      elders_(options.elders),
      has_archive_(options.has_archive),
      listen_first_(options.is_first_run ? Duration() : kListenFirst),
      handlers_(std::move(handlers)),
      ended_(options.ended_stores),
      next_report_(loop_),
      next_choice_(loop_) {
  if (may_found || options.block.empty()) ask_council();
  ask(first_to_ask(options));
  next_report_.start(kReportInterval, [this] { report_waiting(); });
  choose_council_soon();
}

void StoreFinder::ask(const std::string& address) {
  if (contacts_.size() >= kMaxContacts) return;
  const auto [place, fresh] = contacts_.try_emplace(address, loop_);
  if (fresh) greet(place->first, place->second);
}

void StoreFinder::greet(const std::string& address, Contact& contact) {
  contact.request = greeter_.greet(address, kGreetingLimit, [&, this](Greeter::Answer answer) {
    if (failed_) return;
    contact.answer = std::move(answer);
    contact.next.start(pause(address), [&, this] { greet(address, contact); });
    reconsider();
  });
}

// The few join hosts negotiate quickly. The envoys ask less often the longer they wait,
// and the slower the answers are.
Duration StoreFinder::pause(const std::string& address) const {
  const Duration pause = std::clamp<Duration>((now() - started_) / 32, 15ms, 125ms);
  if (std::ranges::count(greetings_of(council()), own_.machine, &Greeting::machine) > 0)
    return pause;
  // So it is among the callers that join hosts which have just started will wait for.
  const Duration lag = std::min(http_.lag(url_of(address, Service::kGreeter)), kLongestPause);
  return (live_run() ? 8 * pause : std::min(8 * pause, kCallInterval)) + lag;
}

void StoreFinder::reconsider() {
  for (const Greeting* greeting : greetings()) {
    if (greeting->phase == Phase::kClosed && greeting->location) {
      doubted_[greeting->location->store] = now();
    }
  }
  if (own_.proposal && !may_sign_for(own_.proposal->store)) abandon_proposal();
  if (const auto live = live_run()) return follow(*live);
  choose_council();
  if (!has_asked_council_) return handlers_.try_store(std::nullopt);
  negotiate();
  check_key();
}

// Even if its store has lost the quorum: then its agents halt soon, and stop answering.
void StoreFinder::follow(const Location& live) {
  own_.phase = Phase::kSeeking;
  majority_since_.reset();
  if (own_.proposal && own_.proposal->store != live.store) abandon_proposal();
  if (!own_.proposal) sign_if_named(live.store);
  if (own_.proposal) found();
  handlers_.try_store(live);
}

// Also if all that it has asked are silent.
void StoreFinder::choose_council_soon() {
  next_choice_.start(has_asked_council_ ? kJoinHostsLimit : kListenAtMost, [this] {
    if (!live_run()) choose_council();
    choose_council_soon();
  });
}

void StoreFinder::choose_council() {
  const bool is_short = greetings_of(join_).size() < majority_of(join_);
  short_since_ = is_short ? std::optional(short_since_.value_or(now())) : std::nullopt;
  // An envoy has no need of the others while its own join host answers.
  if (!greetings_of(join_).empty() && !has_asked_council_ && now() < started_ + kListenAtMost)
    return;
  if (!has_asked_council_) short_since_ = now();
  turns_to_elders_ = is_short && !elders_.empty() && now() >= *short_since_ + kJoinHostsLimit;
  ask_council();
}

void StoreFinder::ask_council() {
  has_asked_council_ = true;
  for (const std::string& address : join_) ask(address);
  for (const std::string& address : council()) ask(address);
}

const std::vector<std::string>& StoreFinder::council() const {
  if (own_.proposal) return own_.proposal->elders.empty() ? join_ : own_.proposal->elders;
  return turns_to_elders_ ? elders_ : join_;
}

std::size_t StoreFinder::quorum() const {
  return has_archive_ && &council() != &join_ ? (council().size() + 1) / 2 : majority_of(council());
}

void StoreFinder::negotiate() {
  if (own_.proposal &&
      now() > signed_at_ + founding_limit_ * (is_founding_intact() ? kLimitsIfIntact : 1)) {
    if (!keeper_.complaint().empty()) {
      return fail("cannot start the control store: " + keeper_.complaint());
    }
    founding_limit_ *= 2;  // the machines may just be slow
    abandon_proposal();
  }
  if (!founded_) handlers_.try_store(std::nullopt);

  const auto tried = [](const auto& contact) { return contact.second.answer.has_value(); };
  if (now() < started_ + (std::ranges::all_of(contacts_, tried) ? listen_first_ : kListenAtMost))
    return;
  own_.phase = Phase::kWilling;
  if (!own_.proposal) sign_if_named(std::nullopt);
  if (!own_.proposal) propose_if_first();
  if (!own_.proposal) return;

  const std::size_t signatures =
      std::ranges::count_if(greetings_of(council()), [&](const Greeting* host) {
        return host->proposal && host->proposal->store == own_.proposal->store;
      });
  if (signatures < quorum()) return;
  found();
  handlers_.try_store(Location{own_.proposal->store, {.voters = own_.proposal->founders}});
}

// Then its members are probably only slow, and would be no faster in a new one.
bool StoreFinder::is_founding_intact() const {
  const auto hosts = greetings_of(council());
  return keeper_.complaint().empty() &&
         std::ranges::all_of(own_.proposal->founders, [&](const std::string& founder) {
           const auto host = std::ranges::find(hosts, founder, &Greeting::address);
           return host != hosts.end() && (*host)->proposal &&
                  (*host)->proposal->store == own_.proposal->store;
         });
}

void StoreFinder::sign_if_named(std::optional<StoreId> only) {
  for (const Greeting* host : greetings()) {
    const auto& proposal = host->proposal;
    if (proposal && proposal->store == only.value_or(proposal->store) &&
        may_sign_for(proposal->store) &&
        std::ranges::count(proposal->signatories, own_.machine) > 0) {
      return sign(*proposal);
    }
  }
}

void StoreFinder::propose_if_first() {
  auto willing = greetings_of(council());
  std::erase_if(willing, [](const Greeting* host) {
    return host->phase != Phase::kWilling || host->proposal;
  });
  own_.can_propose_as_elder =
      turns_to_elders_ && willing.size() >= quorum() && std::ranges::count(willing, &own_) > 0;
  if (willing.size() < quorum()) return majority_since_.reset();
  if (!majority_since_) majority_since_ = now();
  const auto first = turns_to_elders_
                         ? std::ranges::find_if(willing, &Greeting::can_propose_as_elder)
                         : willing.begin();
  if (first == willing.end() || (*first)->machine != own_.machine) return;
  if (willing.size() < council().size() && now() < *majority_since_ + kStragglerLimit) return;

  Proposal proposal{.store = random_store_id()};
  if (turns_to_elders_) proposal.elders = elders_;
  for (const Greeting* host : willing) {
    proposal.signatories.push_back(host->machine);
    if (proposal.founders.size() < kMaxFounders) proposal.founders.push_back(host->address);
  }
  sign(std::move(proposal));
}

void StoreFinder::sign(Proposal proposal) {
  own_.proposal = std::move(proposal);
  signed_at_ = now();
  ask_council();
}

void StoreFinder::found() {
  if (!std::exchange(founded_, true)) keeper_.found(*own_.proposal);
}

// If the store did come to life, it sees this as one member's crash.
void StoreFinder::abandon_proposal() {
  doubted_[own_.proposal->store] = now();
  own_.proposal.reset();
  founded_ = false;
  keeper_.stop();
}

void StoreFinder::check_key() {
  std::vector<std::string> strangers;
  for (const auto& address : join_) {
    const auto& answer = contacts_.at(address).answer;
    if (answer && answer->stranger) strangers.push_back(address);
  }
  if (join_.size() - strangers.size() >= majority_of(join_)) return strangers_since_.reset();
  if (!strangers_since_) strangers_since_ = now();
  if (now() < *strangers_since_ + kStrangerLimit) return;
  fail(fmt::format(
      "what listens at {} has another job key, or is no agent. Give every machine the same "
      "--key file, and check --join.",
      fmt::join(strangers, ", ")));
}

void StoreFinder::report_waiting() {
  next_report_.start(kReportInterval, [this] { report_waiting(); });
  if (const auto live = live_run()) {
    return handlers_.waiting(fmt::format("a run is live, but its keepers ({}) do not answer",
                                         fmt::join(live->keeper_list.voters, ", ")));
  }
  ask_council();
  std::vector<std::string> absent;
  for (const auto& address : join_) {
    const auto answer = contacts_.at(address).answer.value_or(Greeter::Answer{});
    if (!answer.greeting) {
      absent.push_back(address + (answer.stranger ? " has another job key" : " does not answer"));
    } else if (answer.greeting->location) {
      absent.push_back(address + " is still ending a run");
    }
  }
  handlers_.waiting(join_.size() - absent.size() >= majority_of(join_)
                        ? "the --join hosts are starting the control store"
                        : fmt::format("{} of the {} --join hosts must be up, but {}",
                                      majority_of(join_), join_.size(),
                                      fmt::join(absent, ", and ")));
}

void StoreFinder::fail(std::string message) {
  if (std::exchange(failed_, true)) return;
  next_report_.cancel();
  own_.phase = Phase::kSeeking;
  if (own_.proposal) abandon_proposal();
  handlers_.try_store(std::nullopt);
  handlers_.failed(std::move(message));
}

std::vector<const Greeting*> StoreFinder::greetings() const {
  std::vector<const Greeting*> greetings;
  for (const auto& [address, contact] : contacts_) {
    const auto& answer = contact.answer;
    if (answer && answer->greeting) greetings.push_back(&*answer->greeting);
  }
  return greetings;
}

// An agent learns that it is a join host by hearing itself answer, whatever name the list uses.
std::vector<const Greeting*> StoreFinder::greetings_of(
    const std::vector<std::string>& addresses) const {
  std::vector<const Greeting*> hosts;
  for (const auto& address : addresses) {
    if (!contacts_.contains(address)) continue;
    const auto& answer = contacts_.at(address).answer;
    if (!answer || !answer->greeting) continue;
    const MachineId machine = answer->greeting->machine;
    if (std::ranges::count(hosts, machine, &Greeting::machine) > 0) continue;
    hosts.push_back(machine == own_.machine ? &own_ : &*answer->greeting);
  }
  return hosts;
}

bool StoreFinder::may_sign_for(StoreId store) const {
  return !ended_.contains(store) && !doubted_.contains(store);
}

bool StoreFinder::may_be_live(StoreId store) const {
  const auto doubt = doubted_.find(store);
  return !ended_.contains(store) &&
         (doubt == doubted_.end() || now() > doubt->second + kDoubtLimit);
}

std::optional<Location> StoreFinder::live_run() const {
  std::optional<Location> newest;
  for (const Greeting* greeting : greetings()) {
    const auto& location = greeting->location;
    if (!location || !may_be_live(location->store)) continue;
    if (!newest || location->keeper_list.version > newest->keeper_list.version) newest = location;
  }
  return newest;
}

}  // namespace polder::control
