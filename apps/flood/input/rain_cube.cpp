#include "input/rain_cube.hpp"

#include <cmath>
#include <regex>

#include "input/pixel_finder.hpp"
#include "input/rain_periods.hpp"
#include "input/refuse.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

constexpr Measure kRainDepths{"mm", 1e-3, 1000};

// In mm. Packing values into few bits takes a dry period's depth a little below 0.
constexpr double kPackingError = 0.05;

struct RainUnit {
  double size = 1;  // in mm, or in mm/h
  bool is_depth = false;
};

RainUnit rain_unit(const RainFile& file, const GDALMDArray& array) {
  const std::string& text = file.unit.empty() ? array.GetUnit() : file.unit;
  // A kilogram of water on a square metre is a millimetre deep.
  static const std::regex mass(R"(kg *(/ *m(\^|\*\*)?2|\.?m(\^|\*\*)?-2))");
  const std::string length = std::regex_replace(text.substr(0, 100), mass, "mm");
  if (const auto size = unit_size(length, kRainRates)) return {*size, false};
  if (const auto size = unit_size(length, kRainDepths)) return {*size, true};
  refuse(file.raster.path, "{}. If it is a rate or a depth of rain, state its unit, as in {}",
         text.empty() ? fmt::format("\"{}\" has no unit", array.GetName())
                      : fmt::format("\"{:.60}\" is no unit of rain", text),
         file.raster.stating(R"(unit = "mm/h")"));
}

LabelledArray open_cube(const RasterFile& file) {
  start_gdal();
  if (!holds_labelled_arrays(file.path)) {
    refuse(file.path,
           "this is neither netCDF nor Zarr. Grids of rain must be in one such file, with "
           "dimensions of time, y and x.");
  }
  return LabelledArray(file);
}

class RainCube {
 public:
  RainCube(const RainFile& file, double from, double until)
      : file_(file),
        input_(file.raster.path),
        cube_(open_cube(file.raster)),
        axis_(read_time_axis(cube_, file.raster.path, file.start)),
        unit_(rain_unit(file, cube_.array())),
        periods_(rain_periods(file, axis_, unit_.is_depth, from, until)) {}

  Raster grid(Index index) const {
    return {file_.raster, Raster::Holds::kRates, cube_.band(axis_.dimension, index)};
  }

  // Nothing that depends on the run's length, which a resume may change.
  void add_to(Fingerprint& fingerprint) const {
    grid(0).add_to(fingerprint);
    fingerprint.add(std::array{unit_.size, unit_.is_depth ? 1.0 : 0.0});
    fingerprint.add(axis_.times);
    for (const auto& ends : axis_.bounds) fingerprint.add(ends);
  }

  void add_periods_to(Fingerprint& fingerprint) const {
    for (const RainPeriod& period : periods_) {
      fingerprint.add(std::array{period.from, period.until,
                                 static_cast<double>(period.grid.value_or(-1)),
                                 period.adds_to_last ? 1.0 : 0.0});
    }
  }

  std::vector<double> times() const {
    std::vector times{periods_.front().from};
    for (const RainPeriod& period : periods_) times.push_back(period.until);
    return times;
  }

  std::vector<std::size_t> gaps() const {
    std::vector<std::size_t> gaps;
    for (std::size_t number = 0; number < periods_.size(); ++number) {
      if (!periods_[number].grid) gaps.push_back(number);
    }
    return gaps;
  }

  std::vector<double> rates(std::size_t number, std::span<const Pixel> pixels) const {
    const RainPeriod& period = periods_[number];
    if (!period.grid) return std::vector<double>(pixels.size());
    const Raster raster = grid(*period.grid);
    const std::vector<double> values = read(raster, *period.grid, pixels);
    const Totals totals = period.adds_to_last ? totals_around(period, pixels, values) : Totals{};
    const double hours = (period.until - period.from) / 3600;
    std::vector<double> rates;
    for (std::size_t at = 0; at < pixels.size(); ++at) {
      const double rate = period.adds_to_last
                              ? totals.rate(at)
                              : values[at] * unit_.size / (unit_.is_depth ? hours : 1);
      const bool is_packed_depth = unit_.is_depth || period.adds_to_last;
      if (rate > kHeaviestRain || rate * (is_packed_depth ? hours : 1) < -kPackingError) {
        refuse_value(raster, period, pixels[at], values[at], rate);
      }
      if (rate >= kLeastMarkInRates && raster.may_be_mark(values[at]))
        refuse_if_alone(raster, period, pixels[at], values[at], rate);
      rates.push_back(rate > 0 ? rate / kRateInMetresPerSecond : 0);
    }
    return rates;
  }

 private:
  // A running total, in the file's unit, and its time.
  struct Reading {
    double total = 0;
    double time = 0;
  };

  struct Totals {
    std::vector<Reading> before;  // by pixel
    std::vector<Reading> after;
    double size = 1;

    double rate(std::size_t at) const {
      return (after[at].total - before[at].total) * size /
             ((after[at].time - before[at].time) / 3600);
    }
  };

