#pragma once

#include "input/height_map.hpp"

namespace flood {

// A box to fill is held whole by each worker that has a part of it.
inline constexpr std::size_t kMostFilledCells = std::size_t{1} << 25;

// Both read as `read` does, but with values for some of its NODATA. No value depends on the window,
// and any thread may ask.

// Along the shortest line across each seam, which carries ditches and banks over it. Not in
// `walls`.
HeightMap::Read with_seams_filled(HeightMap::Read read, const Window& grid, double cell_metres,
                                  const std::vector<Window>& walls);

// By the lowest straight line between two values in or beside the box, so that a valley gets no
// sill. NODATA that lies on no such line stays.
HeightMap::Read with_box_filled(HeightMap::Read read, const Window& grid, const Window& box);

}  // namespace flood
