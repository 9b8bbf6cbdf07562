#include "output/geotiff.hpp"

#include <array>

#include "output/staging.hpp"

namespace flood {

GeoTiff::GeoTiff(std::filesystem::path path, const Scenario& scenario, const Layer& layer)
    : path_(std::move(path)) {
  start_gdal();
  CPLErrorReset();
  const Problem& problem = scenario.problem;
  CPLStringList options;
  options.SetNameValue("TILED", "YES")
      .SetNameValue("BLOCKYSIZE", std::to_string(strip_rows(problem.columns)).c_str())
      .SetNameValue("COMPRESS", "DEFLATE")
      .SetNameValue("ZLEVEL", "1")
      .SetNameValue("PREDICTOR", "3")
      .SetNameValue("BIGTIFF", "IF_SAFER");
  dataset_.reset(GetGDALDriverManager()->GetDriverByName("GTiff")->Create(
      path_.c_str(), static_cast<int>(problem.columns), static_cast<int>(problem.rows), 1,
      GDT_Float32, options.List()));
  if (!dataset_) cannot_write(path_, CPLGetLastErrorMsg());

  const Placement& map = scenario.placement;
  std::array<double, 6> transform{map.west, map.cell_width, 0, map.north, 0, -map.cell_height};
  dataset_->SetGeoTransform(transform.data());
  dataset_->SetProjection(map.crs_wkt.c_str());
  GDALRasterBand* band = dataset_->GetRasterBand(1);
  band->SetDescription(layer.description);
  band->SetUnitType(layer.unit);
  band->SetNoDataValue(kNoData);
  check();
}

// Tiles bypass GDAL's cache, from which any other thread could push them out in any order.
void GeoTiff::write_strip(const Window& strip, std::span<const float> values) {
  CPLErrorReset();
  GDALRasterBand* band = dataset_->GetRasterBand(1);
  int columns = 0;
  int rows = 0;
  band->GetBlockSize(&columns, &rows);
  for (Index left = 0; left < strip.right; left += columns) {
    std::vector<float> tile = tile_of({values.data(), strip}, left, rows, columns);
    if (band->WriteBlock(static_cast<int>(left / columns), static_cast<int>(strip.top / rows),
                         tile.data()) != CE_None) {
      cannot_write(path_, CPLGetLastErrorMsg());
    }
  }
  check();
}

void GeoTiff::close() {
  CPLErrorReset();
  dataset_.reset();
  check();
}

void GeoTiff::check() const {
  if (CPLGetLastErrorType() >= CE_Failure) cannot_write(path_, CPLGetLastErrorMsg());
}

}  // namespace flood
