// Where the terrain's rivers end: at a way out, or at a wall on the terrain's rim.
#pragma once

#include "core/problem.hpp"

namespace flood {

// The lowest of these cells that is an outlet or is held at a level.
Finding lowest_way_out(const Problem& problem, const Window& cells);

// The lowest valley floor on the rim, which is the first ground that is seen from the grid's edges
// among these cells. Neither a pit nor an islet is a valley. The grid's own edges are left out if
// the outflows name whole edges alone, since that says which of the four are walls.
Finding lowest_valley_on_rim(const Problem& problem, const Window& cells);

// The height of a cell's water at the start, or of its ground if it is dry.
double initial_surface(const Problem& problem, const Finding& cell);

}  // namespace flood
