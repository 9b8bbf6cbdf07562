#pragma once

#include <string>

#include "polder/error.hpp"

namespace polder::inputs {

// A file is not as the job first found it. That ends the job, unless the job has written it.
struct Changed : UsageError {
  Changed(std::string changed, const std::string& message)
      : UsageError(message), name(std::move(changed)) {}
  std::string name;  // in the ledger
};

}  // namespace polder::inputs
