#pragma once

#include <string>

#include "polder/error.hpp"

namespace polder::inputs {

// A file is not as the job first found it. That ends the job, unless the job has written it.
struct Changed : UsageError {
  Changed(std::string changed, const std::string& message, bool between_hosts = false)
      : UsageError(message), name(std::move(changed)), is_between_hosts(between_hosts) {}
  std::string name;         // in the ledger
  bool is_between_hosts;    // so neither file need have been edited
  bool is_missing = false;  // on this machine, as behind a lost mount
};

// Its bytes are as they were, but a worker may have read others.
struct InDoubt : Changed {
  using Changed::Changed;
};

}  // namespace polder::inputs
