#include "input/map_units.hpp"

#include <cmath>
#include <numbers>

#include "input/refuse.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

// National grids stay within this, and so do the equal-area grids of Europe and the United States.
constexpr double kGreatestStretch = 0.025;
// Terrains in degrees have smaller cells than this.
constexpr double kLeastCellInMetres = 0.5;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;

struct Point {
  double x;
  double y;
};

Point centre_of(const Raster& raster) {
  const auto [x, x_step, row_skew, y, column_skew, y_step] = raster.band().transform;
  const double column = static_cast<double>(raster.grid().columns()) / 2;
  const double row = static_cast<double>(raster.grid().rows()) / 2;
  return {x + x_step * column + row_skew * row, y + column_skew * column + y_step * row};
}

std::string name_of(OGRSpatialReference crs) {
  crs.StripVertical();
  if (crs.GetAuthorityName(nullptr) != nullptr) {
    return fmt::format("{}:{}", crs.GetAuthorityName(nullptr), crs.GetAuthorityCode(nullptr));
  }
  char* text = nullptr;
  crs.exportToProj4(&text);
  std::string name = fmt::format("'{}'", text != nullptr ? text : "");
  CPLFree(text);
  return name;
}

// GDAL's tools do not see a coordinate system that the scenario states, nor all those of arrays.
std::string source_option(const Raster& raster) {
  const StoredBand& band = raster.band();
  if (band.crs.IsEmpty() || (band.array_name.empty() && raster.file().crs.empty())) return "";
  return fmt::format("-s_srs {} ", name_of(band.crs));
}

std::string to_utm(const Raster& terrain, const Point& degrees) {
  const auto zone = static_cast<int>(std::fmod(degrees.x + 540, 360) / 6) + 1;
  const std::string source =
      terrain.band().crs.IsEmpty() ? "-s_srs EPSG:4326 " : source_option(terrain);
  const std::string target = fmt::format("EPSG:{}", (degrees.y < 0 ? 32700 : 32600) + zone);
  return fmt::format("{}, with all positions in {}.",
                     terrain.warp_remedy(source + "-t_srs " + target), target);
}

// PROJ says where a step east and a step north on the map end on the ellipsoid.
void refuse_stretch(const Raster& terrain) {
  const OGRSpatialReference& crs = terrain.band().crs;
  OGRSpatialReference globe;
  globe.CopyGeogCSFrom(&crs);
  globe.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  const std::unique_ptr<OGRCoordinateTransformation> inverse(
      OGRCreateCoordinateTransformation(&crs, &globe));
  const Point centre = centre_of(terrain);
  const double metre = 1 / crs.GetLinearUnits();
  std::array x{centre.x, centre.x + metre, centre.x};
  std::array y{centre.y, centre.y, centre.y + metre};
  const std::string accept = terrain.file().stating(R"(map_unit = "m")");
  if (!inverse || inverse->Transform(3, x.data(), y.data()) == 0) {
    refuse(terrain.file().path,
           "it lies outside its coordinate system, {}. State the right crs, or {}", crs.GetName(),
           accept);
  }
  const double radians = globe.GetAngularUnits();
  const double squared_eccentricity = globe.GetSquaredEccentricity();
  const double bulge = 1 - squared_eccentricity * std::pow(std::sin(y[0] * radians), 2);
  const double radius = globe.GetSemiMajor() / std::sqrt(bulge);
  for (const int step : {1, 2}) {
    const double east = std::remainder((x[step] - x[0]) * radians, 2 * std::numbers::pi) * radius *
                        std::cos(y[0] * radians);
    const double north = (y[step] - y[0]) * radians * radius * (1 - squared_eccentricity) / bulge;
    const double ground = std::hypot(east, north);
    if (std::abs(ground - 1) <= kGreatestStretch) continue;
    refuse(
        terrain.file().path, "in its coordinate system, {}, a metre is {:.3f} m on the ground. {}",
        crs.GetName(), ground,
        to_utm(terrain, {x[0] * radians / kRadiansPerDegree, y[0] * radians / kRadiansPerDegree}));
  }
}

