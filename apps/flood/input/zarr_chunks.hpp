#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "core/window.hpp"

namespace flood {

// The files of a two-dimensional Zarr array. Readers take a missing one for the fill value, so a
// half-copied terrain would pass for one with holes.
class ZarrChunks {
 public:
  // `store` is the array's folder, or a group with only one such array.
  explicit ZarrChunks(const std::filesystem::path& store);

  // Throws InputError if a chunk of these cells, in the array's own order, is missing.
  void require(const Window& window) const;

  // All of the chunks' files, or about `limit` of them evenly spread.
  std::vector<std::string> sample(Index limit) const;

 private:
  std::filesystem::path file(Index chunk_row, Index chunk_column) const;

  std::filesystem::path folder_;
  char separator_ = '.';
  Index chunk_rows_ = 1;
  Index chunk_columns_ = 1;
  Index chunks_down_ = 0;
  Index chunks_across_ = 0;
};

}  // namespace flood
