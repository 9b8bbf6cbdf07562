#include "input/rain_cube.hpp"

#include <cmath>
#include <numeric>
#include <regex>

#include "input/grid_stack.hpp"
#include "input/pixel_finder.hpp"
#include "input/rain_periods.hpp"
#include "input/refuse.hpp"
#include "input/units.hpp"

namespace flood {
namespace {

constexpr Measure kRainDepths{"mm", 1e-3, 1000};

// In mm. Packing values into few bits takes a dry period's depth a little below 0.
constexpr double kPackingError = 0.05;

constexpr double kDeepestRain = 1e6;  // mm in one period, whose grains must fit 31 bits

Window window_of(const PixelRun& run) {
  return {run.first.row, run.first.column, run.first.row + 1, run.first.column + run.count};
}

std::size_t count_of(std::span<const PixelRun> runs) {
  return std::transform_reduce(runs.begin(), runs.end(), Index{0}, std::plus(),
                               std::mem_fn(&PixelRun::count));
}

// Onto a raster that goes round the globe in so many columns.
std::vector<PixelRun> wrapped(std::span<const PixelRun> runs, Index around) {
  std::vector<PixelRun> pieces;
  for (const PixelRun& run : runs) {
    for (Index done = 0; done < run.count; done += pieces.back().count) {
      const Index column = (run[done].column % around + around) % around;
      pieces.push_back({{run.first.row, column}, std::min(run.count - done, around - column)});
    }
  }
  return pieces;
}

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

class RainCube {
 public:
  RainCube(const RainFile& file, double from, double until)
      : file_(file),
        stack_(file.raster, file.start, Raster::Holds::kRates, "rain"),
        unit_(rain_unit(file, stack_.array())),
        periods_(rain_periods(file, axis_, unit_.is_depth, from, until)) {}

  const Raster& first() const { return first_; }

  // Nothing that depends on the run's length, which a resume may change.
  const GridStack& stack() const { return stack_; }

  void add_to(Fingerprint& fingerprint) const {
    first_.add_to(fingerprint);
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

  std::vector<double> rates(std::size_t number, std::span<const PixelRun> pixels) const {
    const RainPeriod& period = periods_[number];
    if (!period.grid) return std::vector<double>(count_of(pixels));
    std::vector<double> values = read(*period.grid, pixels);
    const Totals totals = period.adds_to_last ? totals_around(period, pixels, values) : Totals{};
    const double hours = (period.until - period.from) / 3600;
    const double heaviest = std::min(kHeaviestRain, kDeepestRain / hours);
    const bool is_packed_depth = unit_.is_depth || period.adds_to_last;
    std::size_t at = 0;
    for (const PixelRun& run : pixels) {
      for (Index along = 0; along < run.count; ++along, ++at) {
        const double value = values[at];
        if (value == 0 && !period.adds_to_last) continue;
        const double rate = period.adds_to_last ? totals.rate(at)
                            : unit_.is_depth    ? value * unit_.size / hours
                                                : value * unit_.size;
        if (rate > heaviest || rate * (is_packed_depth ? hours : 1) < -kPackingError)
          refuse_value(period, run[along], value, rate);
        if (rate >= kLeastMarkInRates && first_.may_be_mark(value))
          refuse_if_alone(period, run[along], value, rate);
        values[at] = rate > 0 ? rate / kRateInMetresPerSecond : 0;
      }
    }
    if (!file_.adjustment.changes_nothing()) adjust(values, heaviest);
    return values;
  }

 private:
  void adjust(std::span<double> rates, double heaviest) const {
    for (double& rate : rates) {
      const double adjusted = file_.adjustment.from_zero(rate * kRateInMetresPerSecond);
      if (adjusted > heaviest) {
        refuse(file_.raster.path,
               "with its factor and offset, this rain would reach {:.4g} mm/h. Make them smaller.",
               adjusted);
      }
      rate = adjusted / kRateInMetresPerSecond;
    }
  }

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
  Totals totals_around(const RainPeriod& period, std::span<const PixelRun> pixels,
                       const std::vector<double>& own) const {
    constexpr Index kMostMissing = 6;
    const auto nearest = [&](Index index, Index step) {
      const std::vector<double>& times = axis_.times;
      std::vector<Reading> readings(own.size(), {std::nan("")});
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
        const std::vector<double> values = at == *period.grid ? own : read(at, pixels);
        for (std::size_t pixel = 0; pixel < own.size(); ++pixel) {
          if (is_missing(readings[pixel])) readings[pixel] = {values[pixel] * hours, end};
        }
      }
      return readings;
    };
    return {nearest(*period.grid - 1, -1), nearest(*period.grid, 1), unit_.size};
  }

