// What a netCDF file or a Zarr store says of where an array lies on the globe.
#pragma once

#include "input/labelled_array.hpp"

namespace flood {

// Empty if it finds none. Throws InputError.
OGRSpatialReference find_crs(const LabelledArray& cube, const RasterFile& file,
                             const std::string& axis_unit);

// Where that finds none: whatever shows that the array has a system all the same, or else nothing.
std::string sign_of_system(const LabelledArray& cube);

}  // namespace flood
