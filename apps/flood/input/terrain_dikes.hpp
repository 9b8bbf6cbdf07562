// How structures meet dikes that are in the terrain, and not drawn. Each of these reads the terrain
// close around its structure.
#pragma once

#include "core/problem.hpp"

namespace flood {

// As Breach has them. A breach in a drawn levee has none, since that gives the gap its length.
std::vector<Crest> flanks_in_terrain(const Breach& breach, const Problem& problem);

// The share of a way that lies before the first bank, dike or wall across it, or else 1. Ground up
// to `wet_level` is none of those.
double share_before_bank(const Segment& way, float wet_level, const Problem& problem);

}  // namespace flood
