#pragma once

#include "input/raster_file.hpp"

namespace flood {

// How a raster's values become metres upwards.
struct Heights {
  std::optional<double> unit;  // in metres, if anybody says
  bool downwards = false;

  double factor() const { return unit.value_or(1) * (downwards ? -1 : 1); }

  // As a scenario would state it.
  std::string statement() const;
};

// What the scenario states, or else what the band, its coordinate system and its attributes say.
// Throws InputError if they disagree, or name a unit that is no length.
Heights heights_of(GDALDataset& dataset, const OGRSpatialReference& crs, const RasterFile& file,
                   const std::vector<std::string>& hidden_units = {});

}  // namespace flood
