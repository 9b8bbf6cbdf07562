#include "input/zarr_chunks.hpp"

#include <fstream>
#include <nlohmann/json.hpp>

#include "input/refuse.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;

// Null unless the folder holds an array of two dimensions.
nlohmann::json description(const fs::path& folder) {
  const auto array = nlohmann::json::parse(std::ifstream(folder / ".zarray"), nullptr, false);
  return array.contains("chunks") && array["chunks"].size() == 2 ? array : nullptr;
}

fs::path find_array(const fs::path& store) {
  if (!description(store).is_null()) return store;
  std::vector<fs::path> arrays;
  if (fs::is_directory(store)) {
    for (const auto& entry : fs::directory_iterator(store)) {
      if (!description(entry.path()).is_null()) arrays.push_back(entry.path());
    }
  }
  if (arrays.size() != 1) {
    refuse(store.string(), "name the folder of one two-dimensional array in Zarr format 2");
  }
  return arrays.front();
}

}  // namespace

ZarrChunks::ZarrChunks(const fs::path& store) : folder_(find_array(store)) {
  const nlohmann::json array = description(folder_);
  separator_ = array.value("dimension_separator", nlohmann::json()) == "/" ? '/' : '.';
  chunk_rows_ = array["chunks"][0];
  chunk_columns_ = array["chunks"][1];
  chunks_down_ = (array["shape"][0].get<Index>() + chunk_rows_ - 1) / chunk_rows_;
  chunks_across_ = (array["shape"][1].get<Index>() + chunk_columns_ - 1) / chunk_columns_;
}

fs::path ZarrChunks::file(Index chunk_row, Index chunk_column) const {
  return folder_ / fmt::format("{}{}{}", chunk_row, separator_, chunk_column);
}

void ZarrChunks::require(const Window& window) const {
  for (Index row = window.top / chunk_rows_; row * chunk_rows_ < window.bottom; ++row) {
    for (Index column = window.left / chunk_columns_; column * chunk_columns_ < window.right;
         ++column) {
      if (fs::exists(file(row, column))) continue;
      refuse(file(row, column).string(),
             "this Zarr chunk is missing. Copy the array again. If the chunk was left out because "
             "it is empty, convert the array to GeoTIFF with gdal_translate.");
    }
  }
}

std::vector<std::string> ZarrChunks::sample(Index limit) const {
  const Index count = chunks_down_ * chunks_across_;
  std::vector<std::string> files;
  for (Index chunk = 0; chunk < count; chunk += (count + limit - 1) / limit) {
    files.push_back(file(chunk / chunks_across_, chunk % chunks_across_));
  }
  return files;
}

}  // namespace flood
