#include "output/zarr_store.hpp"

#include <blosc.h>
#include <cpl_conv.h>
#include <cpl_minixml.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <ogr_spatialref.h>

#include <bit>
#include <nlohmann/json.hpp>
#include <utility>

#include "output/tiles.hpp"

namespace flood {
namespace {

using Json = nlohmann::json;

static_assert(std::endian::native == std::endian::little);

constexpr int kCompressionLevel = 5;
constexpr const char* kGdalNotes = "pam.aux.xml";
const Layer kFrames{kFrameLayer, "Depth", "m"};

std::string compress(std::span<const float> values) {
  const std::size_t bytes = values.size_bytes();
  std::string packed(bytes + BLOSC_MAX_OVERHEAD, '\0');
  const int size = blosc_compress_ctx(kCompressionLevel, BLOSC_SHUFFLE, sizeof(values[0]), bytes,
                                      values.data(), packed.data(), packed.size(), "lz4", 0, 1);
  if (size <= 0) throw std::bad_alloc();
  packed.resize(size);
  return packed;
}

// The .zarray of an array whose chunks come from compress().
Json array_of(const char* dtype, const std::vector<Index>& shape, const std::vector<Index>& chunks,
              const Json& fill_value = nullptr) {
  return {{"zarr_format", 2},
          {"dtype", dtype},
          {"shape", shape},
          {"chunks", chunks},
          {"fill_value", fill_value},
          {"order", "C"},
          {"filters", nullptr},
          {"compressor",
           {{"id", "blosc"}, {"cname", "lz4"}, {"clevel", kCompressionLevel}, {"shuffle", 1}}}};
}

// Coordinates have zlib, because a resumed forecast adds frames to a store that it has begun so.
std::string pack_coordinates(const std::vector<double>& values) {
  return deflated(
      {reinterpret_cast<const std::uint8_t*>(values.data()), std::span(values).size_bytes()});
}

Json coordinates_of(Index count, Index chunk) {
  Json array = array_of("<f8", {count}, {chunk});
  array["compressor"] = {{"id", "zlib"}, {"level", 1}};
  return array;
}

// Debian's GDAL reads no grid mapping in Zarr. Its own attribute _CRS makes it swap the axes, and
// keeps xarray from writing netCDF. So it gets each array's system from a side file, which it
// looks for in the folder that was opened: the store's, or the array's.
StoreFiles gdal_notes(const Placement& map, std::span<const Layer> layers, int dimensions) {
  if (map.crs_wkt.empty()) return {};
  OGRSpatialReference crs(map.crs_wkt.c_str());
  crs.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  const std::vector<int> axes = crs.GetDataAxisToSRSAxisMapping();  // 1 for x, which comes last
  const std::string mapping =
      fmt::format("{},{}", dimensions + 1 - axes.at(0), dimensions + 1 - axes.at(1));
  const CPLXMLTreeCloser notes(CPLCreateXMLNode(nullptr, CXT_Element, "PAMDataset"));
  for (const Layer& layer : layers) {
    CPLXMLNode* array = CPLCreateXMLNode(notes.get(), CXT_Element, "Array");
    CPLAddXMLAttributeAndValue(array, "name", fmt::format("/{}", layer.name).c_str());
    CPLAddXMLAttributeAndValue(CPLCreateXMLElementAndValue(array, "SRS", map.crs_wkt.c_str()),
                               "dataAxisToSRSAxisMapping", mapping.c_str());
  }
  const std::unique_ptr<char, void (*)(void*)> text(CPLSerializeXMLTree(notes.get()), VSIFree);
  StoreFiles files{{kGdalNotes, text.get()}};
  for (const Layer& layer : layers)
    files.emplace_back(fmt::format("{}/{}", layer.name, kGdalNotes), text.get());
  return files;
}

// All of a store but its layers' chunks.
class Catalog {
 public:
  explicit Catalog(const Scenario& scenario) : map_(scenario.placement), start_(scenario.start) {
    add_axis("x", map_.centres_of_columns(scenario.problem.columns));
    add_axis("y", map_.centres_of_rows(scenario.problem.rows));
    if (!map_.crs_wkt.empty()) add_crs();
  }

  // Call it once, after add_time().
  void add_layers(std::span<const Layer> layers, const Json& array,
                  const std::vector<std::string>& dimensions) {
    Json attributes{{"_ARRAY_DIMENSIONS", dimensions}};
    if (!coordinates_.empty())
      attributes["coordinates"] = fmt::to_string(fmt::join(coordinates_, " "));
    if (!map_.crs_wkt.empty()) {
      attributes["grid_mapping"] = kCrsArray;
      attributes["crs"] = map_.crs_wkt;
    }
    std::ranges::copy(gdal_notes(map_, layers, static_cast<int>(dimensions.size())),
                      std::back_inserter(chunks_));
    for (const Layer& layer : layers) {
      attributes["long_name"] = layer.description;
      attributes["units"] = layer.unit;
      describe(layer.name, array, attributes);
    }
  }

