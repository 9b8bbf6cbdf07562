// How structures meet dikes that are in the terrain, and not drawn. Each of these reads the terrain
// close around its structure.
#pragma once

#include "core/problem.hpp"

namespace flood {

// As Breach has them. A breach in a drawn levee has none, since that gives the gap its length.
std::vector<Crest> flanks_in_terrain(const Breach& breach, const Problem& problem);

// The share of a way that lies before the upper half of the first dike across it, or else 1.
double share_before_dike(const Segment& way, const Problem& problem);

}  // namespace flood
