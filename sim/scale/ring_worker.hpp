#pragma once

#include "model/worker_messages.hpp"

namespace polder::sim {

enum class Audience : std::uint8_t { kNextPod, kEverybody, kNeighbours, kForecast };

inline constexpr std::uint64_t kOpeningRounds = 3;

// Speaks to its agent as a small stencil program would, without the worker library, and never ends.
// In each pod superstep it trades 256 bytes with its two neighbours. After every tenth comes an
// open round of the job, in which it sends as much to its audience. Its state is one page.
// With kNeighbours all its supersteps are the job's, and closed, so no pod waits for another.
// kForecast is the same, after a few open rounds for which all wait.
void run_ring_worker(Port& port, Audience audience);

}  // namespace polder::sim
