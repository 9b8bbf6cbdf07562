#pragma once

#include "core/problem.hpp"

// What a face must know of the bed beyond its two cells, which a step cannot reach.
namespace flood {

// Each sets the whole window of the plane, which lies inside the grid, as scheme::pack_faces.
void read_chutes(const Problem& problem, const Plane<float>& chutes);
void read_crests(const Problem& problem, const Plane<float>& crests);

}  // namespace flood
