#pragma once

#include "core/window.hpp"
#include "input/heights.hpp"

namespace flood {

// The tiles of a VRT, and of the VRTs among them. It forgets their units.
class Mosaic {
 public:
  struct Tile {
    std::string path;
    Window cells;
    Window source;  // the same, in the tile's own grid
    bool is_rescaled;
    std::optional<double> nodata;
    bool is_warped = false;         // so any of its cells may be anywhere
    std::unique_ptr<Mosaic> inner;  // once it has been checked
  };

  explicit Mosaic(GDALDataset& dataset);  // any other raster has no tiles

  const std::vector<Tile>& tiles() const { return tiles_; }
  // Whether it does no more than lay them over each other, cell for cell.
  bool is_plain() const { return is_plain_; }

  // Whether its tiles are too much for the job to keep copies of.
  bool is_large() const { return is_large_; }

  // Whether GDAL makes its cells from those of other rasters.
  bool is_virtual() const { return is_virtual_; }
  // Whether it says that any of these cells are more than copies of a file's.
  bool resamples(const Window& cells) const;

  // Throws InputError if a tile in the window is incomplete, or says otherwise of its values than
  // `heights`, if given. A tile is opened only when its cells are first read, because there may be
  // thousands.
  void require(const Heights* heights, const Window& window, const RasterFile& file);

 private:
  std::vector<Tile> tiles_;
  std::vector<Window> resampled_;
  bool is_virtual_ = false;
  bool is_plain_ = false;
  bool is_large_ = false;
  double scale_;
  bool has_signed_bytes_;
};

}  // namespace flood
