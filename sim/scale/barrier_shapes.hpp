// What the shape of a pod's barrier costs on a network of real machines.
#pragma once

#include "protocol/settings.hpp"

namespace polder::sim {

struct BarrierTimes {
  Duration median{};
  Duration high{};  // the 99th percentile
};

// Of one empty open round after another, in a pod with one worker on each machine. A round trip
// takes 1.5 ms on average, and each message takes `message_cpu` of both its machines.
BarrierTimes time_barrier(std::size_t machines, BarrierShape shape, Duration message_cpu,
                          std::size_t rounds, std::uint64_t seed);

void print_barrier_shapes(Duration message_cpu, std::uint64_t seed);

}  // namespace polder::sim
