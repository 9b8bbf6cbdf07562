// A program that deals with its neighbours as a stencil does: in closed rounds of the job, while
// its pod's own rounds are empty. So the survivors of a crash keep their state.
#pragma once

#include <functional>

#include "model/worker_messages.hpp"
#include "program/script.hpp"

namespace polder::sim {

// Schedules from this seed on run it, in place of a random program.
inline constexpr std::uint64_t kFirstSeedOfSwaps = 1'000'000'000'000;

// It has only the shape, the features, the count of supersteps and the lines.
Script script_of_swaps(const Shape& shape, std::uint64_t job_supersteps, Features features);

// As a whole simulated process. It fails the job if a packet is wrong, or if what any rank has
// observed is not what its neighbours were sent.
void play_swaps(Port& port, const Script& script, const std::function<Bits()>& look);

}  // namespace polder::sim
