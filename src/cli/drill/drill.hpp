// `polder drill`: puts the user's job through faults, and compares its result with a calm run's.
#pragma once

#include "cli/drill/trial.hpp"

namespace polder {

struct DrillOptions {
  TrialOptions trial;
  unsigned local = 0;  // three for each pod
  unsigned spares = 1;
  std::uint64_t seed = 1;
  std::vector<std::string> faults;  // all kinds
  double gap_seconds = 0;           // chosen from the calm run's length
  std::vector<std::string> run_flags;
};

void add_drill_flags(CLI::App& command, DrillOptions& options);

// Returns the exit status: 0 if faults struck and changed nothing.
int drill_job(const DrillOptions& options);

}  // namespace polder
