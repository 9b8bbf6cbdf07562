#include "scale/fleet.hpp"

#include "protocol/membership/roster.hpp"

namespace polder::sim {

void boot_all(World& world) {
  world.begin_run();
  for (Host& host : world.hosts) {
    world.boot(host, host.number < kDomains, host.number >= world.settings.machines);
  }
}

std::vector<PodStatus> pods_of(World& world) {
  for (const Agent* agent : world.living()) {
    if (Status status = agent->status(); status.is_root) return std::move(status.pods);
  }
  return {};
}

std::vector<MachineId> crash_in_every_pod(World& world) {
  std::vector<MachineId> victims;
  for (PodStatus& pod : pods_of(world)) {
    const bool is_leader = victims.size() % 4 == 3;
    victims.push_back((is_leader ? leader_of(pod.view) : world.random.pick(pod.view.seats)).id);
    world.crash(world.agent(victims.back()).host(), false);
  }
  return victims;
}

}  // namespace polder::sim
