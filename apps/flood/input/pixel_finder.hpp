#pragma once

#include "input/raster.hpp"
#include "input/terrain.hpp"

namespace flood {

// Finds the pixel of a raster, on a grid and in a projection of its own, over each cell's centre.
//
// PROJ's last digits differ between machines. So it places only a lattice of cells, whose positions
// are rounded and compared between machines. The cells between them follow by exact arithmetic.
class PixelFinder {
 public:
  // Throws InputError, also if the raster lies wholly off the terrain.
  PixelFinder(const Terrain& terrain, const Raster& raster);

  Pixel operator()(Index row, Index column) const;  // which may lie beyond the raster

  // After so many, a raster of the whole globe begins again. Else 0.
  Index columns_around_globe() const { return columns_around_globe_; }

  void add_to(Fingerprint& fingerprint) const;

 private:
  Index spacing_;  // of the lattice, in cells
  Index across_;
  std::vector<double> rows_;  // of the raster, at each of its nodes
  std::vector<double> columns_;
  Index columns_around_globe_ = 0;  // if the raster has them all
};

}  // namespace flood
