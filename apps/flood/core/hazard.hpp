#pragma once

#include "core/problem.hpp"

// A cell's speed is that of the water which leaves it. What enters may come from a deep neighbour,
// and says nothing of a cell that is just getting wet.
namespace flood {

inline constexpr float kLeastHazardDepth = 0.01F;  // a film's speed tells only of the time step
inline constexpr float kDebrisDepth = 0.25F;

// At an open edge of the grid no face carries the water away. The face across the cell then stands
// for the closed one, with the greater depth of its two sides. That side is 1 here.
struct OpenSide {
  Index west = 0;
  Index east = 0;
  Index north = 0;
  Index south = 0;
};

// Calls `action(cells, open side)` for the box with no open side, and for its part of each open
// edge.
template <class Action>
void for_each_side(const Problem& problem, const Window& box, Action action) {
  action(box, OpenSide());
  const auto visit = [&](Edge edge) {
    action(cells_on(edge, problem.grid()) & box,
           OpenSide{edge == Edge::kWest, edge == Edge::kEast, edge == Edge::kNorth,
                    edge == Edge::kSouth});
  };
  for (const Edge edge : problem.outflows) visit(edge);
  for (const Level& level : problem.levels) {
    if (level.edge) visit(*level.edge);
  }
}

}  // namespace flood
