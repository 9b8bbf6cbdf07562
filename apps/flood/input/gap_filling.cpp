#include "input/gap_filling.hpp"

#include <algorithm>
#include <future>
#include <span>

#include "core/parallel.hpp"
#include "input/gap_shapes.hpp"

namespace flood {
namespace {

// By cell, the length of the line that fills it, and its value.
using Guesses = std::map<Spot, std::pair<Index, double>>;

double between(double from, double to, Index step, Index steps) {
  return std::lerp(from, to, static_cast<double>(step) / static_cast<double>(steps));
}

void guess(const Span& span, double before, double after, Guesses& guesses) {
  for (Index at = 0; at < span.length; ++at) {
    const std::pair own(span.length, between(before, after, at + 1, span.length + 1));
    auto& best = guesses.try_emplace(span[at], own).first->second;
    best = std::min(best, own);
  }
}

// Right for those cells only.
Guesses seams_in(HeightMap& map, const Window& cells, double cell_metres) {
  Guesses seams;
  for_each_cell(cells.grown(2 * kWidestSeam) & map.grid(), [&](Index row, Index column) {
    const Spot at{row, column};
    if (!map.is_gap(at)) return;
    for (const Spot& way : {kWays[0], kWays[1]}) {
      if (!map.is_ground(at - way)) continue;
      const auto span = span_through(map, at, way, kWidestSeam);
      if (span && crosses_seam(map, *span, cell_metres))
        guess(*span, map[(*span)[-1]], map[(*span)[span->length]], seams);
    }
  });
  // Where seams meet, no short line has ground at both ends.
  const auto value = [&](const Spot& at) {
    const auto found = seams.find(at);
    return found == seams.end() ? map[at] : found->second.second;
  };
  Guesses crossings;
  for (const auto& [from, known] : seams) {
    for (const Spot& way : std::span(kWays).first(4)) {
      Span span{from + way, way};
      while (span.length < kWidestSeam && std::isnan(value(span[span.length]))) ++span.length;
      if (const double end = value(span[span.length]); std::isfinite(end))
        guess(span, known.second, end, crossings);
    }
  }
  seams.merge(crossings);
  return seams;
}

// Lowers the gaps of `known` to the lines of one slope, which is at most 1 across for each step.
void lower_along(const Plane<const double>& known, const Plane<double>& filled, const Spot& way,
                 double slope) {
  const Window& cells = known.window;
  const Spot size{cells.rows(), cells.columns()};
  const Spot side = way.transposed();
  std::vector<std::pair<Index, double>> last(size.dot(side) + 2 * size.dot(way), {-1, 0});
  std::vector<Index> shifts(size.dot(way));
  for (Index step = 0; step < std::ssize(shifts); ++step) {
    shifts[step] = std::llround(slope * static_cast<double>(step));
    for (Index across = 0; across < size.dot(side); ++across) {
      const Spot at = Spot{cells.top, cells.left} + way * step + side * across;
      const double value = *known.at(at.row, at.column);
      if (std::isnan(value)) continue;
      auto& [from, before] = last[across - shifts[step] + size.dot(way)];
      for (Index back = from + 1; from >= 0 && back < step; ++back) {
        const Spot gap = at + way * (back - step) + side * (shifts[back] - shifts[step]);
        double& lowest = *filled.at(gap.row, gap.column);
        lowest = std::fmin(lowest, between(before, value, back - from, step - from));
      }
      from = step;
      before = value;
    }
  }
}

std::vector<double> lowest_lines(const std::vector<double>& values, const Window& cells) {
  // Each way from each axis. A large box gets fewer, so that it takes seconds.
  const Index slopes = std::clamp<Index>((Index{1} << 26) / std::ssize(values), 4, 64);
  std::vector<double> filled = values;
  for (const Spot& way : {kWays[0], kWays[1]}) {
    for (Index slope = -slopes; slope <= slopes; ++slope)
      lower_along({values.data(), cells}, {filled.data(), cells}, way,
                  between(0, 1, slope, slopes));
  }
  return filled;
}

}  // namespace

HeightMap::Read with_seams_filled(HeightMap::Read read, const Window& grid, double cell_metres,
                                  const std::vector<Window>& walls) {
  return [read = std::move(read), grid, cell_metres, walls](const Window& window) {
    std::vector<double> values = read(window);
    const Plane<double> plane{values.data(), window};
    HeightMap map(grid, read);
    for (const Window& tile : tiles_of(window, HeightMap::kTileColumns, HeightMap::kTileColumns)) {
      Window gaps;
      for_each_cell(tile, [&](Index row, Index column) {
        if (std::isnan(*plane.at(row, column))) gaps = gaps | Spot{row, column}.cell();
      });
      for (const auto& [at, guess] : seams_in(map, gaps, cell_metres)) {
        if (gaps.contains(at.row, at.column) && !at.is_in_any(walls))
          *plane.at(at.row, at.column) = guess.second;
      }
    }
    return values;
  };
}

HeightMap::Read with_box_filled(HeightMap::Read read, const Window& grid, const Window& box) {
  const Window around = box.grown(1) & grid;
  const auto whole =
      std::async(std::launch::deferred, [=] { return lowest_lines(read(around), around); }).share();
  return [read = std::move(read), box, around, whole](const Window& window) {
    std::vector<double> values = read(window);
    if ((box & window).empty()) return values;
    const Plane<const double> filled{std::shared_future(whole).get().data(), around};
    for_each_cell(box & window, [&](Index row, Index column) {
      *Plane<double>{values.data(), window}.at(row, column) = *filled.at(row, column);
    });
    return values;
  };
}

}  // namespace flood
