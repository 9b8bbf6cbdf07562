#include "output/netcdf_file.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <ogr_spatialref.h>

#include <bit>
#include <fstream>
#include <sstream>

#include "input/labelled_array.hpp"
#include "output/staging.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;
using Array = std::shared_ptr<GDALMDArray>;

constexpr const char* kSource = "polder-flood";

// Writes all that the CF conventions say of a scenario's grids, through GDAL.
class Describer {
 public:
  Describer(const Scenario& scenario, fs::path path) : scenario_(scenario), path_(std::move(path)) {
    start_gdal();
    dataset_.reset(made(GetGDALDriverManager()->GetDriverByName("netCDF")->CreateMultiDimensional(
        path_.c_str(), nullptr, CPLStringList().SetNameValue("CONVENTIONS", "CF-1.8").List())));
    group_ = made(dataset_->GetRootGroup());
  }

  void describe_run(double time) {
    set(*group_, "title", scenario_.title);
    set(*group_, "source", kSource);
    if (!scenario_.start) return;
    set(*group_, "time_coverage_start", in_utc(*scenario_.start, scenario_.problem.start_time));
    set(*group_, "time_coverage_end", in_utc(*scenario_.start, time));
  }

  void add_times(const std::vector<double>& times) {
    const Array axis = add_axis("time", "", times);
    set_unit_of_moments(*axis);
    set(*axis, "long_name", scenario_.start ? "Time" : "Time since the start");
    if (!scenario_.start) return;
    set(*axis, "standard_name", "time");
    set(*axis, "axis", "T");
  }

  void add_map_axes() {
    const Placement& map = scenario_.placement;
    const auto add = [&](const char* name, const char* type, const std::vector<double>& centres) {
      const Array axis = add_axis(name, type, centres);
      set(*axis, "standard_name", fmt::format("projection_{}_coordinate", name));
      set(*axis, "axis", CPLString(name).toupper());
      axis->SetUnit(map.unit());
    };
    add("y", GDAL_DIM_TYPE_HORIZONTAL_Y, map.centres_of_rows(scenario_.problem.rows));
    add("x", GDAL_DIM_TYPE_HORIZONTAL_X, map.centres_of_columns(scenario_.problem.columns));
  }

  // Only its first cell is written, with the bits of `mark`.
  void add_layer(const Layer& layer, const ChunkGrid& chunks, std::uint32_t mark) {
    CPLStringList options;
    options.SetNameValue("COMPRESS", "DEFLATE")
        .SetNameValue("ZLEVEL", "1")
        .SetNameValue("BLOCKSIZE", fmt::to_string(fmt::join(chunks.sides, ",")).c_str());
    const auto type = GDALExtendedDataType::Create(GDT_Float32);
    const Array array = made(group_->CreateMDArray(layer.name, dimensions_, type, options.List()));
    array->SetNoDataValue(double{kNoData});
    set(*array, "long_name", layer.description);
    layer.kind == Layer::Kind::kMoment ? set_unit_of_moments(*array)
                                       : void(array->SetUnit(layer.unit));
    if (const std::string& wkt = scenario_.placement.crs_wkt; !wkt.empty()) set_crs(*array, wkt);
    const std::vector<GUInt64> first(dimensions_.size(), 0);
    const std::vector<std::size_t> one(dimensions_.size(), 1);
    array->Write(first.data(), one.data(), nullptr, nullptr, type, &mark);
  }

  void close() {
    axes_.clear();
    dimensions_.clear();
    group_.reset();
    dataset_.reset();
    made(errors_.first().empty());
  }

 private:
  template <class Result>
  Result made(Result result) const {
    if (!result) cannot_write(path_.parent_path(), errors_.first());
    return result;
  }

  void set(GDALIHasAttribute& owner, const char* name, const std::string& text) const {
    made(owner.CreateAttribute(name, {}, GDALExtendedDataType::CreateString()))
        ->Write(text.c_str());
  }

  void set_unit_of_moments(GDALMDArray& array) const {
    array.SetUnit(scenario_.start ? "seconds since " + in_utc(*scenario_.start) : "s");
    if (scenario_.start) set(array, "calendar", "proleptic_gregorian");
  }

  // All layers share the first one's grid mapping.
  void set_crs(GDALMDArray& array, const std::string& wkt) {
    if (!mapping_.empty()) return set(array, "grid_mapping", mapping_);
    const OGRSpatialReference crs(wkt.c_str());
    {
      const GdalErrors
          beyond_cf;  // CF cannot state every projection, and GDAL may count that as a failure
      array.SetSpatialRef(&crs);
    }
    if (const auto name = array.GetAttribute("grid_mapping")) {
      mapping_ = name->ReadAsString();
      return;
    }
    mapping_ = "crs";
    const Array mapping =
        made(group_->CreateMDArray(mapping_, {}, GDALExtendedDataType::Create(GDT_Int32)));
    for (const char* name : {"crs_wkt", "spatial_ref"}) set(*mapping, name, wkt);
    set(array, "grid_mapping", mapping_);
  }

