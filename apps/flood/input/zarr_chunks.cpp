#include "input/zarr_chunks.hpp"

#include <fstream>
#include <nlohmann/json.hpp>

#include "input/refuse.hpp"

namespace flood {

namespace fs = std::filesystem;

ZarrChunks::ZarrChunks(fs::path folder, std::vector<Index> place, std::size_t x, std::size_t y)
    : folder_(std::move(folder)), x_(x), y_(y), first_chunk_(std::move(place)) {
  const auto array = nlohmann::json::parse(std::ifstream(folder_ / ".zarray"), nullptr, false);
  if (!array.contains("chunks")) refuse(folder_.string(), "its .zarray is missing or damaged");
  if (array.value("dimension_separator", nlohmann::json()) == "/") separator_ = "/";
  for (std::size_t dimension = 0; dimension < first_chunk_.size(); ++dimension) {
    first_chunk_[dimension] /= array["chunks"][dimension].get<Index>();
  }
  chunk_rows_ = array["chunks"][y];
  chunk_columns_ = array["chunks"][x];
}

fs::path ZarrChunks::file(Index chunk_row, Index chunk_column) const {
  std::vector<Index> indices = first_chunk_;
  indices[y_] = chunk_row;
  indices[x_] = chunk_column;
  return folder_ / fmt::to_string(fmt::join(indices, separator_));
}

void ZarrChunks::require(const Window& window) const {
  for (Index row = window.top / chunk_rows_; row * chunk_rows_ < window.bottom; ++row) {
    for (Index column = window.left / chunk_columns_; column * chunk_columns_ < window.right;
         ++column) {
      if (fs::exists(file(row, column))) continue;
      refuse(file(row, column).string(),
             "this Zarr chunk is missing. Copy the array again. If the chunk was left out because "
             "it is empty, write the array again with write_empty_chunks=True.");
    }
  }
}

}  // namespace flood
