// All that a seed decides before a schedule begins.
#pragma once

#include <string_view>

#include "protocol/settings.hpp"
#include "world/weather.hpp"

namespace polder::sim {

enum class FaultKind : std::uint8_t {
  // These must cost no rollback.
  kPause,
  kStoreOutage,
  kBriefCut,
  kSlowDown,      // for good, so that a spare may take over
  kStorageStall,  // of all disks, for longer than an agent waits for its own
  kHungDisk,      // for less than an agent waits
  // These must cost no halt, while no pod has two at once.
  kKillWorker,
  kCrash,
  kCrashInEveryPod,
  kFreeze,
  kCutMachine,
  kCutPod,
  kDrain,
  kDrainSeveral,  // beyond the promise, also more than their pods can do without
  kSlowLinks,  // a huge frame fills the bulk lanes of one machine for longer than the cut-off time
  kSickMachine,  // its workers die, are killed or hang, or its disk, a mount or its memory fails
  kPartialCut,   // one link loses all frames or the large ones, or all of one host's lose those
  kOverload,     // many machines stall at once, and those that are evicted come back
  // These may halt the job, which must then resume.
  kStop,
  kPowerCut,
  kLongCut,
  kBrokenLink,  // between two machines, for all frames or for the large ones
  kCrashNeighbours,
  kCrashPod,
  kFullDisk,
  kDeadDisk,  // it hangs for longer than an agent waits
  kCorruptDisk,
};

// At most one in each pod.
bool hits_machines_singly(FaultKind kind);

std::string_view name_of(FaultKind kind);
std::map<std::string, FaultKind> kinds_by_name();

struct Fault {
  FaultKind kind{};
  // It takes aim once a worker has come this far: at once if 0, and at shutdown if past the end.
  Superstep from{};
};

struct Scenario {
  Settings settings;
  Weather weather;
  std::uint64_t job_supersteps = 0;
  std::vector<std::string> domains;   // of the hosts that are there from the start
  std::uint64_t respawn_percent = 0;  // of lost machines, those that come back as spares
  bool within_promise = true;         // faults wait their turn, and the job must not halt
  std::vector<Fault> faults;
};

// From this seed on, pods have 17 to 64 machines, and messages cost time.
inline constexpr std::uint64_t kFirstSeedOfLargePods = 2'000'000'000'000;

// If kinds are favoured, most faults are of those.
Scenario random_scenario(std::uint64_t seed, const std::vector<FaultKind>& favoured = {});
std::string describe(const Scenario& scenario);

}  // namespace polder::sim
