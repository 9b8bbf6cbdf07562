#include "control/session.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/ports.hpp"
#include "model/errors.hpp"
#include "os/net/address.hpp"
#include "protocol/messages/keys.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxJoinHosts = 9;  // each of them polls all the others
constexpr unsigned kStartsOfAnUnfitKeeper = 3;
constexpr Duration kCallLimit = 2s;
constexpr Duration kSearchInterval = 1s;

// See journal/scale.md. Keepers with two cores have served 200 machines without any.
Duration slack_for(std::size_t machines) {
  constexpr std::size_t kServedAtOnce = 256;
  return 30ms * (std::clamp(machines, kServedAtOnce, 5 * kServedAtOnce) - kServedAtOnce);
}

unsigned overload_for(const ControlOptions& options) {
  return options.loopback_only ? overload_by_agents(options.machines) : 1;
}

Duration rush_for(const ControlOptions& options) {
  return rush_time(options.machines) * overload_for(options) + slack_for(options.machines) / 8;
}

ControlOptions completed(ControlOptions options) {
  if (options.join.empty() || options.join.size() > kMaxJoinHosts) {
    throw UsageError(fmt::format("--join takes 1 to {} hosts, not {}. Three is usual.",
                                 kMaxJoinHosts, options.join.size()));
  }
  for (auto& address : options.join) address = complete_address(address);
  for (auto& address : options.hints) address = complete_address(address);
  for (const auto& address : options.join) {
    if (std::ranges::count(options.join, address) > 1) {
      throw UsageError(fmt::format("--join names {} twice. Name each host once.", address));
    }
  }
  const auto is_local = [](const std::string& address) { return is_loopback(host_of(address)); };
  if (std::ranges::any_of(options.join, is_local) && !std::ranges::all_of(options.join, is_local)) {
    throw UsageError(fmt::format(
        "--join names {}, which is another machine on each host. Give that host's own name.",
        *std::ranges::find_if(options.join, is_local)));
  }
  options.self.address = complete_address(options.self.address);
  options.directory = std::filesystem::absolute(options.directory / "control");
  return options;
}

std::string listen_address(const ControlOptions& options) {
  HostPort listen = parse_address(options.self.address).value();
  if (!options.loopback_only) {
    listen.host = listen.host.find(':') == std::string::npos ? "0.0.0.0" : "::";
  } else if (listen.host == "localhost") {
    listen.host = "127.0.0.1";
  }
  return format_address(listen);
}

// Only the greeter's port is held. The others are tried now, so that the user hears of a clash at
// the start and not when this machine is first needed as a keeper.
asio::ip::tcp::acceptor claim_ports(asio::io_context& loop, const std::string& address) {
  auto greeter = listen_on(loop, address, Service::kGreeter);
  listen_on(loop, address, Service::kEtcdClients);
  listen_on(loop, address, Service::kEtcdPeers);
  return greeter;
}

}  // namespace

Session::Session(asio::io_context& loop, ControlOptions options, ControlHandlers handlers)
    : options_(completed(std::move(options))),
      handlers_(std::move(handlers)),
      own_{.machine = options_.self.id,
           .address = options_.self.address,
           .has_job_save = options_.has_job_save},
      port_(claim_ports(loop, listen_address(options_))),
      identity_(write_identity(JobKey::load(options_.key_file).issue({host_of(own_.address)}),
                               options_.directory / "tls")),
      http_(loop, identity_, slack_for(options_.machines)),
      greeter_(http_, std::move(port_), identity_, own_,
               [this](const Greeting& greeting) { take_greeting(greeting); }),
      keeper_(http_, {find_etcd(), own_.machine, own_.address, listen_address(options_),
                      options_.directory / "etcd", identity_, rush_for(options_),
                      overload_for(options_), [this] { tell_of_ended_member(); }}),
      address_book_(options_.directory / "keepers"),
      next_calls_(loop) {
  finder_.emplace(http_, greeter_, keeper_, own_, options_.join,
                  StoreFinder::Handlers{[this](const auto& location) { try_store(location); },
                                        handlers_.waiting, handlers_.failed});
  for (const auto& address : address_book_.addresses()) finder_->ask(address);
  for (const auto& address : options_.hints) finder_->ask(address);
}

void Session::transact(const Transaction& transaction, std::function<void(bool)> answered) {
  if (!joined()) return;
  client_->transact(transaction, [this, answered = std::move(answered)](bool applied) {
    // Whoever expected wrongly may have missed news, as on links that a cut has stalled.
    if (!applied) watch_->catch_up();
    answered(applied);
  });
}

void Session::list(const std::string& prefix, std::function<void(std::vector<StoreEntry>)> listed) {
  if (!joined()) return;
  const auto replied = [this, listed = std::move(listed)](const std::optional<Json>& reply) {
    if (!reply) return;
    std::vector<StoreEntry> entries;
    for (auto& [entry, revision] : client_->gateway().listed(*reply)) {
      if (entry.key != kKeeperListKey && !entry.key.starts_with(kSlotPrefix)) {
        entries.push_back(std::move(entry));
      }
    }
    listed(std::move(entries));
  };
  client_->read(client_->gateway().list(prefix), replied);
}

