// A tiled, compressed GeoTIFF that many machines write at once. Its header says where each tile
// lies, so tiles may go anywhere after it.
#pragma once

#include <filesystem>
#include <span>

#include "input/scenario.hpp"
#include "output/layer.hpp"

namespace flood {

inline constexpr Index kTileSide = 256;

struct TilePlace {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// `values` has all of the tile's square, also beyond the grid.
std::string pack_tile(const Plane<const float>& values);

// The bytes at the start of the file in which no tile may lie.
std::uint64_t header_room(const Scenario& scenario);

// `tiles` count row by row.
void write_header(const std::filesystem::path& path, const Scenario& scenario, const Layer& layer,
                  std::span<const TilePlace> tiles);

inline Index tiles_along(Index cells) { return (cells + kTileSide - 1) / kTileSide; }

}  // namespace flood
