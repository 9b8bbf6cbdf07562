// Tells a small HDF5 file where other writers have put the chunks of its arrays. No call of the
// library does that, so this follows the HDF5 File Format Specification: see
// journal/flood-netcdf.md.
#pragma once

#include "output/tiles.hpp"

namespace flood {

// The chunks of an array, by dimension.
struct ChunkGrid {
  std::vector<Index> sides;
  std::vector<Index> counts;

  std::size_t size() const;
};

class Hdf5Header {
 public:
  explicit Hdf5Header(std::string file) : file_(std::move(file)) {}

  // An array of which the library has written one chunk.
  struct Array {
    std::size_t root;   // of its index
    std::string chunk;  // as it is stored
  };
  // Those that have so many dimensions.
  std::vector<Array> arrays(std::size_t dimensions) const;

  // `chunks` count with the last dimension fastest. The header grows by at most `index_room`.
  void set_chunks(const Array& array, const ChunkGrid& grid, std::span<const TilePlace> chunks);
  static std::uint64_t index_room(const ChunkGrid& grid);

  std::string bytes() const;

 private:
  std::string file_;
  std::uint64_t end_ = 0;  // of the last chunk
};

}  // namespace flood