  // Where a grid has a hole, the totals on either side of it still say how much fell.
  Totals totals_around(const RainPeriod& period, std::span<const Pixel> pixels,
                       const std::vector<double>& own) const {
    constexpr Index kMostMissing = 6;
    const auto nearest = [&](Index index, Index step) {
      const std::vector<double>& times = axis_.times;
      std::vector<Reading> readings(pixels.size(), {std::nan("")});
      const auto is_missing = [](const Reading& reading) { return std::isnan(reading.total); };
      const bool has_bounds = !file_.period;
      for (Index at = index;
           std::abs(at - index) <= kMostMissing && std::ranges::any_of(readings, is_missing);
           at += step) {
        if (at < 0 || at >= std::ssize(times) ||
            (has_bounds && axis_.bounds[at][0] != period.since)) {
          if (has_bounds && step < 0)
            std::ranges::replace_if(readings, is_missing, Reading{0, period.since});
          break;
        }
        const double end = has_bounds ? axis_.bounds[at][1] : times[at];
        const double hours = unit_.is_depth ? 1 : (end - period.since) / 3600;
        const std::vector<double> values = at == *period.grid ? own : read(grid(at), at, pixels);
        for (std::size_t pixel = 0; pixel < pixels.size(); ++pixel) {
          if (is_missing(readings[pixel])) readings[pixel] = {values[pixel] * hours, end};
        }
      }
      return readings;
    };
    return {nearest(*period.grid - 1, -1), nearest(*period.grid, 1), unit_.size};
  }

  void refuse_if_alone(const Raster& raster, const RainPeriod& period, const Pixel& pixel,
                       double value, double rate) const {
    for (const Index other : {*period.grid - 1, *period.grid + 1}) {
      if (other < 0 || other >= std::ssize(axis_.times)) continue;
      const double beside =
          grid(other).read({pixel.row, pixel.column, pixel.row + 1, pixel.column + 1})[0];
      if (beside != value && 3 * beside > value) return;
    }
    refuse_value(raster, period, pixel, value, rate);
  }

  // NaN in a gap.
  std::vector<double> read(const Raster& raster, Index index, std::span<const Pixel> pixels) const {
    Window window;
    for (const auto& [row, column] : pixels)
      window = window | Window{row, column, row + 1, column + 1};
    window = window & raster.grid();
    const std::vector<double> all = raster.read(window);
    const Plane<const double> plane{all.data(), window};
    std::vector<double> values;
    for (const Pixel& pixel : pixels) {
      const bool is_inside = window.contains(pixel.row, pixel.column);
      values.push_back(is_inside ? *plane.at(pixel.row, pixel.column) : std::nan(""));
      if (!std::isnan(values.back()) || file_.gaps_are_dry) continue;
      refuse(file_.raster.path, "{} {}, which is over the terrain. If that is to be dry, state {}",
             is_inside ? fmt::format("its grid of {} has no value at", time_text(index))
                       : "it does not reach",
             position(raster, pixel), file_.raster.stating(R"(gaps = "dry")"));
    }
    return values;
  }

  [[noreturn]] void refuse_value(const Raster& raster, const RainPeriod& period, const Pixel& pixel,
                                 double value, double rate) const {
    std::vector<double> marks = file_.raster.nodata.value_or(std::vector<double>());
    marks.push_back(raster.as_stored(value));
    refuse(
        file_.raster.path,
        "the value {:.8g} at {} and {} would be {:.4g} mm/h. {} If it marks missing data, state {}",
        marks.back(), position(raster, pixel), time_text(*period.grid), rate,
        rate > kHeaviestRain  ? "Check its unit."
        : rate > 0            ? "If that is real, state nodata = []."
        : period.adds_to_last ? "A running total cannot fall."
                              : "Rain cannot be negative.",
        file_.raster.stating(fmt::format("nodata = [{:.8g}]", fmt::join(marks, ", "))));
  }

  std::string time_text(Index index) const { return moment_text(axis_.times[index], file_.start); }

  static std::string position(const Raster& raster, const Pixel& pixel) {
    return fmt::format("x = {:.8g}, y = {:.8g}",
                       raster.placement().x(static_cast<double>(pixel.column) + 0.5),
                       raster.placement().y(static_cast<double>(pixel.row) + 0.5));
  }

  RainFile file_;
  polder::InputInParts input_;  // before the file is opened
  LabelledArray cube_;
  TimeAxis axis_;
  RainUnit unit_;
  std::vector<RainPeriod> periods_;
};

}  // namespace

RainGrid read_rain_grid(const RainFile& file, const Terrain& terrain, double from, double until,
                        Fingerprint& fingerprint) {
  const auto cube = std::make_shared<const RainCube>(file, from, until);
  const PixelFinder finder(terrain, cube->grid(0));
  finder.add_to(fingerprint);
  cube->add_to(fingerprint);
  return {terrain.grid(), finder, cube->times(), std::bind_front(&RainCube::rates, cube),
          cube->gaps()};
}

std::uint64_t rain_reading(const RainFile& file, const Terrain& terrain, double from,
                           double until) {
  const RainCube cube(file, from, until);
  Fingerprint fingerprint;
  PixelFinder(terrain, cube.grid(0)).add_to(fingerprint);
  cube.add_to(fingerprint);
  cube.add_periods_to(fingerprint);
  return fingerprint.value();
}

}  // namespace flood
