// A tiled, compressed GeoTIFF.
#pragma once

#include <filesystem>
#include <span>

#include "input/scenario.hpp"
#include "output/layer.hpp"
#include "output/tiles.hpp"

namespace flood {

// `values` has all of the tile's square, also beyond the grid.
std::string pack_tile(const Plane<const float>& values);

// The bytes at the start of the file in which no tile may lie.
std::uint64_t header_room(const Scenario& scenario);

// `tiles` count row by row.
void write_header(const std::filesystem::path& path, const Scenario& scenario, const Layer& layer,
                  std::span<const TilePlace> tiles);

}  // namespace flood
