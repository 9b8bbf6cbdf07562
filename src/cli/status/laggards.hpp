#pragma once

#include "cli/status/job_status.hpp"
#include "protocol/membership/holdup.hpp"

namespace polder {

// Who holds the job up: pods that others wait for at a boundary, and ranks that their pod has been
// waiting for a while.
struct Laggards {
  std::vector<Pod> pods;
  std::vector<Rank> ranks;
};
Laggards laggards_of(const JobStatus& job);

// The machine that the others wait for, by the measure that decides swaps.
std::optional<Straggler> straggler_of(const JobStatus& job);

}  // namespace polder
