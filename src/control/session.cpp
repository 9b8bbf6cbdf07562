#include "control/session.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <asio/post.hpp>
#include <random>

#include "control/keepers/data_folder.hpp"
#include "control/ports.hpp"
#include "model/errors.hpp"
#include "os/net/address.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxJoinHosts = 9;  // each of them polls all the others
constexpr unsigned kStartsOfAnUnfitKeeper = 3;
constexpr Duration kCallLimit = 2s;
constexpr Duration kSearchInterval = 1s;
constexpr std::size_t kPodsInASearch = 6;  // whose envoys call in one interval, on average

unsigned overload_for(const ControlOptions& options) {
  return options.loopback_only ? overload_by_agents(options.machines) : 1;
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

Session::Session(asio::io_context& loop, ControlOptions options, Handlers handlers)
    : options_(std::move(options)),
      handlers_(std::move(handlers)),
      own_{.machine = options_.self.id,
           .address = options_.self.address,
           .has_job_save = options_.has_job_save},
      port_(claim_ports(loop, listen_address(options_))),
      identity_(write_identity(JobKey::load(options_.key_file).issue({host_of(own_.address)}),
                               options_.directory / "tls")),
      http_(loop, identity_,
            [this](std::string_view reason) {
              handlers_.waiting(fmt::format("the control store refuses a request: {}", reason));
            }),
      greeter_(http_, std::move(port_), identity_, own_,
               [this](const Greeting& greeting) { take_greeting(greeting); }),
      keeper_(http_,
              {find_etcd(), own_.machine, own_.address, listen_address(options_),
               choose_data_folder(options_.directory), identity_, overload_for(options_),
               [this](StoreId store) { watch_member(store); }, [this] { tell_of_ended_member(); }}),
      address_book_(options_.directory / "keepers"),
      next_calls_(loop) {
  asio::post(loop, [this, &loop] {
    const auto is_own = [&](const auto& address) { return leads_to(loop, address, own_.address); };
    if (std::ranges::any_of(options_.join, is_own)) search(true);
  });
}

void Session::search(bool may_found) {
  if (finder_ && may_found) finder_->ask_council();
  if (finder_ || joined()) return;
  handlers_.searching();
  finder_.emplace(http_, greeter_, keeper_, own_, options_, may_found,
                  StoreFinder::Handlers{[this](const auto& location) { try_store(location); },
                                        handlers_.waiting, handlers_.failed});
  for (const auto& address : address_book_.addresses()) finder_->ask(address);
  for (const auto& address : options_.hints) finder_->ask(address);
}

void Session::watch_member(StoreId store) {
  const auto lost = [this] {
    handlers_.member.lost();
    if (!keeper_.running()) watch_->give_up();
  };
  handlers_.member.lost();
  client_.emplace(http_, own_.address, store, handlers_.replied);
  watch_.emplace(http_, own_.address, store, MemberWatch::Handlers{handlers_.member.heard, lost});
}

void Session::call_member(std::vector<store::Call> calls) {
  if (keeper_.running()) client_.value().call(std::move(calls));
}

void Session::choose_keepers(std::vector<Member> keepers) {
  if (keepers.empty()) return;
  wanted_ = std::move(keepers);
  if (healer_) healer_->choose(wanted_);
}

bool Session::is_needed_as_a_keeper() const {
  if (!joined() || !keeper_.running()) return false;
  const std::vector<std::string>& voters = own_.location->keeper_list.voters;
  const std::size_t staying = std::ranges::count_if(wanted_, [&](const Member& keeper) {
    return keeper.address != own_.address && std::ranges::count(voters, keeper.address) > 0;
  });
  return std::ranges::count(voters, own_.address) > 0 && 2 * staying <= voters.size();
}

bool Session::is_healed() const {
  return guard_ && guard_->are_all_sound() &&
         std::ranges::is_permutation(own_.location->keeper_list.voters, wanted_, {}, {},
                                     &Member::address);
}

void Session::close_to_newcomers() {
  if (joined()) own_.phase = Phase::kClosed;
}

void Session::try_store(const std::optional<Location>& location) {
  const Location next = location.value_or(Location{});
  if (next.store == tried_.store && next.keeper_list.version <= tried_.keeper_list.version) return;
  tried_ = next;
  handlers_.located(next);
}

std::optional<Proposal> Session::join(const Location& location) {
  finder_.reset();
  if (own_.proposal && own_.proposal->store != location.store) {
    own_.proposal.reset();
    keeper_.stop();
  }
  own_.location = tried_.store == location.store ? tried_ : location;
  own_.phase = Phase::kRunning;
  obey_keeper_list();
  healer_.emplace(http_, greeter_, keeper_, own_.address, own_.location->store,
                  [this] { return is_healed() && !own_.location->keeper_list.invitation; });
  healer_->choose(wanted_);
  guard_.emplace(http_, keeper_, own_.address, own_.location->keeper_list);
  call_on_join_hosts();
  const bool is_founder =
      own_.proposal && std::ranges::count(own_.proposal->founders, own_.address) > 0;
  return is_founder ? own_.proposal : std::nullopt;
}

void Session::take_greeting(const Greeting& greeting) {
  search(true);  // it may be an elder, or a join host by a name that it does not know for its own
  if (!joined() && !greeting.location) handlers_.called({greeting.machine, greeting.has_job_save});
  if (finder_ && (greeting.location || greeting.proposal)) finder_->ask(greeting.address);
  if (!joined() || !greeting.location) return;
  if (greeting.location->store == own_.location->store)
    return adopt(greeting.location->keeper_list);
  // The join hosts and the elders may each have founded one, as on two sides of a cut.
  if (greeting.phase == Phase::kRunning && !own_.has_plan &&
      (greeting.has_plan || greeting.location->store < own_.location->store)) {
    handlers_.outranked();
  }
}

void Session::adopt(const KeeperList& keeper_list) {
  if (keeper_list.version <= own_.location->keeper_list.version) return;
  own_.location->keeper_list = keeper_list;
  obey_keeper_list();
}

void Session::obey_keeper_list() {
  handlers_.located(*own_.location);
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
  handlers_.waiting(reason);
  if (++failed_starts_ >= kStartsOfAnUnfitKeeper) handlers_.unfit(reason);
}

void Session::call_on(const std::string& address) {
  if (address == own_.address || calls_.contains(address)) return;
  calls_[address] = greeter_.greet(address, kCallLimit, [this, address](Greeter::Answer answer) {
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

// The keepers may all have changed while this machine was frozen or cut off. But they may only be
// busy, and then all envoys come here at once, so those of a large job take turns.
void Session::search_again() {
  if (now() < next_search_) return;
  next_search_ = now() + kSearchInterval;
  std::random_device random;
  if (random() % options_.pods >= kPodsInASearch) return;
  for (const auto& address : options_.join) call_on(address);
  for (const auto& address : address_book_.addresses()) call_on(address);
  for (const auto& address : options_.hints) call_on(address);
  for (const Member& keeper : wanted_) call_on(keeper.address);
}

}  // namespace polder::control
