#pragma once

#include <algorithm>
#include <vector>

#include "core/results.hpp"

namespace flood {

// One of the rasters of a forecast.
struct Layer {
  const char* name;
  const char* description;
  const char* unit;
};

// Rasters are written in strips of this many rows, and the last may be shorter. A strip is a whole
// row of tiles, so each tile is compressed once. TIFF needs a multiple of 16.
inline Index strip_rows(Index columns) {
  constexpr Index kStripCells = Index{8} << 20;
  return std::clamp<Index>(kStripCells / columns / 16 * 16, 16, 256);
}

// The tile of a strip that begins at column `left`. One at an edge keeps its full size.
inline std::vector<float> tile_of(const Plane<const float>& strip, Index left, Index rows,
                                  Index columns) {
  const Window window{strip.window.top, left, strip.window.top + rows, left + columns};
  const Window inside = window & strip.window;
  std::vector<float> values(window.size(), kNoData);
  const Plane<float> tile{values.data(), window};
  for (Index row = inside.top; row < inside.bottom; ++row) {
    std::copy_n(strip.at(row, left), inside.columns(), tile.at(row, left));
  }
  return values;
}

}  // namespace flood