  Array add_axis(const char* name, const char* kind, const std::vector<double>& values) {
    dimensions_.push_back(made(group_->CreateDimension(name, kind, "", values.size())));
    const auto type = GDALExtendedDataType::Create(GDT_Float64);
    axes_.push_back(made(group_->CreateMDArray(name, {dimensions_.back()}, type)));
    const GUInt64 first = 0;
    const std::size_t count = values.size();
    axes_.back()->Write(&first, &count, nullptr, nullptr, type, values.data());
    return axes_.back();
  }

  const Scenario& scenario_;
  fs::path path_;
  GdalErrors errors_;
  GDALDatasetUniquePtr dataset_;
  std::shared_ptr<GDALGroup> group_;
  std::vector<std::shared_ptr<GDALDimension>> dimensions_;
  std::vector<Array> axes_;
  std::string mapping_;
};

// The shuffle has put the lowest byte of the first cell first.
std::size_t mark_in(const std::string& chunk) {
  const std::unique_ptr<void, decltype(&VSIFree)> bytes(
      CPLZLibInflate(chunk.data(), chunk.size(), nullptr, 0, nullptr), VSIFree);
  if (!bytes) throw std::logic_error("netCDF wrote an unknown kind of chunk");
  return *static_cast<const std::uint8_t*>(bytes.get());
}

}  // namespace

NetcdfFile::NetcdfFile(const Scenario& scenario, std::vector<Layer> layers,
                       std::vector<double> frames)
    : scenario_(scenario), layers_(std::move(layers)), frames_(std::move(frames)) {
  if (!frames_.empty()) chunks_ = {{1}, {std::ssize(frames_)}};
  for (const Index cells : {scenario.problem.rows, scenario.problem.columns}) {
    chunks_.sides.push_back(std::min(cells, kTileSide));
    chunks_.counts.push_back(tiles_along(cells));
  }
}

// HDF5's shuffle: the lowest bytes of all cells come first.
std::string NetcdfFile::pack_tile(const Plane<const float>& values) const {
  const Index rows = chunks_.sides.end()[-2];
  const Index columns = chunks_.sides.back();
  std::vector<std::uint8_t> bytes(4 * rows * columns);
  for (Index byte = 0; byte < 4; ++byte) {
    for (Index row = 0; row < rows; ++row) {
      const float* const cells = values.at(values.window.top + row, values.window.left);
      std::transform(cells, cells + columns, &bytes[(byte * rows + row) * columns],
                     [byte](float cell) { return std::bit_cast<std::uint32_t>(cell) >> 8 * byte; });
    }
  }
  return deflated(bytes);
}

std::uint64_t NetcdfFile::header_room() const {
  constexpr std::uint64_t kBytesForAnArray = 8192;
  const Problem& problem = scenario_.problem;
  return (layers_.size() + 4) * kBytesForAnArray +
         layers_.size() * Hdf5Header::index_room(chunks_) +
         8 * (scenario_.placement.crs_wkt.size() + scenario_.title.size()) +
         sizeof(double) * (problem.rows + problem.columns + frames_.size());
}

// The library needs a real file, which has a hidden name beside `path` meanwhile.
std::string NetcdfFile::empty_file(const fs::path& path, double time) const {
  const fs::path scratch = path.parent_path() / fmt::format(".draft-{:x}.nc", new_draft_number());
  Describer describer(scenario_, scratch);
  describer.describe_run(time);
  if (!frames_.empty()) describer.add_times(frames_);
  describer.add_map_axes();
  for (std::uint32_t number = 0; const Layer& layer : layers_)
    describer.add_layer(layer, chunks_, number++);
  describer.close();
  std::ostringstream bytes;
  if (!(bytes << std::ifstream(scratch).rdbuf())) cannot_write(path, "its folder was removed");
  std::error_code gone;
  fs::remove(scratch, gone);
  return bytes.str();
}

void NetcdfFile::write_header(const fs::path& path, std::span<const TilePlace> tiles,
                              double time) const {
  Hdf5Header header(empty_file(path, time));
  const std::vector<Hdf5Header::Array> arrays = header.arrays(chunks_.sides.size());
  if (arrays.size() != layers_.size())
    throw std::logic_error("netCDF wrote an unknown kind of index");
  for (const Hdf5Header::Array& array : arrays)
    header.set_chunks(array, chunks_,
                      tiles.subspan(mark_in(array.chunk) * chunks_.size(), chunks_.size()));
  const std::string bytes = header.bytes();
  if (bytes.size() > header_room()) throw std::logic_error("a netCDF header is too long");
  write_file(path, bytes);
}

bool is_netcdf_of_a_forecast(const fs::path& path) {
  if (!fs::exists(path)) return false;
  start_gdal();
  const GDALDatasetUniquePtr dataset(GDALDataset::Open(path.c_str(), GDAL_OF_MULTIDIM_RASTER));
  return dataset && attribute(*dataset->GetRootGroup(), "source") == kSource;
}

}  // namespace flood