double unit_without_crs(const Raster& terrain) {
  const std::string& unit = terrain.band().axis_unit;
  if (const auto size = unit_size(unit, kDistances)) return *size;
  const Placement& map = terrain.placement();
  const Point centre = centre_of(terrain);
  const RasterFile& file = terrain.file();
  const std::string in_metres = file.stating(R"(map_unit = "m")");
  // GDAL calls the axes of any netCDF without a coordinate system degrees.
  const bool on_globe = std::abs(centre.x) <= 360 && std::abs(centre.y) <= 90;
  const bool says_degrees = lower_case(unit).starts_with("deg");
  if (says_degrees && on_globe) {
    refuse(file.path, "it is in degrees, not metres. {}", to_utm(terrain, centre));
  }
  if (!unit.empty() && !says_degrees) {
    refuse(file.path, "\"{:.60}\" is no known unit of its coordinates. State it, as in {}", unit,
           in_metres);
  }
  // A laboratory's grid starts at its own origin, where the globe has only sea.
  const double south = map.y(static_cast<double>(terrain.grid().rows()));
  const bool from_origin = std::abs(map.west) <= map.cell_width &&
                           std::min(std::abs(south), std::abs(map.north)) <= map.cell_height;
  if (on_globe && !from_origin && map.cell_width < kLeastCellInMetres) {
    refuse(
        file.path,
        "it has no coordinate system, and cells of {:.6g} look like degrees. If they are metres, "
        "state {}. If they are degrees: {}",
        map.cell_width, in_metres, to_utm(terrain, centre));
  }
  return 1;
}

double map_unit(const Raster& terrain) {
  const OGRSpatialReference& crs = terrain.band().crs;
  if (terrain.file().map_unit) return *terrain.file().map_unit;
  if (crs.IsGeographic()) {
    refuse(terrain.file().path, "it is in degrees, not metres. {}",
           to_utm(terrain, centre_of(terrain)));
  }
  if (crs.IsProjected()) refuse_stretch(terrain);
  return crs.IsProjected() || crs.IsLocal() ? crs.GetLinearUnits() : unit_without_crs(terrain);
}

}  // namespace

void require_unit(const Raster& lengths, const Placement& map) {
  if (map.metres_per_unit >= 1 || lengths.heights().unit) return;
  refuse(lengths.file().path,
         "its coordinates are in units of {:.4g} m, and it does not say what its heights are in. "
         "State that, as in {}",
         map.metres_per_unit, lengths.file().stating(R"(unit = "ft")"));
}

Placement place_on_ground(const Raster& terrain) {
  const RasterFile& file = terrain.file();
  Placement map = terrain.placement();
  map.metres_per_unit = map_unit(terrain);
  if (terrain.band().crs.IsGeographic()) map.crs_wkt.clear();  // the scenario has overruled it
  require_unit(terrain, map);
  if (terrain.is_rotated()) refuse(file.path, "it is rotated. {}.", terrain.warp_remedy(""));
  if (std::abs(map.cell_width / map.cell_height - 1) > 1e-3) {
    const double side = std::min(map.cell_width, map.cell_height);
    refuse(
        file.path, "its cells of {:.6g} by {:.6g} are not square. {}.", map.cell_width,
        map.cell_height,
        terrain.warp_remedy(fmt::format("{0}-tr {1:.6g} {1:.6g}", source_option(terrain), side)));
  }
  return map;
}

double distance_between_systems(const Raster& terrain, const Raster& other) {
  OGRSpatialReference ours = terrain.band().crs;
  OGRSpatialReference theirs = other.band().crs;
  if (!ours.IsProjected() || !theirs.IsProjected()) return 0;
  ours.StripVertical();
  theirs.StripVertical();
  if (ours.IsSame(&theirs)) return 0;
  for (OGRSpatialReference* crs : {&ours, &theirs})
    crs->SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  const std::unique_ptr<OGRCoordinateTransformation> transformation(
      OGRCreateCoordinateTransformation(&ours, &theirs));
  const Placement& map = terrain.placement();
  const std::array x{map.west, map.x(static_cast<double>(terrain.grid().columns()))};
  const std::array y{map.north, map.y(static_cast<double>(terrain.grid().rows()))};
  std::array moved_x = x;
  std::array moved_y = y;
  if (!transformation || transformation->Transform(2, moved_x.data(), moved_y.data()) == 0)
    return HUGE_VAL;
  return std::max(std::hypot(moved_x[0] - x[0], moved_y[0] - y[0]),
                  std::hypot(moved_x[1] - x[1], moved_y[1] - y[1]));
}

std::string same_crs_options(const Raster& raster, const Raster& terrain) {
  const OGRSpatialReference& ours = terrain.band().crs;
  const OGRSpatialReference& theirs = raster.band().crs;
  if (ours.IsEmpty() || theirs.IsEmpty() || name_of(ours) == name_of(theirs)) return "";
  return fmt::format("{}-t_srs {} ", source_option(raster), name_of(ours));
}

}  // namespace flood
