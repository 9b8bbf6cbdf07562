#include "input/raster.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <filesystem>
#include <regex>

#include "input/ascii_grid.hpp"
#include "input/missing_marks.hpp"
#include "input/refuse.hpp"
#include "input/units.hpp"
#include "input/vrt_cover.hpp"

namespace flood {
namespace {

// In metres. A customary mark for missing data is taken for one if it is this far from all other
// values around it. In a file of centimetres that declares no NODATA, less will do.
constexpr double kCliff = 50;
constexpr double kLeastCliff = 5;
constexpr double kCliffInStoredSteps = 500;

template <class T>
std::vector<T> cells_of(GDALRasterBand& band, GDALDataType type, const Window& window,
                        const std::string& path) {
  std::vector<T> cells(window.size());
  const auto columns = static_cast<int>(window.columns());
  const auto rows = static_cast<int>(window.rows());
  const GdalErrors errors;
  const CPLErr status =
      band.RasterIO(GF_Read, static_cast<int>(window.left), static_cast<int>(window.top), columns,
                    rows, cells.data(), columns, rows, type, 0, 0, nullptr);
  // A mosaic that lacks a tile reports the failure and still returns success.
  if (status != CE_None || !errors.first().empty()) {
    refuse(path, "it cannot be read: {}", errors.first());
  }
  return cells;
}

std::string for_shell(const std::string& word) {
  static const std::regex plain(R"([\w./:+][-\w./:+,=]*)");
  if (std::regex_match(word, plain)) return word;
  return "'" + std::regex_replace(word, std::regex("'"), R"('\'')") + "'";
}

// The name of a new file, which must not lie inside a Zarr store.
std::string beside(const std::string& path, const char* ending) {
  std::filesystem::path file = (std::filesystem::path(path) / "").parent_path();
  if (file.parent_path().extension() == ".zarr") file = file.parent_path();
  return file.replace_extension().concat(ending);
}

}  // namespace

Raster::Raster(RasterFile file, Holds holds, std::optional<StoredBand> band)
    : file_(std::move(file)),
      holds_(holds),
      blocks_(file_.path, file_.stating(band ? std::to_string(band->index) : "")),
      band_(band ? std::move(*band) : open_band(file_)),
      values_(*band_.dataset->GetRasterBand(1)),
      scale_(band_.valid ? band_.valid->scale() : values_.GetScale()),
      offset_(band_.valid ? band_.valid->offset() : values_.GetOffset()),
      mosaic_(*band_.dataset),
      cover_(band_.array_name.empty() ? cover_of(*band_.dataset) : nullptr) {
  declare_files_of(*band_.dataset);
  band_.crs.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  // A depth of water is positive, whichever way its file counts.
  if (holds_ == Holds::kDepths) file_.downwards = false;
  if (!band_.array_name.empty()) values_.SetDescription(band_.array_name.c_str());
  if (holds_lengths()) heights_ = heights_of(*band_.dataset, band_.crs, file_, band_.hidden_units);
  if (doubts_zero()) band_.valid->keep_zero();
  place();
}

bool Raster::doubts_zero() const {
  return holds_ == Holds::kHeights && band_.chunks && band_.valid && band_.valid->fills_with_zero();
}

void Raster::place() {
  // Axes in kilometres may come with a coordinate system in metres.
  const auto axis_unit = unit_size(band_.axis_unit, kDistances);
  if (axis_unit && band_.crs.IsProjected() && !same_size(*axis_unit, band_.crs.GetLinearUnits())) {
    for (double& term : band_.transform) term *= *axis_unit / band_.crs.GetLinearUnits();
  }
  const auto [x, x_step, row_skew, y, column_skew, y_step] = band_.transform;
  placement_ = {.west = std::min(x, x + x_step * static_cast<double>(grid().columns())),
                .north = std::max(y, y + y_step * static_cast<double>(grid().rows())),
                .cell_width = std::abs(x_step),
                .cell_height = std::abs(y_step)};
  // Results are depths, speeds and times, which a vertical system would call heights.
  OGRSpatialReference map = band_.crs;
  if (map.IsCompound()) map.StripVertical();
  if (char* text = nullptr; !map.IsEmpty() && map.exportToWkt(&text) == OGRERR_NONE) {
    placement_.crs_wkt = text;
    CPLFree(text);
  }
}

bool Raster::is_rotated() const {
  const double skew = std::abs(band_.transform[2]) * static_cast<double>(grid().rows()) +
                      std::abs(band_.transform[4]) * static_cast<double>(grid().columns());
  return !(skew < 0.01 * std::min(placement_.cell_width, placement_.cell_height));
}

std::vector<double> Raster::read(const Window& window) const {
  if (window.empty()) return {};
  const bool mirrored = band_.transform[1] < 0;
  const bool south_up = band_.transform[5] > 0;
  Window stored = window;
  if (south_up) {
    stored.top = grid().bottom - window.bottom;
    stored.bottom = grid().bottom - window.top;
  }
  if (mirrored) {
    stored.left = grid().right - window.right;
    stored.right = grid().right - window.left;
  }
  std::vector<double> values = fetch(stored);
  mosaic_.require(holds_lengths() ? &heights_ : nullptr, stored, file_);
  if (doubts_zero() && !file_.nodata && std::ranges::count(values, 0.0) > 0) {
    refuse(file_.path,
           "it has cells of 0, which is also its fill_value. If they are ground, state {}. If they "
           "are missing, state nodata = 0.",
           file_.stating("nodata = []"));
  }
  if (holds_lengths() && !file_.nodata) refuse_marks({values.data(), stored});
  const double factor = heights_.factor();
  // Adding 0 leaves no -0, which would have other bits than the same terrain counted upwards.
  for (double& value : values) value = (value * scale_ + offset_) * factor + 0.0;

  if (south_up) std::ranges::reverse(values);
  for (auto row = values.begin(); south_up != mirrored && row != values.end();) {
    std::reverse(row, row + window.columns());
    row += window.columns();
  }
  return values;
}

double Raster::as_stored(double value) const {
  return (value / heights_.factor() - offset_) / scale_;
}

bool Raster::may_be_mark(double value) const {
  return !file_.nodata && is_customary_mark(as_stored(value));
}

// Stored values, with NaN for whatever is declared to be missing.
std::vector<double> Raster::fetch(const Window& stored) const {
  return blocks_.read(stored, grid(), std::bind_front(&Raster::decode, this));
}

std::vector<double> Raster::decode(const Window& stored) const {
  if (band_.chunks) band_.chunks->require(stored);
  std::vector<double> values = cells_of<double>(values_, GDT_Float64, stored, file_.path);
  const auto blank_where_zero = [&](GDALRasterBand& mask) {
    const auto valid = cells_of<float>(mask, GDT_Float32, stored, file_.path);
    for (std::size_t cell = 0; cell < values.size(); ++cell) {
      if (!(valid[cell] > 0)) values[cell] = std::nan("");
    }
  };
  if (band_.valid) {
    for (double& value : values) value = band_.valid->stored(value);
  } else if (values_.GetMaskFlags() != GMF_ALL_VALID) {
    blank_where_zero(*values_.GetMaskBand());
  }
  if (!band_.valid && has_signed_bytes(*band_.dataset)) {
    int has_nodata = 0;
    const double nodata = values_.GetNoDataValue(&has_nodata);
    for (double& value : values) {
      if (value > 127) value -= 256;
      if (has_nodata != 0 && value == nodata) value = std::nan("");
    }
  }
  // GDAL's mask follows an alpha band only if that holds integers, and there is no NODATA.
  if (band_.dataset->GetRasterCount() == 2) blank_where_zero(*band_.dataset->GetRasterBand(2));
  if (cover_) {
    const auto covered =
        cells_of<float>(*cover_->GetRasterBand(1), GDT_Float32, stored, file_.path);
    for (std::size_t cell = 0; cell < values.size(); ++cell) {
      if (std::isnan(covered[cell])) values[cell] = std::nan("");
    }
  }
  for (const double mark : file_.nodata.value_or(std::vector<double>())) {
    const auto is_mark = [&](double value) {
      return std::abs(value - mark) <= 2e-7 * std::abs(mark);
    };
    std::ranges::replace_if(values, is_mark, std::nan(""));
  }
  return values;
}

void Raster::refuse_marks(const Plane<const double>& stored) const {
  const double step_metres = std::abs(scale_ * heights_.factor());
  int declares_nodata = 0;
  values_.GetNoDataValue(&declares_nodata);
  const double cliff = std::clamp(kCliffInStoredSteps * step_metres,
                                  declares_nodata != 0 ? kCliff : kLeastCliff, kCliff) /
                       step_metres;
  const auto compare = [&](Index row, Index column, Index other_row, Index other_column) {
    const double one = *stored.at(row, column);
    const double other = *stored.at(other_row, other_column);
    if (!(std::abs(one - other) > cliff)) return;
    if (is_customary_mark(one)) refuse_if_alone(one, row, column, cliff);
    if (is_customary_mark(other)) refuse_if_alone(other, other_row, other_column, cliff);
  };
  const Window& window = stored.window;
  for (Index row = window.top; row < window.bottom; ++row) {
    for (Index column = window.left; column < window.right; ++column) {
      if (column > window.left) compare(row, column - 1, row, column);
      if (row > window.top) compare(row - 1, column, row, column);
    }
  }
}

void Raster::refuse_if_alone(double mark, Index row, Index column, double cliff) const {
  const auto is_near = [&](double value) {
    return value != mark && std::abs(value - mark) <= cliff;
  };
  if (std::ranges::any_of(fetch(Window{row, column, row + 1, column + 1}.grown(1) & grid()),
                          is_near)) {
    return;
  }
  const auto [x, x_step, row_skew, y, column_skew, y_step] = band_.transform;
  refuse(
      file_.path,
      "the value {:.8g} at x = {:.10g}, y = {:.10g} looks like a mark for missing data. If it is, "
      "state {}. If it is real, state nodata = [].",
      mark, x + x_step * (static_cast<double>(column) + 0.5),
      y + y_step * (static_cast<double>(row) + 0.5),
      file_.stating(fmt::format("nodata = {:.8g}", mark)));
}

// The nearest cell is taken, so that no undeclared mark is blended into a likely height. The values
// pass unchanged, and the scenario's new line says what they mean, since gdalwarp forgets.
std::string Raster::warp_remedy(const std::string& options) const {
  std::string commands;
  std::string source = for_shell(file_.path);
  if (!band_.array_name.empty()) {
    const std::string plain = for_shell(beside(file_.path, "-plain.tif"));
    const std::string array =
        "name=" + band_.array_name + (band_.transposed ? ",transpose=[1,0]" : "");
    commands =
        fmt::format("gdalmdimtranslate -array {} {} {} && ", for_shell(array), source, plain);
    source = plain;
  }
  commands +=
      fmt::format("gdalwarp {}{}-novshift -ot Float64 -dstnodata nan {} {}", options,
                  options.empty() ? "" : " ", source, for_shell(beside(file_.path, "-new.tif")));

  std::vector statements{fmt::format("file = {:?}", beside(file_.as_written, "-new.tif"))};
  if (heights_.unit || heights_.downwards) statements.push_back(heights_.statement());
  if (file_.nodata)
    statements.push_back(fmt::format("nodata = [{}]", fmt::join(*file_.nodata, ", ")));
  const char* first = band_.dataset->GetMetadataItem(kBeforeGdalTools);
  return fmt::format("{}Run `{}` and write `{} = {{ {} }}`", first != nullptr ? first : "",
                     commands, file_.key, fmt::join(statements, ", "));
}

void Raster::add_to(Fingerprint& fingerprint) const {
  fingerprint.add(std::array{placement_.west, placement_.north, placement_.cell_width,
                             values_.GetNoDataValue(), scale_ * heights_.factor(), offset_});
}

}  // namespace flood