  void refuse_if_alone(const RainPeriod& period, const Pixel& pixel, double value,
                       double rate) const {
    for (const Index other : {*period.grid - 1, *period.grid + 1}) {
      if (other < 0 || other >= std::ssize(axis_.times)) continue;
      const double beside =
          stack_.read(other, {pixel.row, pixel.column, pixel.row + 1, pixel.column + 1})[0];
      if (beside != value && 3 * beside > value) return;
    }
    refuse_value(period, pixel, value, rate);
  }

  // NaN in a gap.
  std::vector<double> read(Index index, std::span<const PixelRun> pixels) const {
    Window window;
    for (const PixelRun& run : pixels) window = window | window_of(run);
    window = window & first_.grid();
    const std::vector<double> all = stack_.read(index, window);
    const Plane<const double> plane{all.data(), window};
    std::vector<double> values;
    values.reserve(count_of(pixels));
    for (const PixelRun& run : pixels) {
      const auto first = values.insert(values.end(), run.count, std::nan(""));
      if (const Window inside = window_of(run) & window; !inside.empty())
        std::copy_n(plane.at(inside.top, inside.left), inside.columns(),
                    first + (inside.left - run.first.column));
      if (file_.gaps_are_dry) continue;
      const auto gap =
          std::find_if(first, values.end(), [](double one) { return std::isnan(one); });
      if (gap == values.end()) continue;
      const Pixel pixel = run[gap - first];
      refuse(file_.raster.path, "{} {}, which is over the terrain. If that is to be dry, state {}",
             window.contains(pixel.row, pixel.column)
                 ? fmt::format("its grid of {} has no value at", stack_.time_text(index))
                 : "it does not reach",
             stack_.position(pixel), file_.raster.stating(R"(gaps = "dry")"));
    }
    return values;
  }

  [[noreturn]] void refuse_value(const RainPeriod& period, const Pixel& pixel, double value,
                                 double rate) const {
    std::vector<double> marks = file_.raster.nodata.value_or(std::vector<double>());
    marks.push_back(first_.as_stored(value));
    refuse(
        file_.raster.path,
        "the value {:.8g} at {} and {} would be {:.4g} mm/h. {} If it marks missing data, state {}",
        marks.back(), stack_.position(pixel), stack_.time_text(*period.grid), rate,
        rate > kHeaviestRain  ? "Check its unit."
        : rate > 0            ? "If that is real, state nodata = []."
        : period.adds_to_last ? "A running total cannot fall."
                              : "Rain cannot be negative.",
        file_.raster.stating(fmt::format("nodata = [{:.8g}]", fmt::join(marks, ", "))));
  }

  RainFile file_;
  GridStack stack_;
  const TimeAxis& axis_ = stack_.axis();
  const Raster& first_ = stack_.first();
  RainUnit unit_;
  std::vector<RainPeriod> periods_;
};

}  // namespace

RainGrid read_rain_grid(const RainFile& file, const Terrain& terrain, const Window& cells,
                        double from, double until, Fingerprint& fingerprint) {
  const auto cube = std::make_shared<const RainCube>(file, from, until);
  const PixelFinder finder(terrain, cube->first());
  finder.add_to(fingerprint);
  cube->add_to(fingerprint);
  cube->stack().note_misreadings(finder.follows_degrees(), fingerprint);
  const auto rates = [cube, around = finder.columns_around_globe()](
                         std::size_t period, std::span<const PixelRun> pixels) {
    return around == 0 ? cube->rates(period, pixels) : cube->rates(period, wrapped(pixels, around));
  };
  const auto read_until = [=](double duration) {
    Fingerprint unused;
    return read_rain_grid(file, terrain, cells, from, duration, unused);
  };
  return {cells, finder, cube->times(), rates, cube->gaps(), read_until};
}

std::uint64_t rain_reading(const RainFile& file, const Terrain& terrain, double from,
                           double until) {
  const RainCube cube(file, from, until);
  Fingerprint fingerprint;
  PixelFinder(terrain, cube.first()).add_to(fingerprint);
  cube.add_to(fingerprint);
  cube.add_periods_to(fingerprint);
  return fingerprint.value();
}

}  // namespace flood
