#pragma once

#include <ogrsf_frmts.h>

#include <optional>

#include "input/table_file.hpp"

namespace flood {

// A layer's features: a row with the text of each one's fields, and its shape, if it has one.
struct LineFeatures {
  Table table;
  std::vector<OGRGeometryUniquePtr> shapes;
};

// Throws InputError where GDAL would silently drop a feature, or change the number in `field`.
LineFeatures read_features(GDALDataset& dataset, OGRLayer& layer, std::optional<int> field);

}  // namespace flood
