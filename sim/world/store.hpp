#pragma once

#include <memory>
#include <unordered_map>

#include "model/memory_store.hpp"
#include "protocol/messages/records.hpp"
#include "world/store_port.hpp"

namespace polder::sim {

class World;

// One run's control store. A keeper's member works while it can reach a majority of the members,
// so a run that lets most of them die at once loses the store for good.
class Store {
 public:
  Store(World& world, StoreId id) : world_(world), id_(id) {}

  StoreId id() const { return id_; }
  std::vector<std::string> keeper_addresses() const;

  void join(Agent& agent, bool is_founder);
  StorePort& port_of(const Agent& agent) { return *ports_.at(&agent); }
  void choose_keepers(const std::vector<Member>& keepers);

  void call(Agent& keeper, store::Call call);  // its own member
  void suspend(Duration length);               // as during an election

  bool is_kept_by(const Agent& agent) const;

  // Its keepers are where they were last told to be, and it would outlive the loss of any one.
  bool is_whole() const;

 private:
  bool serves(const Agent& agent) const;
  bool mishap();
  Duration delay();
  std::optional<bool> apply_once(const store::Write& write);
  void publish(std::vector<StoreEntry> changes);
  void publish_keepers();
  void announce(Agent& keeper);
  void examine_members();
  void move_keepers();

  World& world_;
  StoreId id_;
  MemoryStore contents_;
  store::WatchedKeys watched_;
  std::map<std::pair<MachineId, std::uint32_t>, std::pair<std::uint64_t, bool>> slots_;
  std::unordered_map<const Agent*, std::unique_ptr<StorePort>> ports_;
  std::unordered_map<const Agent*, store::Revision> announced_;
  std::vector<Agent*> keepers_;
  std::optional<std::vector<Agent*>> next_keepers_;
  Time suspended_until_;
};

}  // namespace polder::sim
