#pragma once

#include <ogr_spatialref.h>

#include <span>

#include "input/terrain.hpp"

namespace flood {

// With x before y, and no heights. Empty if it lies nowhere on the globe, or is unknown.
OGRSpatialReference on_globe(OGRSpatialReference crs);

// The terrain's, as on_globe gives it. Throws InputError about the file `path` if that has none,
// and `theirs` is in degrees.
OGRSpatialReference crs_of(const Terrain& terrain, const OGRSpatialReference& theirs,
                           const std::string& path);

struct MapPoints {
  std::vector<double> x;
  std::vector<double> y;
};

// Returns why that has failed for any point. The last digits differ between machines.
std::optional<std::string> reproject(MapPoints& points, const OGRSpatialReference& from,
                                     const OGRSpatialReference& to);

// Every so many of a terrain's cells, up to and beyond its south and east edges. What PROJ says of
// them is rounded, and compared between machines. The cells between them follow by exact
// arithmetic.
class CellLattice {
 public:
  explicit CellLattice(const Window& grid);

  MapPoints centres(const Placement& map) const;

  // From a value for each of those.
  double between(std::span<const double> values, Index row, Index column) const;

 private:
  Index spacing_;  // a multiple of kStripColumns
  Index down_;
  Index across_;
};

}  // namespace flood
