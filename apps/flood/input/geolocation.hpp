#pragma once

#include "input/projection.hpp"

namespace flood {

// Turns longitudes and latitudes into the coordinates of a raster whose pixels each have theirs.
// Beyond its edges, their trend goes on. Throws InputError.
void locate_among_pixels(const Raster& raster, MapPoints& points);

}  // namespace flood
