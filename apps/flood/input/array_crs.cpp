#include "input/array_crs.hpp"

#include <cmath>
#include <regex>

#include "input/refuse.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

using Array = LabelledArray::Array;

double number_of(const GDALMDArray& mapping, const char* name) {
  const auto found = mapping.GetAttribute(name);
  return found ? found->ReadAsDouble() : 0;
}

// Of a weather model, whose pole lies elsewhere. GDAL's arrays do not know it.
OGRSpatialReference rotated_globe(const GDALMDArray& mapping, const std::string& path) {
  OGRSpatialReference crs = parse_crs("EPSG:4326", path);
  crs.SetDerivedGeogCRSWithPoleRotationNetCDFCFConvention(
      "Rotated pole", number_of(mapping, "grid_north_pole_latitude"),
      number_of(mapping, "grid_north_pole_longitude"),
      number_of(mapping, "north_pole_grid_longitude"));
  return crs;
}

// CF gives a false origin in the unit of the axes, and GDAL takes it for metres. So do some files,
// whose origin would otherwise lie off the Earth.
OGRSpatialReference with_false_origin(OGRSpatialReference crs, const GDALMDArray& mapping,
                                      const std::string& axis_unit) {
  constexpr double kFarthestOrigin = 2e7;
  const double size = unit_size(axis_unit, kDistances).value_or(1);
  const double east = number_of(mapping, SRS_PP_FALSE_EASTING);
  const double north = number_of(mapping, SRS_PP_FALSE_NORTHING);
  if (size == 1 || !crs.IsProjected() || (east == 0 && north == 0)) return crs;
  const double metres = std::hypot(east, north) * size > kFarthestOrigin ? 1 : size;
  crs.SetNormProjParm(SRS_PP_FALSE_EASTING, east * metres);
  crs.SetNormProjParm(SRS_PP_FALSE_NORTHING, north * metres);
  return crs;
}

// GDAL reads CF's projections only from netCDF. These are the weather models'. Nothing if the
// mapping has any number that is not known here.
std::optional<std::string> in_words_of_proj(const GDALMDArray& mapping) {
  static const std::map<std::string, std::string> words{
      {"lambert_conformal_conic", "lcc"},
      {"lambert_azimuthal_equal_area", "laea"},
      {"albers_conical_equal_area", "aea"},
      {"polar_stereographic", "stere"},
      {"standard_parallel", "lat_1"},
      {"latitude_of_projection_origin", "lat_0"},
      {"longitude_of_projection_origin", "lon_0"},
      {"longitude_of_central_meridian", "lon_0"},
      {"straight_vertical_longitude_from_pole", "lon_0"},
      {"scale_factor_at_projection_origin", "k_0"},
      {"false_easting", "x_0"},
      {"false_northing", "y_0"},
      {"earth_radius", "R"},
      {"semi_major_axis", "a"},
      {"semi_minor_axis", "b"},
      {"inverse_flattening", "rf"},
      {"longitude_of_prime_meridian", "pm"}};
  const auto kind = words.find(attribute(mapping, "grid_mapping_name"));
  if (kind == words.end()) return std::nullopt;
  std::string text = "+proj=" + kind->second;
  for (const auto& one : mapping.GetAttributes()) {
    const auto word = words.find(one->GetName());
    if ((word != words.end()) != (one->GetDataType().GetClass() == GEDTC_NUMERIC))
      return std::nullopt;
    if (word == words.end()) continue;
    const std::vector<double> numbers = one->ReadAsDoubleArray();
    if (numbers.empty()) return std::nullopt;
    if (word->second != "rf" || numbers[0] != 0)
      text += fmt::format(" +{}={}", word->second, numbers[0]);
    if (word->second == "lat_1")
      text += fmt::format(" +{}={}", kind->second == "stere" ? "lat_ts" : "lat_2", numbers.back());
  }
  const bool has_origin = text.find("lat_0") != text.npos && text.find("lon_0") != text.npos;
  return has_origin ? std::optional(text) : std::nullopt;
}

}  // namespace

// GDAL knows its own attribute, and netCDF's projections. The rest are rioxarray's and the radars'.
OGRSpatialReference find_crs(const LabelledArray& cube, const RasterFile& file,
                             const std::string& axis_unit) {
  const GDALMDArray& array = cube.array();
  const std::string named = attribute(array, "grid_mapping");
  for (const std::string& name : {named, std::string("spatial_ref"), std::string("crs")}) {
    const Array holder = cube.variable(name);
    if (!holder) continue;
    for (const char* key : {"crs_wkt", "spatial_ref"}) {
      const std::string text = attribute(*holder, key);
      if (!text.empty()) return parse_crs(text, file.path);
    }
  }
  const Array mapping = cube.variable(named);
  if (const auto crs = array.GetSpatialRef())
    return mapping ? with_false_origin(*crs, *mapping, axis_unit) : *crs;
  for (const GDALIHasAttribute* owner : cube.describers()) {
    const std::string text = attribute(*owner, "crs");
    if (!text.empty()) return parse_crs(text, file.path);
  }
  if (!mapping || file.map_unit) return OGRSpatialReference();
  const std::string kind = attribute(*mapping, "grid_mapping_name");
  if (kind == "latitude_longitude") return parse_crs("EPSG:4326", file.path);
  if (kind == "rotated_latitude_longitude") return rotated_globe(*mapping, file.path);
  for (const auto& other : mapping->GetAttributes()) {
    const std::string text = attribute(*mapping, other->GetName().c_str());
    if (text.starts_with("+proj=")) return parse_crs(text, file.path);
  }
  if (const auto text = in_words_of_proj(*mapping))
    return with_false_origin(parse_crs(*text, file.path), *mapping, axis_unit);
  refuse(file.path,
         "its grid mapping \"{}\" has no crs_wkt. State its coordinate system, by a code or as "
         "\"+proj=...\": {}",
         named, file.stating(R"(crs = "EPSG:CODE")"));
}

std::string sign_of_system(const LabelledArray& cube) {
  // xarray drops the mapping from a selection of variables, and keeps the attribute.
  if (const std::string named = attribute(cube.array(), "grid_mapping"); !named.empty())
    return fmt::format("it lacks its grid mapping \"{:.60}\"", named);
  static const std::regex key(
      R"((.*_)?((py)?proj(ection|str(ing)?|def|\.?4(string)?)?|epsg|[cs]rs|wkt)(_.*)?|esri_pe_string|)"
      "spatial_ref(erence)?|coord(inate)?_?sys(tem)?|grid_mapping.*|GRIB_gridType",
      std::regex::icase);
  for (const GDALIHasAttribute* owner : cube.describers()) {
    for (const auto& one : owner->GetAttributes()) {
      if (std::regex_match(one->GetName().substr(0, 60), key))
        return fmt::format("its attribute \"{}\" is not understood", one->GetName());
    }
  }
  for (const Array& other : cube.variables()) {
    if (other->GetAttribute("grid_mapping_name") ||
        std::regex_match(other->GetName().substr(0, 60), key))
      return fmt::format("its grids do not name \"{}\" as their grid_mapping", other->GetName());
  }
  return "";
}

}  // namespace flood
