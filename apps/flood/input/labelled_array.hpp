#pragma once

#include "input/raster_file.hpp"

namespace flood {

// NetCDF and Zarr. GDAL's plain view of them takes the last dimension for x, whatever it is called,
// and misses most of what xarray and the CF conventions say of a grid. So they are read as arrays.
bool holds_labelled_arrays(const std::string& path);
StoredBand open_labelled_array(const RasterFile& file);

}  // namespace flood
