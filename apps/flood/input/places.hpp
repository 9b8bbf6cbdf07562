#pragma once

#include <vector>

#include "core/stairs.hpp"
#include "input/section.hpp"
#include "input/terrain.hpp"

namespace flood {

// These turn the places that a section names, in map coordinates, into cells of the terrain. An
// area takes the cells whose centres it holds, or else the one under its own centre. A place with
// no ground throws InputError, because it would silently do nothing.

// The cell under `x` and `y`.
Window point_cell(const Section& section, const Terrain& terrain);

// The place of `x` and `y`, or of the middle of `box`.
GridPoint centre_of(const Section& section, const Terrain& terrain);

// The place of a key's [x, y], which must be on the terrain.
GridPoint grid_point(const Section& section, std::string_view key, const Terrain& terrain);

// The cells of `box`, which keeps its length even if it is narrower than a cell.
Window strip_cells(const Section& section, const Terrain& terrain);

// The north-west and south-east corners of `box`.
Segment box_corners(const Section& section, const Terrain& terrain);

// The cells of `box`, NODATA included.
Window box_cells(const Section& section, const Terrain& terrain);

// In `box`, or within `radius` of `x` and `y`, with no discharge yet.
Inflow inflow_in(const Section& section, const Terrain& terrain);

// The faces along `points`, from each cell's corner to the next. Flow to the line's left is
// positive. The problem must have its levels and outflows.
Line line_along(const Section& section, const Terrain& terrain, const Problem& problem);

// Ends a message about a place that is off it.
std::string span_of(const Terrain& terrain);

Edge open_edge(const Section& section, const Terrain& terrain);

// The place of `x` and `y`, which may lie off the terrain, with no level yet.
LevelPoint level_point(const Section& section, const Terrain& terrain);

// Moves the points of a level on an edge straight onto it, and sorts them. Those of a mask must be
// in order already.
void line_up(Level& level, const Section& section);

// Cells of which some must be ground. point_cell and inflow_in leave that to be checked so.
struct Site {
  std::string place;  // in the scenario
  std::vector<Window> cells;
  std::optional<GridPoint> point;  // for which its one cell stands
};
Requirement sites_on_ground(std::vector<Site> sites, const Terrain& terrain);

}  // namespace flood
