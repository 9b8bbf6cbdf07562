#include "output/geotiff.hpp"

#include <fmt/format.h>

#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "input/gdal.hpp"
#include "output/staging.hpp"

namespace flood {
namespace {

namespace fs = std::filesystem;
using GdalBytes = std::unique_ptr<void, decltype(&VSIFree)>;

static_assert(std::endian::native == std::endian::little);

constexpr std::uint64_t kTileOffsetsTag = 324;
constexpr std::uint64_t kTileByteCountsTag = 325;
constexpr std::uint64_t kLongType = 4;
constexpr std::uint64_t kLong8Type = 16;

std::string take_from_memory(const std::string& name) {
  vsi_l_offset size = 0;
  const GdalBytes bytes(VSIGetMemFileBuffer(name.c_str(), &size, TRUE), VSIFree);
  return bytes ? std::string(static_cast<const char*>(bytes.get()), size) : "";
}

// GDAL writes all that places the raster on the map, into a file in memory that has no tiles.
std::string empty_tiff(const fs::path& path, const Scenario& scenario, const Layer& layer,
                       bool big) {
  start_gdal();
  const GdalErrors errors;
  const std::string name = fmt::format("/vsimem/{}.tif", layer.name);
  CPLStringList options;
  options.SetNameValue("TILED", "YES")
      .SetNameValue("BLOCKXSIZE", std::to_string(kTileSide).c_str())
      .SetNameValue("BLOCKYSIZE", std::to_string(kTileSide).c_str())
      .SetNameValue("COMPRESS", "DEFLATE")
      .SetNameValue("PREDICTOR", "3")
      .SetNameValue("SPARSE_OK", "YES")
      .SetNameValue("ENDIANNESS", "LITTLE")
      .SetNameValue("BIGTIFF", big ? "YES" : "NO");
  GDALDatasetUniquePtr dataset(GetGDALDriverManager()->GetDriverByName("GTiff")->Create(
      name.c_str(), static_cast<int>(scenario.problem.columns),
      static_cast<int>(scenario.problem.rows), 1, GDT_Float32, options.List()));
  if (!dataset) cannot_write(path, errors.first());

  const Placement& map = scenario.placement;
  std::array<double, 6> transform{map.west, map.cell_width, 0, map.north, 0, -map.cell_height};
  dataset->SetGeoTransform(transform.data());
  dataset->SetProjection(map.crs_wkt.c_str());
  GDALRasterBand* band = dataset->GetRasterBand(1);
  band->SetDescription(layer.description.c_str());
  band->SetUnitType(layer.unit.c_str());
  band->SetNoDataValue(kNoData);
  dataset.reset();
  if (!errors.first().empty()) cannot_write(path, errors.first());
  // A few coordinate systems have no GeoTIFF keys.
  const std::string beside = take_from_memory(name + ".aux.xml");
  if (!beside.empty()) write_file(path.string() + ".aux.xml", beside);
  return take_from_memory(name);
}

// The directory of a TIFF, whose counts and offsets are twice as wide in a BigTIFF.
class Directory {
 public:
  Directory(std::string& file, bool big) : file_(file), width_(big ? 8 : 4) {}

  // An entry is a tag, a type, a count, and then one value or the offset of several.
  void replace(std::uint64_t tag, std::span<const TilePlace> tiles,
               std::uint64_t TilePlace::*member) {
    const std::size_t entry = find(tag);
    set(entry + 2, 2, width_ == 8 ? kLong8Type : kLongType);
    set(entry + 4, width_, tiles.size());
    std::size_t at = entry + 4 + width_;
    if (tiles.size() > 1) {
      const std::size_t start = (file_.size() + 7) / 8 * 8;
      set(std::exchange(at, start), width_, start);
      file_.resize(start + tiles.size() * width_);
    }
    for (const TilePlace& tile : tiles) set(std::exchange(at, at + width_), width_, tile.*member);
  }

 private:
  std::size_t find(std::uint64_t tag) const {
    const std::size_t start = get(width_, width_);
    const std::size_t count_width = width_ == 8 ? 8 : 2;
    for (std::size_t index = 0; index < get(start, count_width); ++index) {
      const std::size_t entry = start + count_width + index * (4 + 2 * width_);
      if (get(entry, 2) == tag) return entry;
    }
    throw std::logic_error("GDAL wrote a TIFF without tiles");
  }

  std::uint64_t get(std::size_t at, std::size_t width) const {
    std::uint64_t value = 0;
    std::memcpy(&value, &file_[at], width);
    return value;
  }
  void set(std::size_t at, std::size_t width, std::uint64_t value) {
    std::memcpy(&file_[at], &value, width);
  }

  std::string& file_;
  std::size_t width_;
};

}  // namespace

// TIFF's predictor for floats: a row's highest bytes come first, and each byte is a difference.
std::string pack_tile(const Plane<const float>& values) {
  constexpr Index kRowBytes = 4 * kTileSide;
  std::vector<std::uint8_t> differences(kTileSide * kRowBytes);
  std::array<std::uint8_t, 1 + kRowBytes> bytes{};
  for (Index row = 0; row < kTileSide; ++row) {
    const float* cells = values.at(values.window.top + row, values.window.left);
    for (Index byte = 0; byte < 4; ++byte) {
      for (Index cell = 0; cell < kTileSide; ++cell) {
        bytes[1 + byte * kTileSide + cell] =
            std::bit_cast<std::uint32_t>(cells[cell]) >> (24 - 8 * byte);
      }
    }
    std::transform(bytes.begin() + 1, bytes.end(), bytes.begin(), &differences[row * kRowBytes],
                   std::minus());
  }
  return deflated(differences);
}

// Each tile has two numbers in GDAL's empty index, and two in ours.
std::uint64_t header_room(const Scenario& scenario) {
  const Index tiles = tiles_along(scenario.problem.rows) * tiles_along(scenario.problem.columns);
  return 4096 + 2 * scenario.placement.crs_wkt.size() + tiles * 4 * sizeof(std::uint64_t);
}

void write_header(const fs::path& path, const Scenario& scenario, const Layer& layer,
                  std::span<const TilePlace> tiles) {
  const bool big = std::ranges::any_of(tiles, [](const TilePlace& tile) {
    return tile.offset + tile.size > std::numeric_limits<std::uint32_t>::max();
  });
  std::string header = empty_tiff(path, scenario, layer, big);
  Directory directory(header, big);
  directory.replace(kTileOffsetsTag, tiles, &TilePlace::offset);
  directory.replace(kTileByteCountsTag, tiles, &TilePlace::size);
  if (header.size() > header_room(scenario)) throw std::logic_error("a TIFF's header is too long");
  write_file(path, header);
}

}  // namespace flood
