// Hosts, a network and a store on virtual time. All chance comes from one generator.
#pragma once

#include <deque>
#include <unordered_map>

#include "random.hpp"
#include "world/agent.hpp"
#include "world/network.hpp"
#include "world/store.hpp"
#include "world/weather.hpp"

namespace polder::sim {

// Sees what happens just before it does, and may tamper with it.
class Observer {
 public:
  virtual ~Observer() = default;
  virtual void on_run() {}  // a new one, with a new store
  virtual void on_boot(Volunteer&) {}
  virtual void on_input(Agent&, Input&) {}
  virtual void on_effect(Agent&, Effect&) {}
  virtual void on_turn(Agent&) {}  // after its last effect
  virtual void on_store_letter(Agent&, const effect::Transmit&) {}
  virtual void on_store_call(const store::Call&) {}  // these two between a keeper and its member
  virtual void on_store_reply(const store::Reply&) {}
  virtual void on_commit(const StoreEntry&) {}
  virtual void on_death(Agent&) {}
  virtual void on_use_of_a_dead_disk(const Host&) {}
};

// What an agent would find on that host's disk.
Volunteer offer_of(const Host& host);

class World {
 public:
  World(std::uint64_t seed, Settings settings, Weather weather, WorkerMain worker_main);
  ~World();

  Host& add_host(std::string domain);
  Host& host_at(const std::string& address) { return *hosts_by_address_.at(address); }
  Agent& agent(MachineId id) { return *agents_by_id_.at(id); }

  // Each run has a store of its own.
  void begin_run();
  Store& store() { return stores_.back(); }

  // Starts an agent with a new identity, which offers the run what is on the host's disk.
  Agent& boot(Host& host, bool founder, bool standby);
  std::vector<Agent*> living();
  bool has_living() const { return std::ranges::any_of(hosts, std::identity(), &Host::agent); }

  // Takes the host's agent and its disk.
  void crash(Host& host, bool refuses);

  Random random;
  Clock clock;
  Settings settings;
  Weather weather;
  WorkerMain worker_main;
  Network network{*this};
  std::deque<Host> hosts;
  bool gives_host_list = true;
  std::vector<std::string> host_list;
  std::vector<Host> wrecks;  // crashed hosts, with their disks as they were
  std::optional<Disk> archive;
  std::deque<Agent> agents;
  std::vector<Observer*> observers;

 private:
  std::deque<Store> stores_;
  std::unordered_map<std::string, Host*> hosts_by_address_;
  std::unordered_map<MachineId, Agent*> agents_by_id_;
};

}  // namespace polder::sim
