#include "control/client/store_client.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/ports.hpp"

namespace polder::control {
namespace {

using namespace std::chrono_literals;

// A request that reaches a frozen keeper, or is forwarded to a dead leader, is lost with no error.
// So after a while another copy goes to the next keeper. Each copy may cost that keeper a TLS
// handshake, so the wait doubles with each, and begins from how long the whole last call took. The
// winning copy's time would hide an overload, and hedging would then keep it up.
constexpr Duration kLeastPatience = 50ms;
constexpr Duration kMostPatience = 1s;
constexpr Duration kRushForEachMachine = 1ms;
constexpr Duration kPatiencePerByte = 500ns;  // a large request is slow without being lost

// A request that is not repeated may be outdated, so no copies are made after this.
constexpr Duration kWantedFor = 5s;

// A machine with a seat makes no call between crashes. Its last one, at the start or in a recovery,
// was probably slow, and says nothing of the store's load now.
constexpr Duration kMemory = 2s;
constexpr Duration kUsualLatency = 50ms;

constexpr std::size_t kMaxCalls = 64;

}  // namespace

Duration rush_time(std::size_t machines) {
  return std::min<Duration>(kRushForEachMachine * machines, kMostPatience);
}

StoreClient::StoreClient(HttpClient& http, MachineId self, Location location, Duration rush)
    : http_(http),
      self_(self),
      location_(std::move(location)),
      gateway_(location_.store),
      least_patience_(std::max(kLeastPatience, rush)) {}

bool StoreClient::adopt(const KeeperList& keeper_list) {
  if (keeper_list.version <= location_.keeper_list.version) return false;
  location_.keeper_list = keeper_list;
  return true;
}

const std::string& StoreClient::keeper(std::size_t turn) const {
  const auto& voters = location_.keeper_list.voters;
  return voters[(index(self_) % voters.size() + turn) % voters.size()];
}

const std::string& StoreClient::keeper_after(const std::string& keeper, std::size_t steps) const {
  const auto& voters = location_.keeper_list.voters;
  const std::size_t place = std::ranges::find(voters, keeper) - voters.begin();
  return place < voters.size() ? voters[(place + steps) % voters.size()] : this->keeper(0);
}

bool StoreClient::is_ours(const Json& header) {
  const std::uint64_t cluster = number(header, "cluster_id");
  if (location_.cluster == 0) location_.cluster = cluster;
  return cluster == location_.cluster;
}

void StoreClient::note_term(const Json& header, const std::string& keeper) {
  const std::uint64_t term = number(header, "raft_term");
  if (term <= term_ || std::exchange(term_, term) == 0) return;
  for (auto call = calls_.begin(); call != calls_.end(); ++call) {
    if (is_wanted(*call)) attempt(call, keeper);
  }
}

// Returns whether no new call may be made.
bool StoreClient::renew(CallPlace same) {
  if (same != calls_.end()) same->asked = now();
  return same != calls_.end() || calls_.size() >= kMaxCalls;
}

void StoreClient::transact(const Transaction& transaction, std::function<void(bool)> answered) {
  const auto is_same = [&](const Call& call) { return call.transaction == transaction; };
  if (renew(std::ranges::find_if(calls_, is_same))) return;
  std::size_t slot = 0;
  while (!busy_slots_.insert(slot).second) ++slot;
  const Ticket ticket{fmt::format("{}{:016x}/{}", kSlotPrefix, index(self_), slot), ++sequence_};
  call("/v3/kv/txn", gateway_.transaction_once(transaction, ticket),
       [this, slot, ticket, answered = std::move(answered)](const std::optional<Json>& reply) {
         busy_slots_.erase(slot);
         if (!reply) return;
         if (const auto applied = Gateway::outcome(*reply, ticket)) answered(*applied);
       })
      ->transaction = transaction;
}

void StoreClient::read(const Json& range, Replied replied) {
  if (renew(std::ranges::find(calls_, range.dump(), &Call::body))) return replied(std::nullopt);
  call("/v3/kv/range", range, std::move(replied));
}

StoreClient::CallPlace StoreClient::call(std::string path, const Json& body, Replied replied) {
  const CallPlace call = calls_.emplace(calls_.end(), http_.loop());
  call->path = std::move(path);
  call->body = body.dump();
  call->replied = std::move(replied);
  call->asked = call->began = now();
  if (finished_ && now() > *finished_ + kMemory) latency_ = std::min(latency_, kUsualLatency);
  call->patience = std::max(least_patience_, std::min(3 * latency_, kMostPatience));
  attempt(call, keeper_after(best_keeper_, 0));
  return call;
}

void StoreClient::attempt(CallPlace call, const std::string& keeper) {
  const auto [first, last] = call->copies.equal_range(keeper);
  if (std::none_of(first, last,
                   [](auto& copy) { return HttpClient::is_shaking_hands(copy.second.request); })) {
    send(call, keeper);
  }
  call->keeper = keeper;
  const Duration lag = http_.lag(url_of(keeper, Service::kEtcdClients));
  call->next_attempt.start(std::max(call->patience, lag) + kPatiencePerByte * call->body.size(),
                           [this, call] { hedge(call); });
}

void StoreClient::send(CallPlace call, const std::string& keeper) {
  const auto copy = call->copies.emplace(keeper, Copy{.sent = now()});
  const auto done = [this, call, copy, keeper](const HttpReply& http_reply) {
    call->copies.erase(copy);
    auto reply = parse_reply(http_reply);
    if (reply && is_ours(reply->at("header"))) {
      best_keeper_ = keeper;
      return finish(call, std::move(reply));
    }
    if (!is_wanted(*call)) return;
    if (tells_of_election(http_reply)) {
      attempt(call, keeper);
    } else if (++call->failures + call->copies.size() < location_.keeper_list.voters.size()) {
      attempt(call, keeper_after(call->keeper, 1));
    }
  };
  const std::string url = url_of(keeper, Service::kEtcdClients) + call->path;
  copy->second.request = http_.post(url, call->body, {}, done);
}

void StoreClient::hedge(CallPlace call) {
  if (!is_wanted(*call) && call->copies.empty()) return finish(call, std::nullopt);
  call->patience = std::min(2 * call->patience, std::max(kMostPatience, least_patience_));
  for (std::size_t steps = 1; steps <= location_.keeper_list.voters.size(); ++steps) {
    const std::string& keeper = keeper_after(call->keeper, steps);
    if (is_wanted(*call) && is_worth_a_copy(*call, keeper)) return attempt(call, keeper);
  }
  call->next_attempt.start(call->patience, [this, call] { hedge(call); });
}

bool StoreClient::is_wanted(const Call& call) const {
  return now() < call.asked + kWantedFor + http_.slack();
}

// An election ends a read with an error, but a transaction is lost in silence. So only that goes to
// one keeper again, each time after twice as long.
bool StoreClient::is_worth_a_copy(const Call& call, const std::string& keeper) const {
  const auto [first, last] = call.copies.equal_range(keeper);
  if (!call.transaction) {
    return first == last && !http_.is_behind(url_of(keeper, Service::kEtcdClients));
  }
  if (first == last) return true;
  const Time newest = std::prev(last)->second.sent;
  return now() - newest >= newest - first->second.sent;
}

void StoreClient::finish(CallPlace call, std::optional<Json> reply) {
  const Replied replied = std::move(call->replied);
  finished_ = now();
  latency_ = *finished_ - call->began;
  calls_.erase(call);
  if (reply) note_term(reply->at("header"), best_keeper_);
  replied(std::move(reply));
}

}  // namespace polder::control