  void add_attributes(Json attributes) { metadata_[".zattrs"] = std::move(attributes); }

  // Each time has a chunk to itself, so that a new frame changes nothing that a reader has seen.
  void add_time(Index frame, double time) {
    chunks_.emplace_back(fmt::format("time/{}", frame), pack_coordinates({time}));
    describe(
        "time", coordinates_of(frame + 1, 1),
        {{"_ARRAY_DIMENSIONS", {"time"}}, {"long_name", "Time since the start"}, {"units", "s"}});
    if (!start_) return;
    chunks_.emplace_back(fmt::format("date/{}", frame), pack_coordinates({time}));
    Json dates = coordinates_of(frame + 1, 1);
    dates["fill_value"] = "NaN";  // for frames that a resume has done without
    describe("date", std::move(dates),
             {{"_ARRAY_DIMENSIONS", {"time"}},
              {"units", "seconds since " + in_utc(*start_)},
              {"calendar", "proleptic_gregorian"}});
    coordinates_.emplace_back("date");
  }

  // Readers go by .zmetadata, so it comes last, and shows all the rest at once.
  StoreFiles files() const {
    StoreFiles files = chunks_;
    const auto add = [&](const std::string& name, const Json& content) {
      files.emplace_back(name, content.dump(2, ' ', true, Json::error_handler_t::replace));
    };
    for (const auto& [name, content] : metadata_.items()) add(name, content);
    add(".zmetadata", {{"zarr_consolidated_format", 1}, {"metadata", metadata_}});
    return files;
  }

 private:
  void describe(const std::string& name, Json array, Json attributes) {
    metadata_[name + "/.zarray"] = std::move(array);
    metadata_[name + "/.zattrs"] = std::move(attributes);
  }

  void add_axis(const std::string& name, const std::vector<double>& centres) {
    const Index count = std::ssize(centres);
    chunks_.emplace_back(name + "/0", pack_coordinates(centres));
    describe(name, coordinates_of(count, count),
             {{"_ARRAY_DIMENSIONS", {name}},
              {"standard_name", fmt::format("projection_{}_coordinate", name)},
              {"units", map_.unit()}});
  }

  // CF's grid mapping, whose one value means nothing.
  void add_crs() {
    chunks_.emplace_back(fmt::format("{}/0", kCrsArray), pack_coordinates({0}));
    Json array = coordinates_of(1, 1);
    array["shape"] = array["chunks"] = Json::array();
    describe(kCrsArray, std::move(array),
             {{"_ARRAY_DIMENSIONS", Json::array()},
              {"crs_wkt", map_.crs_wkt},
              {"spatial_ref", map_.crs_wkt}});
    coordinates_.emplace_back(kCrsArray);
  }

  const Placement& map_;
  std::optional<Instant> start_;
  std::vector<std::string> coordinates_;  // that are no dimension's own
  StoreFiles chunks_;
  Json metadata_{{".zgroup", {{"zarr_format", 2}}}};
};

}  // namespace

StoreFiles describe_frames(const Scenario& scenario, Index frame, double time,
                           const std::string& zarray, bool is_described) {
  Json array = Json::parse(zarray);
  array["fill_value"] = kNoData;
  Catalog catalog(scenario);
  catalog.add_time(frame, time);
  catalog.add_layers({&kFrames, 1}, array, {"time", "y", "x"});
  StoreFiles files = catalog.files();
  if (frame == 0 || !is_described) return files;
  // Each file costs a sync, for which the whole job waits.
  std::erase_if(files, [](const auto& file) {
    const std::string& name = file.first;
    return name.starts_with("x/") || name.starts_with("y/") || name.starts_with(kCrsArray) ||
           name.ends_with(".zattrs") || name == ".zgroup" || name.ends_with(kGdalNotes);
  });
  return files;
}

StoreFiles gdal_notes_of_frames(const Placement& map) { return gdal_notes(map, {&kFrames, 1}, 3); }

StoreFiles describe_results(const Scenario& scenario, std::span<const Layer> layers, Index side,
                            std::string_view attributes) {
  const Json array =
      array_of("<f4", {scenario.problem.rows, scenario.problem.columns}, {side, side}, kNoData);
  Catalog catalog(scenario);
  if (!attributes.empty()) catalog.add_attributes(Json::parse(attributes));
  catalog.add_layers(layers, array, {"y", "x"});
  return catalog.files();
}

std::string chunk_name(const Layer& layer, const Window& block, Index side) {
  return fmt::format("{}/{}.{}", layer.name, block.top / side, block.left / side);
}

std::string pack_chunk(std::span<const float> values) { return compress(values); }

void unpack_chunk(std::string_view bytes, std::span<float> values) {
  const int size = blosc_decompress_ctx(bytes.data(), values.data(), values.size_bytes(), 1);
  if (std::cmp_not_equal(size, values.size_bytes())) throw std::logic_error("a chunk is damaged");
}

}  // namespace flood
