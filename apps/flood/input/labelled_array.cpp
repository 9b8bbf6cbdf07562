#include "input/labelled_array.hpp"

#include <cpl_json.h>

#include <cmath>
#include <filesystem>
#include <functional>
#include <regex>

#include "input/array_crs.hpp"
#include "input/classic_netcdf.hpp"
#include "input/member_axis.hpp"
#include "input/refuse.hpp"
#include "input/text.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;
using Array = LabelledArray::Array;

constexpr std::size_t kLongestDimension = 10'000'000;

// Coordinates are often rounded. Floats may be out by more: they resolve half a metre of a
// northing.
constexpr double kUnevenCells = 0.05;

Array choose_array(const GDALGroup& group, const RasterFile& file, const std::string& name) {
  if (!name.empty()) {
    if (Array array = group.OpenMDArrayFromFullname(name.starts_with('/') ? name : "/" + name)) {
      return array;
    }
  }
  static const std::regex coordinates(R"(lat(itude)?|lon(gitude)?|valid_time|.*_(bnds|bounds))");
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

// "X" or "Y" if a variable says so, by the CF conventions. GDAL's word differs between the formats.
std::string axis_said_by(const Array& variable) {
  static const std::regex east("projection_x_coordinate|(grid_)?longitude|degrees?_?e(ast)?|lon|x",
                               std::regex::icase);
  static const std::regex north("projection_y_coordinate|(grid_)?latitude|degrees?_?n(orth)?|lat|y",
                                std::regex::icase);
  if (!variable) return "";
  for (const std::string& text :
       {attribute(*variable, "standard_name"), attribute(*variable, "axis"), variable->GetUnit(),
        attribute(*variable, "long_name"), variable->GetName()}) {
    if (std::regex_match(text.substr(0, 60), east)) return "X";
    if (std::regex_match(text.substr(0, 60), north)) return "Y";
  }
  return "";
}

std::optional<std::size_t> find_axis(const LabelledArray& cube, const char* axis,
                                     const char* names) {
  const std::regex pattern(names, std::regex::icase);
  for (std::size_t number = 0; number < cube.array().GetDimensionCount(); ++number) {
    const std::string said = axis_said_by(cube.coordinate(number));
    if (said.empty() ? std::regex_match(cube.dimension(number).GetName(), pattern) : said == axis)
      return number;
  }
  return std::nullopt;
}

struct Axis {
  double edge;  // of the first cell
  double step;
  std::string unit;
};

Axis read_axis(const GDALDimension& dimension, const Array& variable, const std::string& path) {
  std::vector<double> centres = variable ? numbers_of(*variable) : std::vector<double>();
  const std::size_t count = centres.size();
  if (count < 2 || count != dimension.GetSize()) {
    refuse(
        path,
        "it has no position or cell size. Give its dimension \"{}\" a variable of the same name, "
        "with the coordinates of at least two cells' centres.",
        dimension.GetName());
  }
  static const std::regex longitude("lon(gitude)? (deg.*)?|.* degrees?_?e.*", std::regex::icase);
  const bool is_longitude = std::regex_match(
      fmt::format("{:.20} {:.20}", dimension.GetName(), variable->GetUnit()), longitude);
  // A cut from a grid of the globe may run from 350 over 0 to 10.
  if (is_longitude && count > 2 && std::ranges::max(centres) - std::ranges::min(centres) < 360) {
    for (std::size_t cell = 1; cell < count; ++cell)
      centres[cell] += 360 * std::round((centres[cell - 1] - centres[cell]) / 360);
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
  return {centres.front() - step / 2, step, is_longitude ? "degrees_east" : variable->GetUnit()};
}

// GDAL keeps some attributes of a Zarr store's coordinates to itself.
std::string hidden_attribute(const GDALMDArray& array, const char* name) {
  const fs::path file = array.GetFilename();
  if (array.GetDimensionCount() != 1 || file.filename() != ".zarray") return "";
  const GdalErrors ignored;
  CPLJSONDocument all;
  return all.Load(file.parent_path() / ".zattrs") ? all.GetRoot().GetString(name) : "";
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

LabelledArray::LabelledArray(const RasterFile& file, bool is_weather)
    : path_(file.path),
      with_member_(file.stating("member = 1")),
      store_((fs::absolute(file.path) / "").lexically_normal().parent_path()) {
  // The coordinate system of an array that is named by its folder lies in the group around it.
  std::string name = file.variable;
  if (fs::exists(store_ / ".zarray") && fs::exists(store_.parent_path() / ".zgroup")) {
    name = store_.filename();
    store_ = store_.parent_path();
  }
  refuse_if_cut_short(store_);
  const GdalErrors errors;
  // By its name alone, GDAL may take netCDF 4 for plain HDF5.
  const std::string source =
      (holds_labelled_arrays(store_) || fs::is_directory(store_) ? "" : "NETCDF:") +
      store_.string();
  const GDALDatasetUniquePtr container(
      GDALDataset::Open(source.c_str(), GDAL_OF_MULTIDIM_RASTER | GDAL_OF_VERBOSE_ERROR));
  groups_ = {container ? container->GetRootGroup() : nullptr};
  if (!groups_[0]) refuse(path_, "cannot read this as a raster: {}", errors.first());
  array_ = choose_array(*groups_[0], file, name);
  for (const fs::path& part : fs::path(name).relative_path().parent_path()) {
    if (const auto inner = groups_[0]->OpenGroup(part)) groups_.insert(groups_.begin(), inner);
  }
  for (const auto& along : array_->GetDimensions()) {
    if (along->GetSize() <= kLongestDimension) continue;
    refuse(path_,
           "its dimension \"{}\" has {} places, and may have {}. Cut out what the run needs.",
           along->GetName(), along->GetSize(), kLongestDimension);
  }

  const auto x = find_axis(*this, "X", "x.?|x_.*|r?lon(gitude)?|e(ast(ing)?s?)?");
  const auto y = find_axis(*this, "Y", "y.?|y_.*|r?lat(itude)?|n(orth(ing)?s?)?");
  if (!x || !y) {
    refuse(path_,
           "it does not say which dimensions of \"{}\" run east and north. Name them x and y.",
           array_->GetName());
  }
  x_ = *x;
  y_ = *y;
  place(file, is_weather);
  if (file.member.empty()) return;
  for (const std::size_t other : other_dimensions()) {
    if (counts_members(*this, other)) members_ = other;
  }
  if (!members_) {
    refuse(path_,
           "\"{}\" has no dimension of members. Name that dimension realization, or leave member "
           "out of the scenario.",
           array_->GetName());
  }
  member_ = place_of_member(*this, *members_, file);
  const Array numbers = coordinate_of(dimension(*members_));
  was_member_misread_ = !(numbers && numbers->GetDataType().GetClass() == GEDTC_NUMERIC) &&
                        parse_number(file.member) != static_cast<double>(member_);
}

void LabelledArray::place(const RasterFile& file, bool is_weather) {
  if (is_weather && file.crs.empty())
    degrees_ = {of_each_pixel("lon(gitude)?", 'e'), of_each_pixel("lat(itude)?", 'n')};
  if (!degrees_[0] || !degrees_[1]) degrees_ = {};
  has_axes_ = coordinate(x_) != nullptr;
  if (degrees_[0] && !has_axes_) {
    transform_ = {0, 1, 0, 0, 0, 1};
    unknown_system_ = "only longitudes and latitudes place its pixels";
    return;
  }
  const Axis east = read_axis(dimension(x_), coordinate(x_), path_);
  const Axis north = read_axis(dimension(y_), coordinate(y_), path_);
  transform_ = {east.edge, east.step, 0, north.edge, 0, north.step};
  axis_unit_ = east.unit;
  crs_ = file.crs.empty() ? find_crs(*this, file, axis_unit_) : parse_crs(file.crs, path_);
  if (!crs_.IsEmpty()) degrees_ = {};
  if (is_weather && crs_.IsEmpty()) unknown_system_ = sign_of_system(*this);
}

Array LabelledArray::of_each_pixel(const char* name, char towards) const {
  const std::regex says(fmt::format("{}|degrees?_?{}.*", name, towards), std::regex::icase);
  for (const Array& other : variables()) {
    const auto& along = other->GetDimensions();
    const auto is_said = [&](const std::string& text) {
      return std::regex_match(text.substr(0, 20), says);
    };
    if (along.size() != 2 || std::ranges::none_of(std::array{other->GetName(), other->GetUnit(),
                                                             attribute(*other, "standard_name")},
                                                  is_said))
      continue;
    const auto runs = [&](std::size_t first, std::size_t second) {
      return along[0]->GetName() == dimension(first).GetName() &&
             along[1]->GetName() == dimension(second).GetName();
    };
    if (runs(y_, x_)) return other;
    if (runs(x_, y_)) return other->Transpose({1, 0});
  }
  return nullptr;
}

std::vector<const GDALIHasAttribute*> LabelledArray::describers() const {
  std::vector<const GDALIHasAttribute*> all{array_.get()};
  for (const auto& group : groups_) all.push_back(group.get());
  return all;
}

Array LabelledArray::variable(const std::string& name) const {
  for (const auto& group : groups_) {
    if (Array found = name.empty() ? nullptr : group->OpenMDArray(name)) return found;
  }
  return nullptr;
}

std::vector<Array> LabelledArray::variables() const {
  const std::array<const char*, 2> also_scalars{"SHOW_ALL=YES", nullptr};
  std::vector<Array> all;
  for (const auto& group : groups_) {
    for (const std::string& name : group->GetMDArrayNames(also_scalars.data())) {
      const bool is_hidden = std::ranges::count(all, name, &GDALMDArray::GetName) > 0;
      if (const Array one = is_hidden ? nullptr : group->OpenMDArray(name)) all.push_back(one);
    }
  }
  return all;
}

std::vector<Array> LabelledArray::variables_along(std::size_t number) const {
  std::vector<Array> all = variables();
  std::erase_if(all, [&, &along = dimension(number)](const Array& one) {
    return one->GetTotalElementsCount() != along.GetSize() ||
           std::ranges::count(one->GetDimensions(), along.GetName(), &GDALDimension::GetName) == 0;
  });
  return all;
}

Array LabelledArray::coordinate(std::size_t number) const {
  const std::string& name = dimension(number).GetName();
  const auto runs_along = [&](const Array& one) {
    return one && one->GetDimensionCount() == 1 && one->GetDimensions()[0]->GetName() == name;
  };
  if (Array own = variable(name); runs_along(own)) return own;
  std::vector<Array> all = variables_along(number);
  std::erase_if(all, std::not_fn(runs_along));
  const std::string listed = attribute(*array_, "coordinates");
  if (all.size() > 1)
    std::erase_if(all, [&](const Array& one) {
      return std::ranges::count(split(listed, " "), one->GetName()) == 0;
    });
  if (all.size() > 1)
    std::erase_if(all, [](const Array& one) { return axis_said_by(one).empty(); });
  return all.size() == 1 ? all[0] : nullptr;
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
             dimension && counts_members(*this, other) ? "Choose one, as in " + with_member_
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
                  .valid = ValidValues(*array_, !fs::is_directory(store_)),
                  .transform = transform_,
                  .crs = crs_,
                  .axis_unit = axis_unit_,
                  .hidden_units = {attribute(*array_, "Units"), attribute(*array_, "UNITS")},
                  .array_name = array_->GetName(),
                  .transposed = x_ < y_,
                  .index = index,
                  .degrees = degrees_,
                  .has_axes = has_axes_,
                  .unknown_system = unknown_system_,
                  .was_member_misread = was_member_misread_,
                  .turn = turn_};
  if (fs::is_directory(store_)) {
    const bool is_array = fs::exists(store_ / ".zarray");
    band.chunks.emplace(is_array ? store_ : fs::path(store_).concat(array_->GetFullName()), place,
                        x_, y_);
  }
  return band;
}

// GDAL may guess any of an array's `coordinates`, by its place in that list.
Array coordinate_of(const GDALDimension& dimension) {
  const Array guess = dimension.GetIndexingVariable();
  const bool fits = guess && guess->GetDimensionCount() == 1 &&
                    guess->GetDimensions()[0]->GetName() == dimension.GetName();
  return fits ? guess : nullptr;
}

std::string attribute(const GDALIHasAttribute& owner, const char* name) {
  const auto found = owner.GetAttribute(name);
  if (const auto* array = dynamic_cast<const GDALMDArray*>(&owner); array != nullptr && !found)
    return hidden_attribute(*array, name);
  const char* text = found ? found->ReadAsString() : nullptr;
  return text != nullptr ? text : "";
}

bool read_whole(const GDALMDArray& array, const GDALExtendedDataType& type, void* values) {
  std::vector<std::size_t> counts;
  for (const auto& dimension : array.GetDimensions()) counts.push_back(dimension->GetSize());
  const std::vector<GUInt64> first(counts.size());
  return array.Read(first.data(), counts.data(), nullptr, nullptr, type, values);
}

std::vector<double> numbers_of(const GDALMDArray& array) {
  if (array.GetTotalElementsCount() > 3 * kLongestDimension) return {};
  std::vector<double> numbers(array.GetTotalElementsCount());
  if (numbers.empty() ||
      !read_whole(array, GDALExtendedDataType::Create(GDT_Float64), numbers.data()))
    return {};
  const ValidValues valid(array);
  if (valid.scale() == 1 && valid.offset() == 0) return numbers;
  for (double& number : numbers) number = valid.stored(number) * valid.scale() + valid.offset();
  return numbers;
}

}  // namespace flood
