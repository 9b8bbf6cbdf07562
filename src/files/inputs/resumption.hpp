// Which versions a job holds on to when a worker starts from a save: those in the save, those that
// earlier runs read after it, and those that the user accepts in their place.
#pragma once

#include "files/inputs/checker.hpp"
#include "files/inputs/ledger/acceptances.hpp"
#include "protocol/agent_options.hpp"
#include "protocol/lifecycle/link.hpp"

namespace polder::inputs {

struct Resumption {
  // Lets the checker learn them, and returns those that the store may lack. It blocks, and throws
  // as the checker does.
  Ledger take_over(SavedLedger saved) const;

  void add_logs(SavedLedger& saved) const;
  Ledger remove_accepted(Ledger& ledger) const;

  const AgentOptions& options;
  JobId job;
  std::uint64_t run;
  const ChainLink& link;
  std::uint64_t edition;
  const Acceptances& acceptances;
  Checker& checker;
  Contents& contents;
};

}  // namespace polder::inputs
