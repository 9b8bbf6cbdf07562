// A job keeps the declarations with which it began, so one of release 0.4.0 needs no taking over.
#pragma once

#include "core/problem.hpp"

namespace flood::migration {

// A job that began with a later release has added this to the digest of its scenario.
inline constexpr std::uint64_t kMarkOfLaterJobs = 2;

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
