#pragma once

#include "input/raster.hpp"

namespace flood {

// The placement of a terrain, with the length on the ground of its map's unit. Throws InputError
// unless its cells are squares on the ground, with their sides along the map's axes.
Placement place_on_ground(const Raster& terrain);

// The options that tell gdalwarp to turn `raster` into the coordinate system of `terrain`.
std::string same_crs_options(const Raster& raster, const Raster& terrain);

// Throws InputError if heights or depths have no unit, on a map in feet.
void require_unit(const Raster& lengths, const Placement& map);

// How far the terrain's corners move, in the map's unit, when their coordinates are taken for those
// of another raster's system. 0 unless both have a projection.
double distance_between_systems(const Raster& terrain, const Raster& other);

}  // namespace flood
