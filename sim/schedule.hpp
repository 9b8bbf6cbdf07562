#pragma once

#include "plants.hpp"
#include "pool.hpp"
#include "scenario.hpp"
#include "trace.hpp"

namespace polder::sim {

// The programs of lower seeds, which tests pin, stay without Features::fetches.
inline constexpr std::uint64_t kFirstSeedWithFetches = 1'000'000'000;
// From here on, programs of arrays observe, and their open arrays are so on demand.
inline constexpr std::uint64_t kFirstSeedOnDemand = 2'000'000'000;

// Runs the seed's program in the seed's world, through its faults and any resumes, to the end.
// Throws Violation if a promise is broken.
Coverage run_schedule(std::uint64_t seed, Verbosity verbosity = Verbosity::kSilent,
                      Plant plant = Plant::kNone, const std::vector<FaultKind>& favoured = {});

}  // namespace polder::sim
