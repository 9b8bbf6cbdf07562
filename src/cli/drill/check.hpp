// `polder check`: finds hidden state and non-determinism, by forcing rollbacks.
#pragma once

#include "cli/drill/trial.hpp"

namespace polder {

struct CheckOptions {
  TrialOptions trial;
  unsigned rollbacks = 50;  // of each pod
  std::string ignored;      // a regular expression, for lines that workers write by themselves
  bool keeps_shape = false;
};

void add_check_flags(CLI::App& command, CheckOptions& options);

// Returns the exit status: 0 if no run differed.
int check_program(const CheckOptions& options);

}  // namespace polder
