#include "input/raster.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <filesystem>
#include <regex>
#include <set>

#include "input/ascii_grid.hpp"
#include "input/missing_marks.hpp"
#include "input/refuse.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

// In metres. A customary mark for missing data is taken for one if it is this far from all other
// values around it. In a file of centimetres that declares no NODATA, less will do.
constexpr double kCliff = 50;
constexpr double kLeastCliff = 5;
constexpr double kCliffInStoredSteps = 500;

// Not netCDF, whose library has one lock, nor a file whose blocks each thread would decode again.
bool suits_threads(const StoredBand& band) {
  constexpr Index kMostBlockCells = 1 << 22;
  int columns = 0;
  int rows = 0;
  band.dataset->GetRasterBand(1)->GetBlockSize(&columns, &rows);
  static const std::set<std::string_view> drivers{"GTiff", "VRT", "AAIGrid", "GRASSASCIIGrid"};
  return Index{rows} * columns <= kMostBlockCells &&
         (band.chunks || drivers.contains(band.dataset->GetDriverName()));
}

// Whether any two values at one place differ by more than `gap`. The compiler makes vectors of it.
bool has_gap(const double* one, const double* other, Index count, double gap) {
  std::uint64_t found = 0;
  for (Index at = 0; at < count; ++at)
    found |= std::bit_cast<std::uint64_t>(std::abs(one[at] - other[at]) > gap ? 1.0 : 0.0);
  return found != 0;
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
      blocks_(file_.path, file_.stating(band ? std::to_string(band->index) +
                                                   (band->was_member_misread ? " by label" : "")
                                             : "")),
      band_(band ? std::move(*band) : open_band(file_)),
      values_(*band_.dataset->GetRasterBand(1)),
      scale_(band_.valid ? band_.valid->scale() : values_.GetScale()),
      offset_(band_.valid ? band_.valid->offset() : values_.GetOffset()),
      mosaic_(*band_.dataset),
      takes_turns_(band.has_value() || !suits_threads(band_)) {
  // Listing them would look for each tile.
  if (mosaic_.tiles().size() <= kMostFilesAtOnce)
    declare_files_of(*band_.dataset, mosaic_.is_large() ? 1 : kMostFilesAtOnce);
  band_.crs.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  // A depth of water is positive, whichever way its file counts.
  if (holds_ == Holds::kDepths) file_.downwards = false;
  if (!band_.array_name.empty()) values_.SetDescription(band_.array_name.c_str());
  if (holds_lengths()) heights_ = heights_of(*band_.dataset, band_.crs, file_, band_.hidden_units);
  if (doubts_zero()) band_.valid->keep_zero();
  place();
  const double step_metres = std::abs(scale_ * heights_.factor());
  int declares_nodata = 0;
  values_.GetNoDataValue(&declares_nodata);
  cliff_ = std::clamp(kCliffInStoredSteps * step_metres,
                      declares_nodata != 0 ? kCliff : kLeastCliff, kCliff) /
           step_metres;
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
  return read(window, &Decoder::fetch);
}
std::vector<double> Raster::sample(const Window& window) const {
  return read(window, &Decoder::sample);
}

std::vector<double> Raster::read(const Window& window, Fetch fetch) const {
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
  Reader& reader = own_reader(stored);
  std::vector<double> values = (*reader.decoder.*fetch)(stored);
  // Only now, since the digests in job saves are of blocks that have those values.
  if (band_.valid) band_.valid->blank_unwritten(values);
  Mosaic& mosaic = reader.mosaic ? *reader.mosaic : mosaic_;
  (std::scoped_lock(mutex_), mosaic.require(holds_lengths() ? &heights_ : nullptr, stored, file_));
  if (doubts_zero() && !file_.nodata && std::ranges::count(values, 0.0) > 0) {
    refuse(file_.path,
           "it has cells of 0, which is also its fill_value. If they are ground, state {}. If they "
           "are missing, state nodata = 0.",
           file_.stating("nodata = []"));
  }
  if (holds_lengths() && !file_.nodata) refuse_marks({values.data(), stored});
  const auto [scale, offset, factor] = std::tuple(scale_, offset_, heights_.factor());
  // Adding 0 leaves no -0, which would have other bits than the same terrain counted upwards.
  for (double& value : values) value = (value * scale + offset) * factor + 0.0;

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

Raster::Reader& Raster::own_reader(const Window& stored) const {
  std::unique_lock lock(mutex_);
  Reader& reader = readers_[std::this_thread::get_id()];
  if (!reader.decoder && !takes_turns_) make_room_for_readers(readers_.size() + 1);
  if (!reader.decoder && !band_.wide && (takes_turns_ || std::this_thread::get_id() == opener_))
    reader.decoder.emplace(file_, band_, mosaic_, blocks_);
  lock.unlock();
  if (band_.wide && (reader.cells & stored) != stored) move_to(reader, stored);
  if (reader.decoder) return reader;
  reader.band = band_.array_name.empty() ? open_dataset(file_) : open_band(file_);
  if (doubts_zero()) reader.band.valid->keep_zero();
  reader.decoder.emplace(file_, reader.band, mosaic_, blocks_);
  return reader;
}

void Raster::move_to(Reader& reader, const Window& stored) const {
  constexpr Index kMargin = 2048;
  reader.cells = {};
  reader.decoder.reset();
  reader.band.dataset =
      band_.wide->open(CheckedBlocks::blocks_over(stored.grown(kMargin) & grid(), grid()));
  reader.decoder.emplace(file_, reader.band, reader.mosaic.emplace(*reader.band.dataset), blocks_);
  reader.cells = stored.grown(kMargin);
}

// A mark on the window's border may have its cliff beyond it.
void Raster::refuse_marks(const Plane<const double>& stored) const {
  const auto [top, left, bottom, right] = stored.window;
  const auto suspect = [&](Index row, Index column) {
    if (is_customary_mark(*stored.at(row, column))) refuse_if_alone(stored, row, column);
  };
  const auto compare = [&](Index row, Index down, Index across) {
    const double* const one = stored.at(row, left);
    const double* const other = stored.at(row + down, left + across);
    if (!has_gap(one, other, right - left - across, cliff_)) return;
    for (Index at = 0; at < right - left - across; ++at) {
      if (!has_gap(one + at, other + at, 1, cliff_)) continue;
      suspect(row, left + at);
      suspect(row + down, left + across + at);
    }
  };
  for (Index row = top; row < bottom; ++row) {
    if (row > top) compare(row - 1, 1, 0);
    compare(row, 0, 1);
  }
  for (const Edge edge : kEdges) for_each_cell(cells_on(edge, stored.window), suspect);
}

void Raster::refuse_if_alone(const Plane<const double>& known, Index row, Index column) const {
  const double mark = *known.at(row, column);
  const Window around = Window{row, column, row + 1, column + 1}.grown(1) & grid();
  bool has_company = false;
  bool has_cliff = false;
  for_each_cell(around & known.window, [&](Index y, Index x) {
    const double gap = std::abs(*known.at(y, x) - mark);
    has_company |= gap > 0 && gap <= cliff_;
    has_cliff |= gap > cliff_ && (y == row || x == column);
  });
  if (has_company) return;
  if ((around & known.window) != around)
    return refuse_if_alone({own_reader(around).decoder->fetch(around).data(), around}, row, column);
  if (!has_cliff) return;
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
