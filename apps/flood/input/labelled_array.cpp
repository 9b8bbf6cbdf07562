#include "input/labelled_array.hpp"

#include <cmath>
#include <filesystem>
#include <numeric>
#include <regex>

#include "input/classic_netcdf.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;
using Array = std::shared_ptr<GDALMDArray>;

// Coordinates are often rounded. Floats may be out by more: they resolve half a metre of a
// northing.
constexpr double kUnevenCells = 0.05;

Array choose_array(const GDALGroup& group, const RasterFile& file, const std::string& name) {
  if (!name.empty()) {
    if (Array array = group.OpenMDArrayFromFullname(name.starts_with('/') ? name : "/" + name)) {
      return array;
    }
  }
  static const std::regex coordinates(R"(lat(itude)?|lon(gitude)?|.*_(bnds|bounds))");
  std::vector<std::string> grids = group.GetMDArrayNames();
  std::erase_if(grids, [&](const std::string& grid) {
    const Array array = group.OpenMDArray(grid);
    return !array || array->GetDimensionCount() < 2 || std::regex_match(grid, coordinates);
  });
  if (grids.empty()) refuse(file.path, "it holds no array of two dimensions");
  if (grids.size() > 1 || !name.empty()) {
    refuse(file.path, "its arrays are {:.200}. Choose one in the scenario: {}",
           fmt::to_string(fmt::join(grids, ", ")),
           file.stating(fmt::format("variable = {:?}", grids[0])));
  }
  return group.OpenMDArray(grids[0]);
}

std::optional<std::size_t> find_axis(const GDALMDArray& array, const char* type,
                                     const char* names) {
  const std::regex pattern(names, std::regex::icase);
  const auto& dimensions = array.GetDimensions();
  const auto found = std::ranges::find_if(dimensions, [&](const auto& dimension) {
    const bool horizontal = dimension->GetType().starts_with("HORIZONTAL");
    return horizontal ? dimension->GetType() == type
                      : std::regex_match(dimension->GetName(), pattern);
  });
  if (found == dimensions.end()) return std::nullopt;
  return found - dimensions.begin();
}

struct Axis {
  double edge;  // of the first cell
  double step;
  std::string unit;
};

Axis read_axis(const GDALDimension& dimension, const std::string& path) {
  const Array variable = dimension.GetIndexingVariable();
  const std::vector<double> centres = variable ? numbers_of(*variable) : std::vector<double>();
  const std::size_t count = centres.size();
  if (count < 2 || count != dimension.GetSize()) {
    refuse(
        path,
        "it has no position or cell size. Give its dimension \"{}\" a variable of the same name, "
        "with the coordinates of at least two cells' centres.",
        dimension.GetName());
  }
  const double step = (centres.back() - centres.front()) / static_cast<double>(count - 1);
  const bool is_single = variable->GetDataType().GetNumericDataType() == GDT_Float32;
  const double rounding =
      is_single ? 0x1p-23 * std::max(std::abs(centres.front()), std::abs(centres.back())) : 0;
  const double allowed = std::clamp(rounding, kUnevenCells * std::abs(step), std::abs(step));
  for (std::size_t cell = 0; cell < count; ++cell) {
    const double off = centres[cell] - (centres.front() + step * static_cast<double>(cell));
    if (std::abs(off) < allowed) continue;
    refuse(
        path,
        "its coordinates \"{}\" are not evenly spaced, as at {}. Interpolate it to a regular grid.",
        dimension.GetName(), centres[cell]);
  }
  static const std::regex longitude("lon(gitude)? (deg.*)?|.* degrees?_?e.*", std::regex::icase);
  const bool is_longitude = std::regex_match(
      fmt::format("{:.20} {:.20}", dimension.GetName(), variable->GetUnit()), longitude);
  return {centres.front() - step / 2, step, is_longitude ? "degrees_east" : variable->GetUnit()};
}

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

