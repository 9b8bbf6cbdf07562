#pragma once

#include <cstdint>

#include "core/problem.hpp"
#include "core/results.hpp"

namespace flood {

struct Summary {
  Index steps = 0;
  Index steps_taken_back = 0;  // besides those
  std::uint64_t digest = 0;
};

// Runs a whole forecast with the plain Reference. `results` may be null.
Summary run_serial(const Problem& given, Results* results);

}  // namespace flood
