// Where the terrain's rivers end: at a way out, or at a wall on the terrain's rim.
#pragma once

#include "input/watercourse.hpp"

namespace flood {

// Follows the water down from each inflow, and from the middle of each rain, that begins in these
// cells. Returns the valley on the rim in which it must rise the most to go on, with that rise
// negated. The rise is kWall if there is no way out.
Finding worst_dam_below_sources(const Problem& problem, const Window& cells);

// The lowest valley floor on the rim, which is the first ground that is seen from the grid's edges
// among these cells. Neither a pit nor an islet is a valley. The grid's own edges are left out if
// the outflows name whole edges alone: those count only where water is followed to them.
Finding lowest_valley_on_rim(const Problem& problem, const Window& cells);

// As Problem has it.
std::function<std::vector<std::size_t>()> inflows_to_open_edges(const Problem& problem);

// The height of a cell's water at the start, or of its ground if it is dry.
double initial_surface(const Problem& problem, const Finding& cell);

// The value of that finding if it has found no dam, but a course was too long to follow.
inline constexpr double kCourseUnknown = -kHarmlessRise;
inline constexpr std::size_t kCellsAlwaysFollowed = 1 << 27;

// The same for the valleys that end in these cells, if they lie in any of the `wet` windows.
Finding worst_dam_on_rim(const Problem& problem, const Window& cells, std::span<const Window> wet);

}  // namespace flood
