#pragma once

#include "core/window.hpp"
#include "input/heights.hpp"

namespace flood {

// The tiles of a VRT. It forgets their units, and reads as 0 where it has neither a tile nor
// NODATA.
class Mosaic {
 public:
  explicit Mosaic(GDALDataset& dataset);  // any other raster has no tiles

  // Throws InputError if a tile in the window says otherwise of its values. A tile is opened only
  // when its cells are first read, because there may be thousands.
  void require(const Heights& heights, const Window& window, const RasterFile& file);

  // Sets the cells between tiles to NaN.
  void blank_gaps(const Plane<double>& values) const;

 private:
  struct Tile {
    std::string path;
    Window cells;
    bool settled;  // checked, or rescaled by the mosaic
  };

  std::vector<Tile> tiles_;
  double scale_;
};

}  // namespace flood
