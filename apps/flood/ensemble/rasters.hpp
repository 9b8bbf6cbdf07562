#pragma once

#include "ensemble/ensemble.hpp"
#include "output/overview.hpp"

namespace flood {

// Combines the members' rasters into files in `folder`, on all threads and in little memory.
// Returns the probability of the first depth, in percent.
Overview write_rasters(const Ensemble& ensemble, const std::filesystem::path& folder);

}  // namespace flood
