// What the protocol costs each machine, and the store, in a large fleet.
#pragma once

#include <string>
#include <vector>

#include "scale/fleet.hpp"
#include "scale/ring_worker.hpp"

namespace polder::sim {

// Over all machines.
struct Load {
  double mean = 0;
  std::uint64_t high = 0;  // what a typical leader has
  std::uint64_t worst = 0;
};

struct Phase {
  std::string name;
  Duration length{};
  Load messages;  // sent and received
  Load bytes;     // the same
  Load links;     // other machines that it sent to or heard from
  std::uint64_t store_requests = 0;
  std::uint64_t store_bytes = 0;  // that the store sent, in listings and to watchers
  std::uint64_t largest_write_bytes = 0;
};

struct ScaleReport {
  std::vector<Phase> phases;
  Load memory_bytes;  // the protocol's own, after the crashes
};

// Runs one worker on each machine, in pods of 64, through start-up, a steady phase, a job save, a
// crash in every pod at once, and a resume after a power cut. `machines` must make two pods or
// more. Throws Violation if a live machine is evicted. `wake` is as in Weather.
ScaleReport measure_scale(std::size_t machines, std::uint64_t seed,
                          Audience audience = Audience::kNextPod, Duration wake = {});

void print(const ScaleReport& report);

}  // namespace polder::sim
