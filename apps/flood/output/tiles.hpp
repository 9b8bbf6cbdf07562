// GeoTIFF and netCDF files hold their cells in compressed squares, which may lie anywhere after a
// header that says where. So many machines can write one file at once.
#pragma once

#include <span>
#include <string>

#include "core/window.hpp"

namespace flood {

inline constexpr Index kTileSide = 256;

struct TilePlace {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

inline Index tiles_along(Index cells) { return (cells + kTileSide - 1) / kTileSide; }
inline Index tile_count(const Window& grid) {
  return tiles_along(grid.rows()) * tiles_along(grid.columns());
}

// Tiles count row by row.
inline Index tile_number(const Window& tile, const Window& grid) {
  return tile.top / kTileSide * tiles_along(grid.columns()) + tile.left / kTileSide;
}

// The whole squares, row by row, that cover cells which begin at a square's corner.
std::vector<Window> squares_of(const Window& cells);

// Values for those squares.
class Squares {
 public:
  Squares(const Window& cells, float value)
      : cells_(cells), whole_(cells | squares_of(cells).back()), values_(whole_.size(), value) {}

  Plane<float> cells() { return Plane<float>{values_.data(), whole_}.part(cells_); }
  std::vector<Plane<const float>> tiles() const;

 private:
  Window cells_;
  Window whole_;
  std::vector<float> values_;
};

std::string deflated(std::span<const std::uint8_t> bytes);

}  // namespace flood
