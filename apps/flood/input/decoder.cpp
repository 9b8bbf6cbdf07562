#include "input/decoder.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "core/parallel.hpp"
#include "input/refuse.hpp"
#include "input/vrt_cover.hpp"

namespace flood {
namespace {

constexpr double kMissing = std::numeric_limits<double>::quiet_NaN();
constexpr std::size_t kMostOpenTiles = 10;

// Job saves hold digests of what such windows give, so these numbers are part of their format.
constexpr Index kFixedRows = 16;
constexpr Index kFixedColumns = 256;
constexpr Index kFixedMargin = 2;  // GDAL's kernels are least sure at a window's border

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
    // GDAL tells of a missing tile only the first time.
    refuse(path, "it cannot be read: {}",
           errors.first().empty() ? "a part of it is missing" : errors.first());
  }
  return cells;
}

// A VRT spells a float in fewer digits than its double has.
double as_cell(GDALDataType type, double nodata) {
  const double cell = GDALAdjustValueToDataType(type, nodata, nullptr, nullptr);
  return std::abs(cell - nodata) <= 1e-15 * std::abs(nodata) ? cell : nodata;
}

// Whether GDAL compares a cell of that type with this very number.
bool holds_exactly(GDALDataType type, std::optional<double> nodata) {
  if (std::ranges::count(std::array{GDT_Byte, GDT_Int16, GDT_UInt16, GDT_Float32, GDT_Float64},
                         type) == 0) {
    return false;
  }
  if (nodata && std::isnan(*nodata)) return GDALDataTypeIsFloating(type) != 0;
  return !nodata || GDALAdjustValueToDataType(type, *nodata, nullptr, nullptr) == *nodata;
}

bool is_same(double one, std::optional<double> other) {
  return other && (one == *other || (std::isnan(one) && std::isnan(*other)));
}

// GDAL also takes numbers very near to NODATA for it, by rules that differ between its parts. So
// this returns false if there is any such, or a NaN that is not NODATA. GDAL must then judge.
bool blank(std::span<double> values, double nodata) {
  if (std::isnan(nodata)) {
    for (double& value : values) value = std::isnan(value) ? kMissing : value;
    return true;
  }
  const double share = std::abs(nodata) > 1e30 ? 1 - 1e-9 : 1e-5;  // there, its sums overflow
  const double reach = share * std::abs(nodata);
  std::uint64_t doubts = 0;  // in this form the compiler makes vectors of it
  const auto flag = [](bool is_set) { return std::bit_cast<std::uint64_t>(is_set ? 1.0 : 0.0); };
  for (const double value : values) {
    const std::uint64_t is_far = flag(std::abs(value - nodata) >= reach);
    doubts |= (is_far | flag(value == nodata)) ^ flag(true);
  }
  if (doubts != 0) return false;
  for (double& value : values) value = value == nodata ? kMissing : value;
  return true;
}

}  // namespace

Decoder::Decoder(const RasterFile& file, const StoredBand& band, const Mosaic& mosaic,
                 CheckedBlocks blocks)
    : file_(file),
      band_(band),
      mosaic_(mosaic),
      blocks_(std::move(blocks)),
      values_(*band.dataset->GetRasterBand(1)) {
  blocks_.number_anew(std::bind_front(&Mosaic::resamples, &mosaic));
  if (band.valid) return;
  const std::scoped_lock turn(*band.turn);
  int has_nodata = 0;
  const double nodata = values_.GetNoDataValue(&has_nodata);
  if (has_nodata != 0) nodata_ = as_cell(values_.GetRasterDataType(), nodata);
  has_plain_mask_ = values_.GetMaskFlags() == (nodata_ ? GMF_NODATA : GMF_ALL_VALID) &&
                    holds_exactly(values_.GetRasterDataType(), nodata_) &&
                    !has_signed_bytes(*band.dataset) && band.dataset->GetRasterCount() == 1;
}

std::vector<double> Decoder::fetch(const Window& stored) {
  return blocks_.read(stored, grid(), std::bind_front(&Decoder::decode, this));
}

std::vector<double> Decoder::sample(const Window& stored) {
  return blocks_.sample(stored, grid(), std::bind_front(&Decoder::decode, this));
}

Decoder::Values Decoder::decode(const Window& stored) {
  if (band_.chunks) band_.chunks->require(stored);
  std::optional<Values> plain = from_tiles(stored);
  Values values = plain                  ? std::move(*plain)
                  : mosaic_.is_virtual() ? in_fixed_windows(stored)
                                         : through_gdal(stored);
  if (band_.valid) band_.valid->apply(values);
  for (const double mark : file_.nodata.value_or(std::vector<double>())) {
    const auto is_mark = [&](double value) {
      return std::abs(value - mark) <= 2e-7 * std::abs(mark);
    };
    std::ranges::replace_if(values, is_mark, kMissing);
  }
  return values;
}