void Session::choose_keepers(std::vector<Member> keepers) {
  if (keepers.empty()) return;
  wanted_ = std::move(keepers);
  if (healer_) healer_->choose(wanted_);
}

bool Session::is_healed() const {
  return guard_ && guard_->are_all_sound() &&
         std::ranges::is_permutation(own_.location->keeper_list.voters, wanted_, {}, {},
                                     &Member::address);
}

bool Session::is_down() const { return guard_ && (guard_->lacks_quorum() || watch_->is_lost()); }

void Session::close_to_newcomers() {
  if (joined()) own_.phase = Phase::kClosed;
}

void Session::try_store(const std::optional<Location>& location) {
  if (location && client_ && client_->location().store == location->store) {
    return adopt(location->keeper_list);
  }
  watch_.reset();
  client_.reset();
  if (!location) return;
  client_.emplace(http_, own_.machine, *location, rush_for(options_));
  // Machine ids are random, so this spreads the crowd evenly.
  const Duration turn = kTurnOfOneCaller * (index(own_.machine) % (finder_->crowd() + 1));
  watch_.emplace(*client_, turn,
                 StoreWatch::Handlers{[this] { join(); },
                                      [this](StoreEntry entry) { take_change(std::move(entry)); },
                                      [this] { search_again(); }});
}

void Session::join() {
  finder_.reset();
  own_.phase = Phase::kRunning;
  obey_keeper_list();
  healer_.emplace(http_, greeter_, keeper_, own_.address, own_.location->store);
  healer_->choose(wanted_);
  guard_.emplace(http_, keeper_, own_.address, own_.location->keeper_list);
  call_on_join_hosts();
  handlers_.joined(own_.proposal && std::ranges::count(own_.proposal->founders, own_.address) > 0);
}

void Session::take_change(StoreEntry entry) {
  if (entry.key == kKeeperListKey) return adopt(read_keeper_list(entry));
  handlers_.changed(std::move(entry));
}

void Session::take_greeting(const Greeting& greeting) {
  if (finder_ && !greeting.location && handlers_.called)
    handlers_.called({greeting.machine, greeting.has_job_save});
  if (!greeting.location) return;
  if (finder_) return finder_->ask(greeting.address);
  if (greeting.location->store == own_.location->store) adopt(greeting.location->keeper_list);
}

void Session::adopt(const KeeperList& keeper_list) {
  if (!client_->adopt(keeper_list) || !joined()) return;
  obey_keeper_list();
  watch_->follow_keeper_list();
}

void Session::obey_keeper_list() {
  own_.location = client_->location();
  keeper_.follow(own_.location->store, own_.location->keeper_list);
  if (std::ranges::count(own_.location->keeper_list.voters, own_.address) > 0) failed_starts_ = 0;
  address_book_.remember(own_.location->keeper_list.voters);
}

// A member that was taken off the list ends by itself too, but with no fault.
void Session::tell_of_ended_member() {
  if (!joined()) return;
  const auto& invitation = own_.location->keeper_list.invitation;
  if (!invitation || invitation->machine != own_.machine) return;
  if (std::ranges::count(wanted_, own_.address, &Member::address) == 0) return;
  const std::string reason =
      fmt::format("{} cannot keep the control store: {}", options_.self.name, keeper_.complaint());
  if (handlers_.waiting) handlers_.waiting(reason);
  if (++failed_starts_ < kStartsOfAnUnfitKeeper) return;
  const std::string key = keys::unfit(own_.machine);
  transact({.expect = {{key, 0}}, .put = {{key, reason}}}, [](bool) {});
}

void Session::call_on(const std::string& address) {
  if (address == own_.address || calls_.contains(address)) return;
  calls_[address] =
      greeter_.greet(address, kCallLimit + http_.slack(), [this, address](Greeter::Answer answer) {
        calls_.erase(address);
        if (answer.greeting) take_greeting(*answer.greeting);
      });
}

// Join hosts that come back with empty disks know nobody but each other, and would found a second
// store if this one did not make itself known.
void Session::call_on_join_hosts() {
  next_calls_.start(kCallInterval, [this] { call_on_join_hosts(); });
  if (!keeper_.running() || own_.phase != Phase::kRunning) return;
  for (const auto& address : options_.join) call_on(address);
}

// The keepers may all have changed while this machine was frozen or cut off.
void Session::search_again() {
  if (http_.slack() > Duration::zero() && !watch_->is_lost()) return;  // they may only be busy
  if (now() < last_search_ + kSearchInterval + http_.slack()) return;
  last_search_ = now();
  for (const auto& address : options_.join) call_on(address);
  for (const auto& address : address_book_.addresses()) call_on(address);
  for (const auto& address : options_.hints) call_on(address);
  for (const Member& keeper : wanted_) call_on(keeper.address);
}

}  // namespace polder::control
