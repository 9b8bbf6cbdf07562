// A job keeps the declarations with which it began, so one of release 0.4.0 or later needs no
// taking over.
#pragma once

#include "core/problem.hpp"

namespace flood::migration {

// A job has added one of these to the digest of its scenario, unless it began with 0.4.0.
inline constexpr std::uint64_t kMarkOfBreachesByCentres = 2;
inline constexpr std::uint64_t kMarkOfLaterJobs = 3;

// A breach's nodes lie around its cells, and the saved water stands on the ground that it lowered.
inline void keep_cells_of_breaches(Problem& problem) {
  for (Breach& breach : problem.breaches) breach.set(breach.by_centres);
}

inline void declare_as_0_4(Problem& problem) {
  problem.records.peak_height = false;
  problem.inflows_to_open_edges = nullptr;
  for (Pipe& pipe : problem.pipes) pipe.strands = pipe.strands_of_0_4;
  for (Breach& breach : problem.breaches) {
    if (breach.cells != breach.cells_of_0_4) breach.flanks.clear();
    breach.cells = breach.cells_of_0_4;
  }
}

}  // namespace flood::migration
