#pragma once

#include "protocol/store/store_access.hpp"
#include "world/clock.hpp"

namespace polder::sim {

class Agent;
class Store;

// The key under which the simulated store lists its keepers' addresses.
inline constexpr const char* kKeeperListKey = kWatchedPrefix;

// Drives one agent's StoreAccess. As in the real agent, that goes on for a moment after the exit.
class StorePort {
 public:
  StorePort(Agent& agent, Store& store);

  Agent& agent() const { return agent_; }

  void transact(Transaction transaction);
  void list(const std::string& prefix);

  // Dropped if the agent's process is gone by then, and put off while it is paused.
  void after(Duration delay, std::function<void(store::StoreAccess&)> action);

 private:
  void greet_join_hosts();
  void stir();
  void turn();

  Agent& agent_;
  Store& store_;
  store::StoreAccess access_;
  bool is_searching_ = false;
  bool is_turn_due_ = false;
  Time tick_due_ = Time::max();
};

}  // namespace polder::sim
