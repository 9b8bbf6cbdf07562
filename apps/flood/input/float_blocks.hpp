// Decodes the usual GeoTIFF of heights: floats, deflated, with their own predictor. libtiff takes
// longer over that predictor than over inflating (journal/flood-restart.md).
#pragma once

#include <optional>
#include <vector>

#include "core/window.hpp"
#include "input/gdal.hpp"

namespace flood {

class FloatBlocks {
 public:
  // The GeoTIFF must outlive it. One of another kind is left alone.
  explicit FloatBlocks(GDALDataset& tiff);

  // Puts the blocks over these cells into GDAL's cache. GDAL itself meets any that is irregular.
  void preload(const Window& cells);

  // Takes those out that end within these cells. Cells are read downwards, so the next blocks can
  // have their memory.
  void release(const Window& cells);

 private:
  Window blocks_over(const Window& cells) const;
  std::optional<std::vector<std::uint8_t>> inflated(int row, int column);

  GDALRasterBand& band_;
  std::unique_ptr<VSILFILE, decltype(&VSIFCloseL)> file_{nullptr, VSIFCloseL};
  int rows_ = 0;  // of a block
  int columns_ = 0;
};

}  // namespace flood
