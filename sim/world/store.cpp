#include "world/store.hpp"

#include "protocol/messages/keys.hpp"
#include "world/world.hpp"

namespace polder::sim {
namespace {

constexpr Duration kRetry = 200ms;
constexpr Duration kKeeperMove = 300ms;

}  // namespace

void Store::join(Agent& agent) {
  watchers_.push_back(&agent);
  for (StoreEntry& entry : contents_.list(kWatchedPrefix)) {
    announce(agent, std::make_shared<const StoreEntry>(std::move(entry)), delay());
  }
}

void Store::transact(Agent& agent, Transaction transaction) {
  request(agent, [this, &agent, transaction = std::move(transaction)] {
    if (this != &world_.store()) return;  // its run is over
    auto changes = contents_.apply(transaction);
    if (!mishap()) agent.after(delay(), [&agent] { agent.post(input::StoreAnswered{}); });
    if (!changes) return;
    // Observers hear of the plan last, when they have the openings that complete it.
    std::ranges::stable_partition(*changes, keys::is_opening, &StoreEntry::key);
    for (StoreEntry& change : *changes) {
      const auto entry = std::make_shared<const StoreEntry>(std::move(change));
      for (Observer* observer : world_.observers) observer->on_commit(*entry);
      if (!is_watched(entry->key)) continue;
      for (Agent* watcher : watchers_) {
        announce(*watcher, entry, delay());
        if (mishap()) announce(*watcher, entry, world_.random.skewed(5s, 6));
      }
    }
  });
}

void Store::list(Agent& agent, std::string prefix) {
  request(agent, [this, &agent, prefix = std::move(prefix)] {
    if (mishap()) return;
    agent.after(delay(), [&agent, prefix, entries = contents_.list(prefix)]() mutable {
      agent.post(input::StoreListed{prefix, std::move(entries)});
    });
  });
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

// A request that is on its way is carried out even if its sender dies.
void Store::request(Agent& agent, Action action) {
  if (mishap() || !serves(agent)) return;
  world_.clock.after(delay(), std::move(action));
}

void Store::announce(Agent& watcher, std::shared_ptr<const StoreEntry> entry, Duration delay) {
  watcher.after(delay, [this, &watcher, entry = std::move(entry)] {
    if (serves(watcher)) {
      watcher.post(input::StoreChanged{*entry});
    } else {
      announce(watcher, entry, kRetry);
    }
  });
}

// A change of members needs a quorum itself, and only a machine that answers can be promoted.
void Store::move_keepers() {
  std::vector<Agent*> next = *next_keepers_;
  std::erase_if(next, [&](const Agent* agent) { return !agent->is_alive(); });
  const auto ready = [&](const Agent* agent) { return agent->is_running() && serves(*agent); };
  if (!next.empty() && std::ranges::all_of(next, ready)) {
    keepers_ = std::move(next);
    next_keepers_.reset();
  } else if (std::ranges::any_of(keepers_, &Agent::is_alive)) {
    world_.clock.after(kRetry, [this] { move_keepers(); });
  }
}

}  // namespace polder::sim
