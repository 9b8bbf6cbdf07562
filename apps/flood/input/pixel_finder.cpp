#include "input/pixel_finder.hpp"

#include <algorithm>
#include <cmath>

#include "input/geolocation.hpp"
#include "input/labelled_array.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

constexpr double kPartsOfPixel = 4096;

// From the terrain's map to the raster's. Returns whether that took PROJ.
bool convert(const Terrain& terrain, const Raster& raster, MapPoints& points) {
  auto& [x, y] = points;
  const std::string& path = raster.file().path;
  const OGRSpatialReference theirs = crs_of(raster);
  const OGRSpatialReference ours = crs_of(terrain, theirs, path);
  if (ours.IsEmpty() || theirs.IsEmpty() || ours.IsSame(&theirs)) {
    const double metres = terrain.placement().metres_per_unit;
    const double size = theirs.IsEmpty()
                            ? unit_size(raster.band().axis_unit, kDistances).value_or(metres)
                            : theirs.GetLinearUnits();
    for (double& value : x) value *= metres / size;
    for (double& value : y) value *= metres / size;
    return false;
  }
  if (const auto failure = reproject(points, ours, theirs)) {
    refuse(path, "the terrain has no place in its coordinate system, {}: {}", theirs.GetName(),
           *failure);
  }
  if (theirs.IsGeographic()) {
    // Longitudes may count to 180 or to 360, and must not jump within the terrain.
    double near = raster.placement().x(static_cast<double>(raster.grid().columns()) / 2);
    for (double& longitude : x) near = longitude += 360 * std::round((near - longitude) / 360);
  }
  return true;
}

// A raster with no system lies on the terrain's map, as `points` do, only if it says nothing else.
// Returns whether its longitudes and latitudes have moved them.
bool follow_degrees(const Terrain& terrain, const Raster& raster, MapPoints located,
                    MapPoints& points) {
  constexpr double kShiftOfDatum = 300;  // m
  const RasterFile& file = raster.file();
  const StoredBand& band = raster.band();
  if (!band.degrees[0]) {
    if (band.unknown_system.empty() || !crs_of(raster).IsEmpty()) return false;
    if (crs_of(terrain, OGRSpatialReference(), file.path).IsEmpty()) return false;
    refuse(file.path, R"({}. State its coordinate system, by a code or as "+proj=...": {})",
           band.unknown_system, file.stating(R"(crs = "EPSG:CODE")"));
  }
  const OGRSpatialReference globe = on_globe(parse_crs("EPSG:4326", file.path));
  const OGRSpatialReference ours =
      crs_of(terrain, band.has_axes ? OGRSpatialReference() : globe, file.path);
  if (ours.IsEmpty()) return false;
  if (const auto failure = reproject(located, ours, globe))
    refuse(file.path, "the terrain has no place on the globe: {}", *failure);
  locate_among_pixels(raster, located);
  const double metres =
      crs_of(raster).IsGeographic()
          ? 1e5
          : unit_size(band.axis_unit, kDistances).value_or(terrain.placement().metres_per_unit);
  if (band.has_axes &&
      std::hypot(located.x[0] - points.x[0], located.y[0] - points.y[0]) * metres < kShiftOfDatum)
    return false;
  points = std::move(located);
  return true;
}

}  // namespace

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

PixelFinder::PixelFinder(const Terrain& terrain, const Raster& raster) : lattice_(terrain.grid()) {
  const Window grid = terrain.grid();
  MapPoints points = lattice_.centres(terrain.placement());
  const bool took_proj = convert(terrain, raster, points);
  follows_degrees_ = follow_degrees(terrain, raster, lattice_.centres(terrain.placement()), points);
  const auto settled = [&](double pixels) {
    pixels = std::clamp(pixels, -1e9, 1e9);
    return took_proj || follows_degrees_ ? std::round(pixels * kPartsOfPixel) / kPartsOfPixel
                                         : pixels;
  };
  const Placement& map = raster.placement();
  for (const double x : points.x) columns_.push_back(settled(map.column(x)));
  for (const double y : points.y) rows_.push_back(settled(map.row(y)));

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
         points.x[0], points.y[0], raster.file().stating(R"(crs = "EPSG:CODE")"));
}

GridPoint PixelFinder::place_of(Index row, Index column) const {
  return {lattice_.between(rows_, row, column), lattice_.between(columns_, row, column)};
}

Pixel PixelFinder::operator()(Index row, Index column) const {
  constexpr double kRounding = 1e-9;  // so that centres on a pixel's edge all go one way
  const GridPoint place = place_of(row, column);
  return {static_cast<Index>(std::floor(place.row + kRounding)),
          static_cast<Index>(std::floor(place.column + kRounding))};
}

void PixelFinder::add_to(Fingerprint& fingerprint) const {
  fingerprint.add(rows_);
  fingerprint.add(columns_);
}

}  // namespace flood
