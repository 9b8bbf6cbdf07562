#include "core/rain_map.hpp"

#include <utility>

#include "core/parallel.hpp"
#include "core/rain_grains.hpp"

namespace flood {

struct RainMap::Tile {
  // Rows that lie under the same pixels.
  struct Band {
    Index bottom;            // it begins where the one before ends
    std::size_t first_rate;  // then one for each pixel
    std::size_t first_width;
    Index pixels;  // if each cell has its own, they have no widths
  };

  Window cells;
  Window wet;
  std::vector<Band> bands;
  std::vector<std::uint8_t> widths;  // in cells
  std::vector<double> rates;

  std::size_t rate_count() const {
    return bands.empty() ? 0 : bands.back().first_rate + bands.back().pixels;
  }
  Index width(const Band& band, Index pixel) const {
    return band.pixels == cells.columns() ? 1 : widths[band.first_width + pixel];
  }
};

namespace {

using Tile = RainMap::Tile;

constexpr Index kSide = kStripColumns;

// The first column after `left` that is not under `pixel`, or else `right`.
Index end_of_pixel(const RainGrid& rain, const Pixel& pixel, Index row, Index left, Index right) {
  for (Index leap = 1; right - left > 1; leap *= 4) {
    const Index middle = std::min(left + leap, (left + right) / 2);
    (rain.pixel_over(row, middle) == pixel ? left : right) = middle;
  }
  return right;
}

void extend(std::vector<PixelRun>& runs, const Pixel& first, Index count) {
  if (!runs.empty() && runs.back()[runs.back().count] == first) {
    runs.back().count += count;
  } else {
    runs.push_back({first, count});
  }
}

// All but its rates, whose pixels go to `runs`.
Tile lay_out(const RainGrid& rain, const Window& cells, std::vector<PixelRun>& runs) {
  struct Span {
    Pixel pixel;
    Index left;
    Index right;
  };
  Tile tile{cells};
  std::vector<Span> spans;  // of the last band
  for (Index row = cells.top; row < cells.bottom; ++row) {
    const auto goes_on = [&](const Span& span) {
      return rain.pixel_over(row, span.left) == span.pixel &&
             rain.pixel_over(row, span.right - 1) == span.pixel;
    };
    if (!spans.empty() && std::ranges::all_of(spans, goes_on)) {
      ++tile.bands.back().bottom;
      continue;
    }
    spans.clear();
    tile.bands.push_back({row + 1, tile.rate_count(), tile.widths.size(), cells.columns()});
    const PixelRun own_grid{rain.pixel_over(row, cells.left), cells.columns()};
    if (rain.pixel_over(row, cells.right - 1) == own_grid[own_grid.count - 1]) {
      extend(runs, own_grid.first, own_grid.count);
      continue;
    }
    for (Index left = cells.left; left < cells.right; left = spans.back().right) {
      const Pixel pixel = rain.pixel_over(row, left);
      spans.push_back({pixel, left, end_of_pixel(rain, pixel, row, left, cells.right)});
      tile.widths.push_back(spans.back().right - left);
      extend(runs, pixel, 1);
    }
    tile.bands.back().pixels = std::ssize(spans);
  }
  return tile;
}

Window wet_cells(const Tile& tile, std::span<const double> rates) {
  Window wet;
  Index top = tile.cells.top;
  for (const Tile::Band& band : tile.bands) {
    Window found{std::exchange(top, band.bottom), tile.cells.right, band.bottom, 0};
    for (Index pixel = 0, left = tile.cells.left; pixel < band.pixels; ++pixel) {
      const Index right = left + tile.width(band, pixel);
      if (rates[band.first_rate + pixel] > 0) {
        found.left = std::min(found.left, left);
        found.right = right;
      }
      left = right;
    }
    wet = wet | found;
  }
  return wet;
}

// For the first row of `cells`, which lie in the tile.
RainBand set_line_of(const Tile& tile, double from, double until, const Window& cells,
                     const RainLine& line) {
  const Index skipped = cells.left - tile.cells.left;
  const Tile::Band& band =
      *std::ranges::upper_bound(tile.bands, cells.top, {}, &Tile::Band::bottom);
  const auto rates = std::span(tile.rates).subspan(band.first_rate, band.pixels);
  if (band.pixels == tile.cells.columns()) {
    return {band.bottom, rain_grains(rates.subspan(skipped, cells.columns()), from, until,
                                     line.before, line.more)};
  }
  std::array<std::int32_t, kSide> before;
  std::array<std::int32_t, kSide> more;
  if (!rain_grains(rates, from, until, before.data(), more.data())) return {band.bottom};
  for (Index pixel = 0, end = -skipped; pixel < band.pixels && end < cells.columns(); ++pixel) {
    const Index first = std::max<Index>(end, 0);
    end += tile.width(band, pixel);
    const Index count = std::min(end, cells.columns()) - first;
    std::fill_n(line.before + first, count, before[pixel]);
    std::fill_n(line.more + first, count, more[pixel]);
  }
  return {band.bottom, true};
}

// Rows of tiles, each of which is read at once.
std::vector<Window> shelves_of(const Window& cells) { return tiles_of(cells, kSide, 64 * kSide); }

// In order, and with no pixel twice.
std::vector<PixelRun> merged(std::vector<PixelRun> runs) {
  std::ranges::sort(runs, std::less(), &PixelRun::first);
  std::vector<PixelRun> kept;
  for (const PixelRun& run : runs) {
    if (kept.empty() || kept.back()[kept.back().count] < run.first) kept.push_back(run);
    PixelRun& last = kept.back();
    last.count = std::max(last.count, run.first.column + run.count - last.first.column);
  }
  return kept;
}

void check_all_periods(const RainGrid& rain, std::span<const PixelRun> runs) {
  constexpr Index kPixelsAtOnce = 1 << 19;
  std::vector<std::span<const PixelRun>> parts;
  while (!runs.empty()) {
    std::size_t count = 0;
    for (Index pixels = 0; count < runs.size() && pixels < kPixelsAtOnce;)
      pixels += runs[count++].count;
    parts.push_back(std::exchange(runs, runs.subspan(count)).first(count));
  }
  for (std::size_t period = 0; period + 1 < rain.times.size(); ++period) {
    if (rain.times[period] == rain.times[period + 1]) continue;
    in_parallel(parts.size(), [&](std::size_t part) { rain.rates(period, parts[part]); });
  }
}

// A map keeps what lies inside a border inside it.
Window pixels_around(const RainGrid& rain, const Window& cells) {
  Window pixels;
  for (const Edge edge : kEdges) {
    for_each_cell(cells_on(edge, cells), [&](Index y, Index x) {
      const auto [row, column] = rain.pixel_over(y, x);
      pixels = pixels | Window{row, column, row + 1, column + 1};
    });
  }
  return pixels;
}

bool are_sound(const RainGrid& rain, const Window& pixels) try {
  std::vector<PixelRun> runs;
  for (Index row = pixels.top; row < pixels.bottom; ++row)
    runs.push_back({{row, pixels.left}, pixels.columns()});
  check_all_periods(rain, runs);
  return true;
} catch (const InputError&) {
  return false;
}

}  // namespace

RainMap::RainMap(const RainGrid& rain, std::size_t period, const Window& cells,
                 const RainMap* known)
    : rained_on_(rain.cells) {
  const Window asked = cells & rain.cells;
  if (asked.empty()) return;
  const auto down = [](Index at) { return at / kSide * kSide; };
  cells_ = rain.cells & Window{down(asked.top), down(asked.left), down(asked.bottom + kSide - 1),
                               down(asked.right + kSide - 1)};
  tiles_.resize(tile_at(cells_.bottom - 1, cells_.right - 1) + 1);
  const std::vector<Window> shelves = shelves_of(cells_);
  in_parallel(shelves.size(), [&](std::size_t shelf) {
    std::vector<Tile> lacking;
    std::vector<PixelRun> runs;
    for (const Window& tile : tiles_of(shelves[shelf], kSide, kSide)) {
      if (known && known->covers(tile)) {
        tiles_[tile_at(tile.top, tile.left)] = known->tiles_[known->tile_at(tile.top, tile.left)];
      } else {
        lacking.push_back(lay_out(rain, tile, runs));
      }
    }
    if (lacking.empty()) return;
    const std::vector<double> all = rain.rates(period, runs);
    std::span unused(all);
    for (Tile& tile : lacking) {
      const auto rates =
          std::exchange(unused, unused.subspan(tile.rate_count())).first(tile.rate_count());
      tile.wet = wet_cells(tile, rates);
      if (tile.wet.empty()) continue;
      tile.rates.assign(rates.begin(), rates.end());
      const std::size_t number = tile_at(tile.cells.top, tile.cells.left);
      tiles_[number] = std::make_shared<Tile>(std::move(tile));
    }
  });
}

std::size_t RainMap::tile_at(Index row, Index column) const {
  const Index across = (cells_.right - 1) / kSide - cells_.left / kSide + 1;
  return (row / kSide - cells_.top / kSide) * across + column / kSide - cells_.left / kSide;
}

std::vector<Window> RainMap::wet() const {
  std::vector<Window> windows;
  for (const auto& tile : tiles_) {
    if (tile) windows.push_back(tile->wet);
  }
  return windows;
}

RainBand RainMap::set_line(double from, double until, const Window& cells,
                           const RainLine& line) const {
  const Window mapped = cells & cells_;
  if (mapped.empty() || mapped.top > cells.top) return {mapped.empty() ? cells.bottom : mapped.top};
  const Tile* const tile = tiles_[tile_at(mapped.top, mapped.left)].get();
  if (!tile) return {(mapped.top / kSide + 1) * kSide};
  const Index aside = mapped.left - cells.left;
  return set_line_of(*tile, from, until, mapped, {line.before + aside, line.more + aside});
}

void check_rain_grid(const RainGrid& rain, const Window& cells) {
  constexpr std::size_t kShelvesAtOnce = 16;
  constexpr std::size_t kMostRuns = 1 << 19;  // those of a whole country would fill the memory
  const std::vector<Window> shelves = shelves_of(cells & rain.cells);
  std::vector<PixelRun> runs;
  for (std::size_t first = 0; first < shelves.size(); first += kShelvesAtOnce) {
    std::vector<std::vector<PixelRun>> found(std::min(kShelvesAtOnce, shelves.size() - first));
    in_parallel(found.size(), [&](std::size_t at) {
      for (const Window& tile : tiles_of(shelves[first + at], kSide, kSide))
        lay_out(rain, tile, found[at]);
      found[at] = merged(std::move(found[at]));
    });
    for (const auto& more : found) runs.insert(runs.end(), more.begin(), more.end());
    if (runs.size() > kMostRuns) check_all_periods(rain, merged(std::exchange(runs, {})));
  }
  check_all_periods(rain, merged(std::move(runs)));
}

void check_wide_rain_grid(const RainGrid& rain, const Window& cells) {
  const Window all = cells & rain.cells;
  if (all.size() <= kSide * kSide) return check_rain_grid(rain, all);
  const Window pixels = pixels_around(rain, all);
  if (pixels.size() > all.size()) return check_rain_grid(rain, all);
  if (are_sound(rain, pixels)) return;
  Window one = all;
  Window other = all;
  if (all.rows() > all.columns()) {
    one.bottom = other.top = (all.top + all.bottom) / 2;
  } else {
    one.right = other.left = (all.left + all.right) / 2;
  }
  check_wide_rain_grid(rain, one);
  check_wide_rain_grid(rain, other);
}

}  // namespace flood
