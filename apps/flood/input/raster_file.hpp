#pragma once

#include <array>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "input/gdal.hpp"
#include "input/valid_values.hpp"
#include "input/wide_vrt.hpp"
#include "input/zarr_chunks.hpp"

namespace flood {

// Parts of the map that a scenario lists: boxes, and those that a word stands for.
struct Areas {
  bool has_word = false;
  std::vector<std::array<double, 4>> boxes;  // x0, y0, x1, y1
};

// A file, and what a scenario states about it. That counts above what the file says.
struct RasterFile {
  std::string path;
  std::string key = "terrain";                    // under which the scenario names it
  std::string as_written;                         // the path, relative to the scenario
  std::map<std::string, std::string> statements;  // all of the below, as TOML
  std::string variable;
  std::string member;     // of an ensemble, as the file numbers or labels them
  std::string time_unit;  // of the dimension of times
  std::string crs;
  std::optional<double> map_unit;  // sizes in metres
  std::optional<double> unit;      // or for a rate, in mm/h
  std::optional<bool> downwards;
  std::optional<std::vector<double>> nodata;  // stored values, beside the file's own NODATA
  Areas fill;                                 // of a terrain. Its word is for all seams
  Areas walls;                                // likewise, for all NODATA

  // The scenario's line for this file with more statements, for messages.
  std::string stating(std::string_view statement) const;
};

// One band as it is stored, with all that its file says of its position.
struct StoredBand {
  GDALDatasetUniquePtr dataset;
  std::optional<ValidValues> valid;       // of an array
  std::array<double, 6> transform{};      // as GDAL's, from the corner of the first cell
  OGRSpatialReference crs{nullptr};       // empty if unknown
  std::string axis_unit;                  // if the coordinates have one of their own
  std::vector<std::string> hidden_units;  // in attributes that GDAL does not pass on
  std::string array_name;                 // empty unless it is netCDF or Zarr
  bool transposed = false;                // the array, but not the dataset, has x before y
  Index index = 0;                        // among the array's grids
  // Of grids with no `crs`: each pixel's longitude and latitude, and words on a system that is not
  // understood, if the file has them.
  std::array<std::shared_ptr<GDALMDArray>, 2> degrees;
  bool has_axes = true;  // beside those
  std::string unknown_system;
  bool was_member_misread = false;  // so a job of 0.4.0 has digests of another member's cells
  std::optional<ZarrChunks> chunks;
  std::optional<WideVrt> wide;  // if set, the dataset has none of its tiles
  // Only one thread at a time may use the dataset, or any of an array's grids.
  std::shared_ptr<std::mutex> turn = std::make_shared<std::mutex>();
};

// Throws InputError.
StoredBand open_band(const RasterFile& file);
StoredBand open_dataset(const RasterFile& file);  // only the dataset, of a file that is no array

// Throws InputError if the file lacks cells for which GDAL would silently give 0, or if GDAL
// would take the wrong columns of a list.
void refuse_if_incomplete(GDALDataset& dataset);

inline constexpr int kMostFilesAtOnce = 64;

// Tells the job of its file and side files. Of many tiles, each is told of when it is first read.
// The job may keep copies of the first `most_copied`.
void declare_files_of(GDALDataset& dataset, int most_copied = kMostFilesAtOnce);

// GDAL before 3.7 reads those as if they had no sign.
bool has_signed_bytes(GDALDataset& dataset);

// Throws InputError if `text`, such as "EPSG:27700" or some WKT, is no coordinate system.
OGRSpatialReference parse_crs(const std::string& text, std::string_view place);

}  // namespace flood
