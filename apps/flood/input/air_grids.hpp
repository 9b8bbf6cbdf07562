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
  bool is_live = false;
  bool is_uneven = false;  // a longer interval between two times is no gap
  std::string standard_name;
  std::optional<double> height;  // m
};

// The file stays open, and its values are checked as they are read. Both throw InputError.
AirGrids open_air_grids(const AirFile& file, const Quantity& quantity, const Terrain& terrain,
                        double from, double until, Fingerprint& fingerprint);

// Throws InputError unless they cover that time.
void require_times(const AirFile& file, const AirGrids& grids, double from, double until);

// Throws InputError if grids are missing within that time.
void refuse_gaps(const AirFile& file, std::span<const double> times, double from, double until);

}  // namespace flood
