#pragma once

#include "core/problem.hpp"
#include "input/section.hpp"

namespace flood {

// What the scenario's `record` lists. Throws InputError.
Records records_of(const Section& scenario);

}  // namespace flood