// GDAL knows its own attribute, and netCDF's projections. The rest are rioxarray's and the radars'.
OGRSpatialReference find_crs(const GDALGroup& group, const GDALMDArray& array,
                             const RasterFile& file, const std::string& axis_unit) {
  const std::string named = attribute(array, "grid_mapping");
  for (const std::string& name : {named, std::string("spatial_ref"), std::string("crs")}) {
    const Array holder = name.empty() ? nullptr : group.OpenMDArray(name);
    if (!holder) continue;
    for (const char* key : {"crs_wkt", "spatial_ref"}) {
      const std::string text = attribute(*holder, key);
      if (!text.empty()) return parse_crs(text, file.path);
    }
  }
  const Array mapping = named.empty() ? nullptr : group.OpenMDArray(named);
  if (const auto crs = array.GetSpatialRef())
    return mapping ? with_false_origin(*crs, *mapping, axis_unit) : *crs;
  for (const std::string& text : {attribute(array, "crs"), attribute(group, "crs")}) {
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
  refuse(file.path,
         "its grid mapping \"{}\" has no crs_wkt. State its coordinate system, by a code or as "
         "\"+proj=...\": {}",
         named, file.stating(R"(crs = "EPSG:CODE")"));
}

bool counts_members(const GDALDimension& dimension) {
  static const std::regex names("reali[sz]ation|number|(ens(emble)?_?)?(member|mem)?s?",
                                std::regex::icase);
  const Array variable = dimension.GetIndexingVariable();
  return std::regex_match(dimension.GetName(), names) ||
         (variable && attribute(*variable, "standard_name") == "realization");
}

// Members that the file does not number count from 0.
Index place_of_member(const GDALDimension& dimension, const RasterFile& file) {
  const Array variable = dimension.GetIndexingVariable();
  std::vector<double> numbers(dimension.GetSize());
  std::iota(numbers.begin(), numbers.end(), 0);
  if (variable && variable->GetDataType().GetClass() == GEDTC_NUMERIC)
    numbers = numbers_of(*variable);
  if (std::ranges::count(numbers, *file.member) != 1) {
    refuse(file.path, "it has no one member {}. Its members are {:.300}.", *file.member,
           fmt::to_string(fmt::join(numbers, ", ")));
  }
  return std::ranges::find(numbers, *file.member) - numbers.begin();
}

void refuse_zarr_3(const fs::path& store) {
  if (!fs::exists(store / "zarr.json")) return;
  refuse(store.string(),
         "this is Zarr format 3, and only format 2 can be read. Write it again with: "
         "xarray.open_zarr(STORE).drop_encoding().to_zarr(\"new.zarr\", zarr_format=2, "
         "write_empty_chunks=True)");
}

}  // namespace

bool holds_labelled_arrays(const std::string& path) {
  refuse_zarr_3(path);
  const std::array<const char*, 3> drivers{"netCDF", "Zarr", nullptr};
  return GDALIdentifyDriverEx(path.c_str(), GDAL_OF_RASTER, drivers.data(), nullptr) != nullptr;
}

LabelledArray::LabelledArray(const RasterFile& file)
    : path_(file.path),
      with_member_(file.stating("member = 1")),
      store_((fs::absolute(file.path) / "").lexically_normal().parent_path()) {
  // The coordinate system of an array that is named by its folder lies in the group around it.
  std::string name = file.variable;
  if (fs::exists(store_ / ".zarray") && fs::exists(store_.parent_path() / ".zgroup")) {
    name = store_.filename();
    store_ = store_.parent_path();
  }
  const GdalErrors errors;
  const GDALDatasetUniquePtr container(
      GDALDataset::Open(store_.c_str(), GDAL_OF_MULTIDIM_RASTER | GDAL_OF_VERBOSE_ERROR));
  group_ = container ? container->GetRootGroup() : nullptr;
  if (!group_) refuse(path_, "cannot read this as a raster: {}", errors.first());
  refuse_if_cut_short(store_);
  array_ = choose_array(*group_, file, name);

  const auto x =
      find_axis(*array_, GDAL_DIM_TYPE_HORIZONTAL_X, "x.?|x_.*|r?lon(gitude)?|e(ast(ing)?s?)?");
  const auto y =
      find_axis(*array_, GDAL_DIM_TYPE_HORIZONTAL_Y, "y.?|y_.*|r?lat(itude)?|n(orth(ing)?s?)?");
  if (!x || !y) {
    refuse(path_,
           "it does not say which dimensions of \"{}\" run east and north. Name them x and y.",
           array_->GetName());
  }
  x_ = *x;
  y_ = *y;
  const Axis east = read_axis(*array_->GetDimensions()[x_], path_);
  const Axis north = read_axis(*array_->GetDimensions()[y_], path_);
  transform_ = {east.edge, east.step, 0, north.edge, 0, north.step};
  axis_unit_ = east.unit;
  crs_ =
      file.crs.empty() ? find_crs(*group_, *array_, file, axis_unit_) : parse_crs(file.crs, path_);
  if (!file.member) return;
  for (const std::size_t other : other_dimensions()) {
    if (counts_members(*array_->GetDimensions()[other])) members_ = other;
  }
  if (!members_) {
    refuse(path_,
           "\"{}\" has no dimension of members. Name that dimension realization, or leave member "
           "out of the scenario.",
           array_->GetName());
  }
  member_ = place_of_member(*array_->GetDimensions()[*members_], file);
}

