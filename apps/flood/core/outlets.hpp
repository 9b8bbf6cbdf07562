#pragma once

#include <vector>

#include "core/problem.hpp"

namespace flood {

// A side of a cell of ground, through which water leaves the grid.
struct Outlet {
  Index row = 0;
  Index column = 0;
  Edge side = Edge::kNorth;
  std::size_t outflow = 0;  // the last of the problem's that opens it
  float bed = 0;
};

// Those of these cells, row by row. It reads only the ground near outflows. Throws InputError.
std::vector<Outlet> find_outlets(const Problem& problem, const Window& cells);

// All that one outflow has.
std::vector<Outlet> outlets_of(const Problem& problem, std::size_t outflow);

}  // namespace flood
