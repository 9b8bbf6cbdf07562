#pragma once

#include "input/rain_file.hpp"
#include "input/terrain.hpp"

namespace flood {

// The rain of a netCDF file or Zarr store on some cells of the terrain, between two times. The file
// stays open, and its values are checked as they are read. Both throw InputError.
RainGrid read_rain_grid(const RainFile& file, const Terrain& terrain, const Window& cells,
                        double from, double until, Fingerprint& fingerprint);

// A fingerprint of where, when and in which unit that rain falls.
std::uint64_t rain_reading(const RainFile& file, const Terrain& terrain, double from, double until);

}  // namespace flood
