#include "input/mosaic.hpp"

#include <cpl_minixml.h>

#include <cmath>
#include <filesystem>

#include "input/refuse.hpp"
#include "input/units.hpp"

namespace flood {

Mosaic::Mosaic(GDALDataset& dataset) : scale_(dataset.GetRasterBand(1)->GetScale()) {
  const auto folder = std::filesystem::path(dataset.GetDescription()).parent_path();
  const CPLStringList sources(dataset.GetRasterBand(1)->GetMetadata("vrt_sources"), FALSE);
  for (int index = 0; index < sources.size(); ++index) {
    const CPLXMLTreeCloser source(CPLParseXMLString(CPLParseNameValue(sources[index], nullptr)));
    const auto text = [&](const char* key, const char* otherwise = "") {
      return std::string(CPLGetXMLValue(source.get(), key, otherwise));
    };
    const double top = CPLAtof(text("DstRect.yOff").c_str());
    const double left = CPLAtof(text("DstRect.xOff").c_str());
    const double bottom = top + CPLAtof(text("DstRect.ySize", "2e9").c_str());
    const double right = left + CPLAtof(text("DstRect.xSize", "2e9").c_str());
    const bool relative = text("SourceFilename.relativeToVRT") == "1";
    tiles_.push_back(
        {(relative ? folder : "") / text("SourceFilename"),
         {std::llround(top), std::llround(left), std::llround(bottom), std::llround(right)},
         text("ScaleRatio", "1") != "1" || !text("LUT").empty()});
  }
}

void Mosaic::require(const Heights& heights, const Window& window, const RasterFile& file) {
  for (Tile& tile : tiles_) {
    if (tile.settled || (tile.cells & window).empty()) continue;
    // Reading the mosaic reports a tile that is missing.
    const GDALDatasetUniquePtr dataset(GDALDataset::Open(tile.path.c_str(), GDAL_OF_RASTER));
    if (dataset && dataset->GetRasterCount() > 0 &&
        dataset->GetRasterBand(1)->GetScale() == scale_) {
      const OGRSpatialReference* crs = dataset->GetSpatialRef();
      RasterFile unstated = file;
      unstated.path = tile.path;
      // A stated unit can stand in for one that is unknown, but cannot mend a mix of two.
      if (unit_size(dataset->GetRasterBand(1)->GetUnitType(), kHeights)) unstated.unit.reset();
      const Heights own =
          heights_of(*dataset, crs != nullptr ? *crs : OGRSpatialReference(), unstated);
      if ((own.unit && !same_size(*own.unit, heights.unit.value_or(1))) ||
          (own.downwards && !heights.downwards)) {
        refuse(file.path,
               "it is read with {}, but its tile {} has {}. If all tiles have, state that: {}. If "
               "not, convert those that differ.",
               heights.statement(), tile.path, own.statement(), file.stating(own.statement()));
      }
    }
    tile.settled = true;
  }
}

void Mosaic::blank_gaps(const Plane<double>& values) const {
  if (tiles_.empty()) return;
  std::vector<std::uint8_t> covered(values.window.size());
  const Plane<std::uint8_t> plane{covered.data(), values.window};
  for (const Tile& tile : tiles_) {
    const Window cells = tile.cells & values.window;
    for (Index row = cells.top; row < cells.bottom; ++row) {
      std::fill_n(plane.at(row, cells.left), cells.columns(), 1);
    }
  }
  for (std::size_t cell = 0; cell < covered.size(); ++cell) {
    if (covered[cell] == 0) values.data[cell] = std::nan("");
  }
}

}  // namespace flood
