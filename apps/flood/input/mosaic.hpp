#pragma once

#include "core/window.hpp"
#include "input/heights.hpp"

namespace flood {

// The tiles of a VRT, and of the VRTs among them. It forgets their units.
class Mosaic {
 public:
  explicit Mosaic(GDALDataset& dataset);  // any other raster has no tiles

  // Throws InputError if a tile in the window is incomplete, or says otherwise of its values than
  // `heights`, if given. A tile is opened only when its cells are first read, because there may be
  // thousands.
  void require(const Heights* heights, const Window& window, const RasterFile& file);

 private:
  struct Tile {
    std::string path;
    Window cells;
    Window source;  // the same, in the tile's own grid
    bool is_rescaled;
    bool is_warped = false;         // so any of its cells may be anywhere
    std::unique_ptr<Mosaic> inner;  // once it has been checked
  };

  std::vector<Tile> tiles_;
  double scale_;
  bool has_signed_bytes_;
};

}  // namespace flood
