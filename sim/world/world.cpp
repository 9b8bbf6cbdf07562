#include "world/world.hpp"

#include <fmt/core.h>

namespace polder::sim {

World::World(std::uint64_t seed, Settings settings, Weather weather, WorkerMain worker_main)
    : random(seed),
      settings(std::move(settings)),
      weather(weather),
      worker_main(std::move(worker_main)) {}

World::~World() {
  observers.clear();
  for (Agent& agent : agents) agent.die();
}

Host& World::add_host(std::string domain) {
  const std::size_t number = hosts.size();
  Host& host = hosts.emplace_back(number, fmt::format("h{}", number), std::move(domain));
  hosts_by_address_[host.address] = &host;
  if (gives_host_list) host_list.push_back(host.address);
  return host;
}

void World::begin_run() {
  stores_.emplace_back(*this, StoreId{stores_.size() + 1});
  for (Observer* observer : observers) observer->on_run();
}

Volunteer offer_of(const Host& host) {
  Volunteer self{.member = {.address = host.address, .domain = host.domain},
                 .fingerprint = {{"program", "random"}},
                 .record = host.disk.record};
  self.causes = host.disk.causes;
  for (const Disk::File& file : host.disk.files) {
    if (!file.corrupt) self.files.push_back(file.name);
  }
  return self;
}

Agent& World::boot(Host& host, bool founder, bool standby) {
  Volunteer self = offer_of(host);
  self.member.id = static_cast<MachineId>(random.next());
  self.member.name = fmt::format("m{}", agents.size());
  self.founder = founder;
  if (!host_list.empty()) self.host_number = host.number;
  self.standby = standby;
  self.exclusion = host.quarantine.exclusion(clock.now());
  for (Observer* observer : observers) observer->on_boot(self);
  Agent& agent = agents.emplace_back(*this, host, store(), std::move(self));
  agents_by_id_[agent.member().id] = &agent;
  store().join(agent, founder);
  return agent;
}

void World::crash(Host& host, bool refuses) {
  if (host.agent) {
    host.agent->strike();
    host.agent->die();
  }
  wrecks.push_back(host);
  host.disk = {};
  host.quarantine = {};
  host.refuses = refuses;
}

std::vector<Agent*> World::living() {
  std::vector<Agent*> living;
  for (const Host& host : hosts) {
    if (host.agent) living.push_back(host.agent);
  }
  return living;
}

}  // namespace polder::sim
