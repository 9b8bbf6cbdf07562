// What all measurements of a large fleet share.
#pragma once

#include "world/world.hpp"

namespace polder::sim {

inline constexpr std::size_t kMachinesPerPod = 64;

// Begins a run. The hosts beyond the job's machines stand by.
void boot_all(World& world);

// As the root sees them. None while there is no root.
std::vector<PodStatus> pods_of(World& world);

// Returns the victims, by pod. Every fourth pod loses its leader, which is the harder case.
std::vector<MachineId> crash_in_every_pod(World& world);

}  // namespace polder::sim
