#pragma once

#include <vector>

#include "core/problem.hpp"
#include "plan/territory.hpp"

namespace flood {

struct PodPlan {
  Territory territory;
  Window extent;               // its own cells and the widest ring
  std::vector<Window> blocks;  // `extent` in strips of rows, one for each worker; some may be empty

  Window owned_by(int worker) const { return blocks[worker] & territory.owned(); }
};

// Cuts the grid into columns of pods, and each pod into strips, so that all take equally long.
//
// Square pods have the smallest rings. But strips that lie in the ring fall idle as it shrinks,
// while a ring to the east or west is shared by all strips. So several ways are tried, and the one
// with the shortest estimated epoch wins.
std::vector<PodPlan> partition(const Problem& problem, int pods, int workers_per_pod,
                               const Rhythm& rhythm);

// The best of those ways in which all columns have equally many pods, and all pods equal work.
// Saves of release 0.1.0 hold no plan and count on this one, so its cuts must never change.
std::vector<PodPlan> plain_partition(const Problem& problem, int pods, int workers_per_pod,
                                     const Rhythm& rhythm);

}  // namespace flood
