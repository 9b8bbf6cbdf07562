#include "input/pixel_finder.hpp"

#include <algorithm>
#include <cmath>

#include "input/refuse.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

// Between nodes 5 km apart, a straight line strays from a projection by about half a metre.
constexpr Index kMostIntervals = 64;
constexpr double kPartsOfPixel = 4096;

// Empty if it is unknown.
OGRSpatialReference on_globe(OGRSpatialReference crs) {
  if (crs.IsLocal()) crs.Clear();
  if (!crs.IsEmpty()) crs.StripVertical();
  crs.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  return crs;
}

// GDAL calls the axes of any netCDF without a coordinate system degrees, so they must also fit.
OGRSpatialReference crs_of(const Raster& raster) {
  const StoredBand& band = raster.band();
  const Placement& map = raster.placement();
  if (band.crs.IsEmpty() && lower_case(band.axis_unit).starts_with("degrees_e") &&
      std::abs(map.west) <= 360 && std::abs(map.north) <= 90 + map.cell_height) {
    return on_globe(parse_crs("EPSG:4326", raster.file().path));
  }
  return on_globe(band.crs);
}

// From the terrain's map to the raster's. Returns whether that took PROJ.
bool convert(const Terrain& terrain, const Raster& raster, std::vector<double>& x,
             std::vector<double>& y) {
  const std::string& path = raster.file().path;
  const std::string& wkt = terrain.placement().crs_wkt;
  const auto ours = on_globe(wkt.empty() ? OGRSpatialReference() : parse_crs(wkt, path));
  const OGRSpatialReference theirs = crs_of(raster);
  if (ours.IsEmpty() && theirs.IsGeographic()) {
    refuse(path,
           "it is in degrees, and the terrain has no coordinate system. State that, as in "
           R"(terrain = {{ file = "...", crs = "EPSG:27700" }})");
  }
  if (ours.IsEmpty() || theirs.IsEmpty() || ours.IsSame(&theirs)) {
    const double metres = terrain.placement().metres_per_unit;
    const double size = theirs.IsEmpty()
                            ? unit_size(raster.band().axis_unit, kDistances).value_or(metres)
                            : theirs.GetLinearUnits();
    for (double& value : x) value *= metres / size;
    for (double& value : y) value *= metres / size;
    return false;
  }
  const GdalErrors errors;
  const std::unique_ptr<OGRCoordinateTransformation> transformation(
      OGRCreateCoordinateTransformation(&ours, &theirs));
  std::vector<int> done(x.size());
  if (transformation) {
    transformation->Transform(static_cast<int>(x.size()), x.data(), y.data(), nullptr, done.data());
  }
  if (std::ranges::count(done, 0) > 0) {
    refuse(path, "the terrain has no place in its coordinate system, {}: {}", theirs.GetName(),
           errors.first());
  }
  if (theirs.IsGeographic()) {
    // Longitudes may count to 180 or to 360, and must not jump within the terrain.
    double near = raster.placement().x(static_cast<double>(raster.grid().columns()) / 2);
    for (double& longitude : x) near = longitude += 360 * std::round((near - longitude) / 360);
  }
  return true;
}

}  // namespace

PixelFinder::PixelFinder(const Terrain& terrain, const Raster& raster)
    : spacing_(kStripColumns * (std::max(terrain.grid().rows(), terrain.grid().columns()) /
                                    (kStripColumns * kMostIntervals) +
                                1)),
      across_((terrain.grid().columns() - 1) / spacing_ + 2) {
  const Window grid = terrain.grid();
  for_each_cell({0, 0, (grid.rows() - 1) / spacing_ + 2, across_}, [&](Index row, Index column) {
    columns_.push_back(terrain.placement().x(static_cast<double>(column * spacing_) + 0.5));
    rows_.push_back(terrain.placement().y(static_cast<double>(row * spacing_) + 0.5));
  });
  const bool took_proj = convert(terrain, raster, columns_, rows_);
  const auto settled = [&](double pixels) {
    pixels = std::clamp(pixels, -1e9, 1e9);
    return took_proj ? std::round(pixels * kPartsOfPixel) / kPartsOfPixel : pixels;
  };
  const Placement& map = raster.placement();
  const double terrain_x = columns_[0];
  const double terrain_y = rows_[0];
  for (double& x : columns_) x = settled(map.column(x));
  for (double& y : rows_) y = settled(map.row(y));

  const auto width = static_cast<double>(raster.grid().columns());
  if (crs_of(raster).IsGeographic() && std::abs(360 / map.cell_width - width) < 0.1) {
    columns_around_globe_ = raster.grid().columns();
  }
  Window touched;
  for_each_cell({0, 0, 3, 3}, [&](Index down, Index across) {
    const auto [row, column] =
        (*this)((grid.rows() - 1) * down / 2, (grid.columns() - 1) * across / 2);
    touched = touched | Window{row, column, row + 1, column + 1};
  });
  if (columns_around_globe_ > 0) touched = {touched.top, 0, touched.bottom, 1};
  if (!(touched & raster.grid()).empty()) return;
  refuse(raster.file().path,
         "it spans x = {:.8g} to {:.8g} and y = {:.8g} to {:.8g}, and the terrain lies off it, at "
         "x = {:.8g}, y = {:.8g}. If its coordinate system is wrong or missing, state {}",
         map.west, map.x(width), map.y(static_cast<double>(raster.grid().rows())), map.north,
         terrain_x, terrain_y, raster.file().stating(R"(crs = "EPSG:CODE")"));
}

Pixel PixelFinder::operator()(Index row, Index column) const {
  const Index node = row / spacing_ * across_ + column / spacing_;
  const double down = static_cast<double>(row % spacing_) / static_cast<double>(spacing_);
  const double along = static_cast<double>(column % spacing_) / static_cast<double>(spacing_);
  const auto find = [&](const std::vector<double>& nodes) {
    constexpr double kRounding = 1e-9;  // so that centres on a pixel's edge all go one way
    const double west = nodes[node] + down * (nodes[node + across_] - nodes[node]);
    const double east = nodes[node + 1] + down * (nodes[node + 1 + across_] - nodes[node + 1]);
    return static_cast<Index>(std::floor(west + along * (east - west) + kRounding));
  };
  return {find(rows_), find(columns_)};
}

void PixelFinder::add_to(Fingerprint& fingerprint) const {
  fingerprint.add(rows_);
  fingerprint.add(columns_);
}

}  // namespace flood
