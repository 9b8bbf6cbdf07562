#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/window.hpp"

namespace flood {

// The files that hold one grid of a Zarr array. Readers take a missing one for the fill value, so
// a half-copied terrain would pass for one with holes.
class ZarrChunks {
 public:
  // `x` and `y` are the dimensions along which the columns and the rows count. `place` has the
  // grid's index along each of the others.
  ZarrChunks(std::filesystem::path folder, std::vector<Index> place, std::size_t x, std::size_t y);

  // Throws InputError if a chunk of these cells, in the array's own order, is missing.
  void require(const Window& window) const;

 private:
  std::filesystem::path file(Index chunk_row, Index chunk_column) const;

  std::filesystem::path folder_;
  std::size_t x_;
  std::size_t y_;
  std::vector<Index> first_chunk_;
  const char* separator_ = ".";
  Index chunk_rows_ = 1;
  Index chunk_columns_ = 1;
};

}  // namespace flood