// Where GDAL resamples, what it gives for a cell depends on the window that it is asked for. So it
// is asked for one and the same, whoever wants the cell (journal/flood-fixed-windows.md).
Decoder::Values Decoder::in_fixed_windows(const Window& stored) {
  Values values(stored.size());
  const Plane<double> all{values.data(), stored};
  for (const Window& part : tiles_of(stored, kFixedRows, kFixedColumns)) {
    const Index top = part.top - part.top % kFixedRows;
    const Index left = part.left - part.left % kFixedColumns;
    const Window core{top, left, top + kFixedRows, left + kFixedColumns};
    const Window fixed = grid() & core.grown(mosaic_.resamples(core) ? kFixedMargin : 0);
    const Values own = through_gdal(fixed);
    for (Index row = part.top; row < part.bottom; ++row) {
      std::copy_n(Plane<const double>{own.data(), fixed}.at(row, part.left), part.columns(),
                  all.at(row, part.left));
    }
  }
  return values;
}

Decoder::Values Decoder::through_gdal(const Window& stored) {
  const std::scoped_lock turn(*band_.turn);
  if (!cover_ && mosaic_.is_virtual()) {
    mended_ = mended(*band_.dataset);
    cover_ = cover_of(*band_.dataset);
  }
  GDALDataset& dataset = mended_ ? *mended_ : *band_.dataset;
  Values values = cells_of<double>(*dataset.GetRasterBand(1), GDT_Float64, stored, file_.path);
  const auto blank_where_zero = [&](GDALRasterBand& mask) {
    const auto valid = cells_of<float>(mask, GDT_Float32, stored, file_.path);
    for (std::size_t cell = 0; cell < values.size(); ++cell) {
      if (!(valid[cell] > 0)) values[cell] = kMissing;
    }
  };
  if (!band_.valid && values_.GetMaskFlags() != GMF_ALL_VALID &&
      !(has_plain_mask_ && nodata_ && blank(values, *nodata_))) {
    blank_where_zero(*dataset.GetRasterBand(1)->GetMaskBand());
  }
  if (!band_.valid && has_signed_bytes(*band_.dataset)) {
    for (double& value : values) {
      if (value > 127) value -= 256;
      if (value == nodata_) value = kMissing;
    }
  }
  // GDAL's mask follows an alpha band only if that holds integers, and there is no NODATA.
  if (dataset.GetRasterCount() == 2) blank_where_zero(*dataset.GetRasterBand(2));
  if (cover_ && *cover_) {
    const auto covered =
        cells_of<float>(*(*cover_)->GetRasterBand(1), GDT_Float32, stored, file_.path);
    for (std::size_t cell = 0; cell < values.size(); ++cell) {
      if (std::isnan(covered[cell])) values[cell] = kMissing;
    }
  }
  return values;
}

// The same bits in a third of the time, where a VRT only lays GeoTIFFs side by side. Else nothing.
std::optional<Decoder::Values> Decoder::from_tiles(const Window& stored) {
  if (!has_plain_mask_ || !mosaic_.is_plain()) return std::nullopt;
  Values values(stored.size(), kMissing);
  const Plane<double> all{values.data(), stored};
  for (const Mosaic::Tile& tile : mosaic_.tiles()) {
    const Window part = tile.cells & stored;
    if (part.empty()) continue;
    auto& [same, dataset, blocks] = open(tile);
    if (!blocks ||
        (tile.nodata && !is_same(as_cell(values_.GetRasterDataType(), *tile.nodata), nodata_)))
      return std::nullopt;
    const Window source =
        part.shifted(tile.source.top - tile.cells.top, tile.source.left - tile.cells.left);
    blocks->preload(source);
    Values own = cells_of<double>(*dataset->GetRasterBand(1), GDT_Float64, source, file_.path);
    blocks->release(source);
    if (!blank(own, nodata_.value_or(kMissing))) return std::nullopt;
    const bool is_clear = tile.nodata.has_value();  // so an earlier tile shows through
    for (Index row = part.top; row < part.bottom; ++row) {
      const double* const from = &own[(row - part.top) * part.columns()];
      double* const to = all.at(row, part.left);
      const auto either = [](double above, double below) {
        return std::isnan(above) ? below : above;
      };
      is_clear ? std::transform(from, from + part.columns(), to, to, either)
               : std::copy_n(from, part.columns(), to);
    }
  }
  return values;
}

Decoder::OpenTile& Decoder::open(const Mosaic::Tile& tile) {
  const auto found = std::ranges::find(open_tiles_, &tile, &OpenTile::tile);
  if (found != open_tiles_.end()) return *found;
  if (open_tiles_.size() == kMostOpenTiles) open_tiles_.pop_back();
  const std::array<const char*, 2> drivers{"GTiff", nullptr};
  GDALDataset* const dataset = GDALDataset::Open(tile.path.c_str(), GDAL_OF_RASTER, drivers.data());
  open_tiles_.push_front({&tile, GDALDatasetUniquePtr(dataset)});
  if (dataset != nullptr) {
    GDALRasterBand& band = *dataset->GetRasterBand(1);
    const Window cells{0, 0, band.GetYSize(), band.GetXSize()};
    if (band.GetRasterDataType() == values_.GetRasterDataType() &&
        (tile.source & cells) == tile.source)
      open_tiles_.front().blocks.emplace(*dataset);
  }
  return open_tiles_.front();
}

}  // namespace flood
