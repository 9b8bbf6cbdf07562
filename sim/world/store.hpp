#pragma once

#include <memory>

#include "model/memory_store.hpp"
#include "protocol/messages/records.hpp"
#include "world/clock.hpp"

namespace polder::sim {

class Agent;
class World;

// One run's control store. It serves an agent that can reach a majority of the keepers, so a run
// that lets most of them die at once loses it for good.
class Store {
 public:
  explicit Store(World& world) : world_(world) {}

  void join(Agent& agent);
  void transact(Agent& agent, Transaction transaction);
  void list(Agent& agent, std::string prefix);
  void choose_keepers(const std::vector<Member>& keepers);

  void suspend(Duration length);  // as during an election
  void found(Agent& keeper) { keepers_.push_back(&keeper); }

  bool is_kept_by(const Agent& agent) const;

  // Its keepers are where they were last told to be, and it would outlive the loss of any one.
  bool is_whole() const;

 private:
  bool serves(const Agent& agent) const;
  bool mishap();
  Duration delay();
  void request(Agent& agent, Action action);
  void announce(Agent& watcher, std::shared_ptr<const StoreEntry> entry, Duration delay);
  void move_keepers();

  World& world_;
  MemoryStore contents_;
  std::vector<Agent*> watchers_;
  std::vector<Agent*> keepers_;
  std::optional<std::vector<Agent*>> next_keepers_;
  Time suspended_until_;
};

}  // namespace polder::sim
