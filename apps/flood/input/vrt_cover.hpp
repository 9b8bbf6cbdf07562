#pragma once

#include "input/gdal.hpp"

namespace flood {

// A VRT reads as 0 wherever it has no value, unless it declares NODATA, and passes that on to the
// VRTs and warps that are made from it. This gives a twin of it that reads as NaN there. Null for
// a raster that needs none.
GDALDatasetUniquePtr cover_of(GDALDataset& dataset);

// A twin of a VRT whose averages leave no cell unset. Null for a raster that needs none.
GDALDatasetUniquePtr mended(GDALDataset& dataset);

}  // namespace flood
