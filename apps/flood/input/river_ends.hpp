// Where the terrain's rivers end: at a way out, or at a wall on the terrain's rim.
#pragma once

#include "core/problem.hpp"

namespace flood {

// Follows the water down from each inflow, and from the middle of each rain, that begins in these
// cells. Returns the valley on the rim in which it must rise the most to go on, with that rise
// negated. The rise is kWall if there is no way out.
Finding worst_dam_below_sources(const Problem& problem, const Window& cells);

// The lowest valley floor on the rim, which is the first ground that is seen from the grid's edges
// among these cells. Neither a pit nor an islet is a valley. The grid's own edges are left out if
// the outflows name whole edges alone: those count only where water is followed to them.
Finding lowest_valley_on_rim(const Problem& problem, const Window& cells);

// The height of a cell's water at the start, or of its ground if it is dry.
double initial_surface(const Problem& problem, const Finding& cell);

}  // namespace flood
