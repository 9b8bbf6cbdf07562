// NODATA that has the shape of a slip in making a mosaic, and not that of a building or a coast
// (journal/flood-gaps-in-the-terrain.md).
#pragma once

#include <optional>

#include "input/height_map.hpp"

namespace flood {

inline constexpr Index kWidestSeam = 16;  // cells

// NODATA along a row or a column, with ground at both ends.
struct Span {
  Spot first;
  Spot way;  // east or south
  Index length = 0;

  Spot operator[](Index at) const { return first + way * at; }
};

// The one through a cell of NODATA, if there is one of at most that length.
std::optional<Span> span_through(HeightMap& map, const Spot& gap, const Spot& way, Index longest);

// Whether it crosses a strip that is straight, evenly wide, and too long or thin for a building.
bool crosses_seam(HeightMap& map, const Span& span, double cell_metres);

// The cells of a rectangle of NODATA that is too large for a building, if `corner` is in one of its
// corners. It must have ground on two opposite sides.
std::optional<Window> missing_tile_at(HeightMap& map, const Spot& corner, double cell_metres);

}  // namespace flood
