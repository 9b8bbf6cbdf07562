#pragma once

#include <list>

#include "input/checked_blocks.hpp"
#include "input/float_blocks.hpp"
#include "input/mosaic.hpp"

namespace flood {

// Gives a raster's values as they are stored, with NaN for whatever is declared to be missing. Only
// one thread at a time may use it. All calls throw InputError.
class Decoder {
 public:
  // All three must outlive it.
  Decoder(const RasterFile& file, const StoredBand& band, const Mosaic& mosaic,
          CheckedBlocks blocks);

  std::vector<double> fetch(const Window& stored);
  std::vector<double> sample(const Window& stored);  // as in CheckedBlocks

 private:
  using Values = std::vector<double>;

  Window grid() const { return {0, 0, values_.GetYSize(), values_.GetXSize()}; }
  Values decode(const Window& stored);
  Values in_fixed_windows(const Window& stored);
  Values through_gdal(const Window& stored);
  std::optional<Values> from_tiles(const Window& stored);
  struct OpenTile {
    const Mosaic::Tile* tile;
    GDALDatasetUniquePtr dataset;
    std::optional<FloatBlocks> blocks{};  // if its cells go into the mosaic as they are
  };
  OpenTile& open(const Mosaic::Tile& tile);

  const RasterFile& file_;
  const StoredBand& band_;
  const Mosaic& mosaic_;
  CheckedBlocks blocks_;
  GDALRasterBand& values_;
  std::optional<double> nodata_;
  bool has_plain_mask_ = false;                // it hides that value and no other
  std::optional<GDALDatasetUniquePtr> cover_;  // of a VRT, once it is needed
  GDALDatasetUniquePtr mended_;                // likewise, if it needs that
  std::list<OpenTile> open_tiles_;             // the latest first
};

}  // namespace flood
