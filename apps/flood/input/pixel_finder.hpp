#pragma once

#include "core/stairs.hpp"
#include "input/projection.hpp"

namespace flood {

// As on_globe gives it.
OGRSpatialReference crs_of(const Raster& raster);

// Finds the pixel of a raster, on a grid and in a projection of its own, over each cell's centre.
class PixelFinder {
 public:
  // Throws InputError, also if the raster lies wholly off the terrain.
  PixelFinder(const Terrain& terrain, const Raster& raster);

  Pixel operator()(Index row, Index column) const;    // which may lie beyond the raster
  GridPoint place_of(Index row, Index column) const;  // in pixels

  // After so many, a raster of the whole globe begins again. Else 0.
  Index columns_around_globe() const { return columns_around_globe_; }

  // Whether its pixels' longitudes and latitudes place the raster, and no coordinate system.
  bool follows_degrees() const { return follows_degrees_; }

  void add_to(Fingerprint& fingerprint) const;

 private:
  CellLattice lattice_;
  std::vector<double> rows_;  // of the raster, at each of its nodes
  std::vector<double> columns_;
  bool follows_degrees_ = false;
  Index columns_around_globe_ = 0;  // if the raster has them all
};

}  // namespace flood
