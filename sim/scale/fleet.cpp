#include "scale/fleet.hpp"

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

}  // namespace polder::sim