std::vector<std::size_t> LabelledArray::other_dimensions() const {
  std::vector<std::size_t> others;
  for (std::size_t other = 0; other < array_->GetDimensionCount(); ++other) {
    if (other != x_ && other != y_ && other != members_) others.push_back(other);
  }
  return others;
}

StoredBand LabelledArray::band(std::optional<std::size_t> dimension, Index index) const {
  std::vector<Index> place(array_->GetDimensionCount());
  std::vector<std::string> slices(place.size(), ":");
  if (members_) slices[*members_] = std::to_string(place[*members_] = member_);
  for (const std::size_t other : other_dimensions()) {
    const GDALDimension& along = *array_->GetDimensions()[other];
    if (other != dimension && along.GetSize() != 1) {
      refuse(path_, "it has {} grids along \"{}\". {}", along.GetSize(), along.GetName(),
             dimension && counts_members(along) ? "Choose one, as in " + with_member_
                                                : "Extract one.");
    }
    place[other] = other == dimension ? index : 0;
    slices[other] = std::to_string(place[other]);
  }
  const GdalErrors errors;
  // Through the cache of blocks, so that a thin window does not unpack the same chunks again.
  const CPLConfigOptionSetter cached("GDAL_FORCE_CACHING", "YES", false);
  const auto grid_of = [&](const Array& array) {
    const Array grid =
        array ? array->GetView(fmt::format("[{}]", fmt::join(slices, ","))) : nullptr;
    GDALDatasetUniquePtr dataset(grid ? grid->AsClassicDataset(x_ > y_, y_ > x_) : nullptr);
    if (!dataset) refuse(path_, "cannot read this as a raster: {}", errors.first());
    return dataset;
  };
  StoredBand band{.dataset = grid_of(array_),
                  .valid = ValidValues(*array_),
                  .transform = transform_,
                  .crs = crs_,
                  .axis_unit = axis_unit_,
                  .hidden_units = {attribute(*array_, "Units"), attribute(*array_, "UNITS")},
                  .array_name = array_->GetName(),
                  .transposed = x_ < y_,
                  .index = index,
                  .turn = turn_};
  if (fs::is_directory(store_)) {
    const bool is_array = fs::exists(store_ / ".zarray");
    band.chunks.emplace(is_array ? store_ : fs::path(store_).concat(array_->GetFullName()), place,
                        x_, y_);
  }
  return band;
}

std::string attribute(const GDALIHasAttribute& owner, const char* name) {
  const auto found = owner.GetAttribute(name);
  const char* text = found ? found->ReadAsString() : nullptr;
  return text != nullptr ? text : "";
}

std::vector<double> numbers_of(const GDALMDArray& array) {
  std::vector<std::size_t> counts;
  for (const auto& dimension : array.GetDimensions()) counts.push_back(dimension->GetSize());
  const std::vector<GUInt64> first(counts.size());
  std::vector<double> numbers(array.GetTotalElementsCount());
  if (numbers.empty() || !array.Read(first.data(), counts.data(), nullptr, nullptr,
                                     GDALExtendedDataType::Create(GDT_Float64), numbers.data())) {
    return {};
  }
  const ValidValues valid(array);
  if (valid.scale() == 1 && valid.offset() == 0) return numbers;
  for (double& number : numbers) number = valid.stored(number) * valid.scale() + valid.offset();
  return numbers;
}

}  // namespace flood
