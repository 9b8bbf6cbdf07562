#pragma once

#include "core/problem.hpp"
#include "core/survey.hpp"

namespace flood {

// What the clock can know of these cells before the first step, which alone finds the currents.
Evidence first_evidence(const Problem& problem, const Plane<const float>& depth);

}  // namespace flood
