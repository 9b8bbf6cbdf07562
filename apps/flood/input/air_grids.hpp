#pragma once

#include "input/adjustment.hpp"
#include "input/series_file.hpp"
#include "input/terrain.hpp"

namespace flood {

// Grids of wind or pressure at several times, and what a scenario states about them.
struct AirFile {
  RasterFile raster;
  std::optional<Instant> start;
  std::string unit;
  Adjustment adjustment;
};

struct OpenAirGrids {
  AirGrids grids;
  // If the file says that it holds a wind along its own x or y, its coordinate system, if any.
  std::optional<OGRSpatialReference> own_axes;
};

// They must cover the run from `from` to `until`. The file stays open, and its values are checked
// as they are read. Both throw InputError.
OpenAirGrids open_air_grids(const AirFile& file, const Quantity& quantity, const Terrain& terrain,
                            double from, double until, Fingerprint& fingerprint);

}  // namespace flood
