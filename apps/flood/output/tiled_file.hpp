#pragma once

#include <filesystem>
#include <functional>

#include "output/tiles.hpp"

namespace flood {

// A file all of whose tiles one process writes. They are durable once its header is written.
struct TiledFile {
  std::filesystem::path path;
  std::uint64_t end = 0;  // at first, the room for its header
  std::vector<TilePlace> places;
};

struct PackedTile {
  TiledFile* file;
  Index number;  // among its places
  std::string bytes;
};

// Writes what `pack` gives for each part, on all threads and in little memory. The files' bytes do
// not depend on the threads.
void write_tiles(std::size_t parts,
                 const std::function<std::vector<PackedTile>(std::size_t)>& pack);

}  // namespace flood
