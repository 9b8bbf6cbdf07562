// How structures meet dikes that are in the terrain, and not drawn. Each of these reads the terrain
// close around its structure.
#pragma once

#include "core/problem.hpp"

namespace flood {

// Whether it cuts right through a dike that is at least so high.
bool opens_dike(const Breach& breach, float least_top, const Problem& problem);

// As Breach has them.
std::vector<Crest> flanks_in_terrain(const Breach& breach, const Problem& problem);

// The share of a way that lies before the first bank, dike or wall across it, or else 1. Ground up
// to `wet_level` is none of those.
double share_before_bank(const Segment& way, float wet_level, const Problem& problem);

}  // namespace flood
