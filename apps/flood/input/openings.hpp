#pragma once

#include "core/problem.hpp"

namespace flood {

// As Problem has them: the narrow gaps between two ends of levees that face each other.
std::vector<Crest> openings_between_levees(const Problem& problem);

}  // namespace flood
