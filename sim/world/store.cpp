#include "world/store.hpp"

#include "model/codec.hpp"
#include "protocol/messages/keys.hpp"
#include "world/world.hpp"

namespace polder::sim {
namespace {

constexpr Duration kRetry = 200ms;
constexpr Duration kLeaderCheck = 400ms;
constexpr Duration kKeeperMove = 300ms;

}  // namespace

std::vector<std::string> Store::keeper_addresses() const {
  std::vector<std::string> addresses;
  for (const Agent* keeper : keepers_) addresses.push_back(keeper->member().address);
  return addresses;
}

void Store::join(Agent& agent, bool is_founder) {
  ports_[&agent] = std::make_unique<StorePort>(agent, *this);
  if (!is_founder) return;
  keepers_.push_back(&agent);
  publish_keepers();
  if (keepers_.size() == 1) examine_members();
}

// A call that is on its way is carried out even if its keeper dies.
void Store::call(Agent& keeper, store::Call call) {
  for (Observer* observer : world_.observers) observer->on_store_call(call);
  if (mishap() || !is_kept_by(keeper) || !serves(keeper)) return;
  world_.clock.after(delay(), [this, &keeper, call = std::move(call)] {
    if (this != &world_.store()) return;  // its run is over
    store::Reply reply{call.id};
    if (const auto* write = std::get_if<store::Write>(&call.request)) {
      const std::optional<bool> applied = apply_once(*write);
      if (!applied) return;
      reply.applied = *applied;
    } else {
      reply.entries = contents_.list(std::get<store::Listing>(call.request).prefix);
    }
    for (Observer* observer : world_.observers) observer->on_store_reply(reply);
    if (mishap()) return;
    port_of(keeper).after(delay(), [reply = std::move(reply)](store::StoreAccess& access) mutable {
      access.take_own_reply(std::move(reply));
    });
  });
}

std::optional<bool> Store::apply_once(const store::Write& write) {
  auto& [sequence, applied] = slots_[{write.ticket.caller, write.ticket.slot}];
  if (write.ticket.sequence < sequence) return std::nullopt;
  if (write.ticket.sequence == sequence) return applied;
  auto changes = contents_.apply(write.transaction);
  sequence = write.ticket.sequence;
  applied = changes.has_value();
  if (!changes) return false;
  // Observers hear of the plan last, when they have the openings that complete it.
  std::ranges::stable_partition(*changes, keys::is_opening, &StoreEntry::key);
  for (const StoreEntry& entry : *changes) {
    for (Observer* observer : world_.observers) observer->on_commit(entry);
  }
  publish(std::move(*changes));
  return true;
}

void Store::publish(std::vector<StoreEntry> changes) {
  store::News news{.up_to = watched_.heard() + 1};
  for (StoreEntry& entry : changes) {
    if (is_watched(entry.key)) news.changes.push_back({std::move(entry), news.up_to});
  }
  if (news.changes.empty()) return;
  watched_.take(std::move(news));
  for (Agent* keeper : keepers_) announce(*keeper);
}

void Store::publish_keepers() { publish({{kKeeperListKey, encode(keeper_addresses()).header}}); }

void Store::announce(Agent& keeper) {
  port_of(keeper).after(delay(), [this, &keeper](store::StoreAccess& access) {
    if (!is_kept_by(keeper) || !serves(keeper)) return access.note_own_member_lost();
    store::News news = watched_.since(announced_[&keeper], SIZE_MAX);
    announced_[&keeper] = news.up_to;
    access.take_own_news(id_, news.up_to, std::move(news.changes));
  });
}

void Store::examine_members() {
  if (std::ranges::none_of(keepers_, &Agent::has_process)) return;
  for (Agent* keeper : keepers_) announce(*keeper);
  world_.clock.after(kLeaderCheck, [this] { examine_members(); });
}

void Store::choose_keepers(const std::vector<Member>& keepers) {
  std::vector<Agent*> next;
  for (const Member& keeper : keepers) next.push_back(&world_.agent(keeper.id));
  if (!next_keepers_ && std::ranges::is_permutation(next, keepers_)) return;
  if (!next_keepers_) world_.clock.after(kKeeperMove, [this] { move_keepers(); });
  next_keepers_ = std::move(next);
}

void Store::suspend(Duration length) { suspended_until_ = world_.clock.now() + length; }

bool Store::is_kept_by(const Agent& agent) const {
  return std::ranges::count(keepers_, &agent) > 0;
}

bool Store::is_whole() const {
  return !next_keepers_ && keepers_.size() >= 3 && std::ranges::all_of(keepers_, &Agent::is_sound);
}

bool Store::serves(const Agent& agent) const {
  const auto answers = [&](const Agent* keeper) {
    return keeper->keeps_store() && world_.network.joins(agent.host(), keeper->host());
  };
  const std::size_t answering = std::ranges::count_if(keepers_, answers);
  return world_.clock.now() >= suspended_until_ && 2 * answering > keepers_.size();
}

bool Store::mishap() { return world_.random.percent(world_.weather.store_mishap_percent); }

Duration Store::delay() {
  return mishap() ? world_.random.skewed(600ms, 4) : world_.random.up_to(world_.weather.store);
}

// A change of members needs a quorum itself, and only a machine that answers can be promoted.
void Store::move_keepers() {
  std::vector<Agent*> next = *next_keepers_;
  std::erase_if(next, [&](const Agent* agent) { return !agent->is_alive(); });
  const auto ready = [&](const Agent* agent) { return agent->is_running() && serves(*agent); };
  if (!next.empty() && std::ranges::all_of(next, ready)) {
    for (Agent* former : std::exchange(keepers_, std::move(next))) announce(*former);
    publish_keepers();
    next_keepers_.reset();
  } else if (std::ranges::any_of(keepers_, &Agent::is_alive)) {
    world_.clock.after(kRetry, [this] { move_keepers(); });
  }
}

}  // namespace polder::sim
