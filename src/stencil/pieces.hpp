// How a zone is cut into pieces, for one thread each.
//
//     |  1  \  2  /  1  \  2  /  1  |      ^ steps
//     |      \   /       \   /      |      |
//
// It is split tiling once more. Along each axis, every other piece shrinks and needs no neighbour,
// and those between grow into the room. So many pieces can run at once, from the first step on.
#pragma once

#include "stencil/zones.hpp"

namespace polder::stencil {

// The size of pieces. A leg is taken in stages of at most so many steps.
struct Grain {
  Point3 cells;
  Index steps = 1;
};

// Shares of a box's blocks.
struct Unrest {
  double moving = 1;
  double at_fronts = 0;  // that move, next to one that rests
};

// As coarse as keeps all threads busy in this box.
Grain grain_for(const Grid& grid, const Box3& box, int threads, const Unrest& unrest);

struct Piece {
  Frustum shape;  // beyond which it has none of the zone's cells
  Box3 hull;      // of the cells that it has, in any step
  Index volume = 0;
};

// Of the zone's first steps. Each piece needs only those before it.
std::vector<Piece> cut_into_pieces(const Grid& grid, const Zone& zone, Index steps,
                                   const Point3& size);

}  // namespace polder::stencil
