#include "input/rain_periods.hpp"

#include <algorithm>

#include "input/refuse.hpp"

namespace flood {
namespace {

using Period = RainFile::Period;
using Periods = std::vector<RainPeriod>;

Periods from_bounds(const TimeAxis& axis) {
  Periods periods;
  for (Index grid = 0; grid < std::ssize(axis.bounds); ++grid) {
    const auto [from, until] = axis.bounds[grid];
    const bool adds = grid > 0 && from == axis.bounds[grid - 1][0];
    const bool begins_total =
        grid + 1 < std::ssize(axis.bounds) && from == axis.bounds[grid + 1][0];
    periods.push_back(
        {adds ? axis.bounds[grid - 1][1] : from, until, grid, adds || begins_total, from});
  }
  return periods;
}

// The lower quartile, which neither an extra scan nor many missing ones move.
double usual_interval(const RainFile& file, const std::vector<double>& times,
                      const std::vector<double>& lengths) {
  std::vector<double> sorted = lengths;
  std::ranges::sort(sorted);
  const double usual = sorted[sorted.size() / 4];
  for (std::size_t at = 2; at < lengths.size() && file.gaps_are_dry && !file.is_uneven.has_value();
       ++at) {
    if (lengths[at] <= kLongestInterval * usual || lengths[at] != lengths[at - 1] ||
        lengths[at] != lengths[at - 2])
      continue;
    refuse(
        file.raster.path,
        R"(its grids come every {:g} s, but every {:g} s from {}. If that is on purpose, state {}. If grids are missing there, state spacing = "even".)",
        usual, lengths[at], moment_text(times[at - 2], file.start),
        file.raster.stating(R"(spacing = "uneven")"));
  }
  return usual;
}

Periods from_times(const RainFile& file, const std::vector<double>& times, Period period) {
  if (times.size() < 2) {
    refuse(file.raster.path, "it has one time and no bounds, so nothing says how long it rains");
  }
  std::vector<double> lengths;
  for (std::size_t next = 1; next < times.size(); ++next) {
    lengths.push_back(times[next] - times[next - 1]);
  }
  const double usual = usual_interval(file, times, lengths);
  const auto has_gap = [&](Index interval) {
    return file.is_uneven != true && lengths[interval] > kLongestInterval * usual;
  };
  Periods periods;
  for (Index grid = 0; grid < std::ssize(times); ++grid) {
    const Index other = period == Period::kAfter ? grid + 1 : grid - 1;
    const Index interval = std::clamp<Index>(std::min(grid, other), 0, std::ssize(lengths) - 1);
    const bool has_other = other >= 0 && other < std::ssize(times);
    if (period == Period::kRunningTotal) {
      if (has_other) periods.push_back({times[other], times[grid], grid, true});
      continue;
    }
    const double length = has_gap(interval) ? usual : lengths[interval];
    const double end = has_other && !has_gap(interval)
                           ? times[other]
                           : times[grid] + static_cast<double>(other - grid) * length;
    periods.push_back({std::min(times[grid], end), std::max(times[grid], end), grid});
  }
  return periods;
}

Periods all_periods(const RainFile& file, const TimeAxis& axis, bool holds_depths) {
  if (file.period == Period::kRunningTotal && !holds_depths) {
    refuse(file.raster.path, "it holds rates, and a running total must be a depth such as mm");
  }
  if (file.period) return from_times(file, axis.times, *file.period);
  if (!axis.bounds.empty()) return from_bounds(axis);
  if (!holds_depths && !axis.has_periods) return from_times(file, axis.times, Period::kAfter);
  refuse(file.raster.path,
         "it holds {} of rain, and its times have no bounds that say when those fell. If each "
         R"(fell since the time before, state {}. Other periods are "after" and "running total".)",
         holds_depths ? "depths" : "mean rates", file.raster.stating(R"(period = "before")"));
}

}  // namespace

void refuse_gap(const RainFile& file, double from, double until, std::string_view more) {
  refuse(file.raster.path, "it has no rain from {} to {}. If that time is to be dry, state {}{}",
         moment_text(from, file.start), moment_text(until, file.start),
         file.raster.stating(R"(gaps = "dry")"), more);
}

std::vector<RainPeriod> rain_periods(const RainFile& file, const TimeAxis& axis, bool holds_depths,
                                     double from, double until) {
  const std::string& path = file.raster.path;
  const auto text = [&](double time) { return moment_text(time, file.start); };
  const Periods all = all_periods(file, axis, holds_depths);
  Periods periods;
  const auto reached = [&] { return periods.empty() ? from : periods.back().until; };
  const auto pass_gap = [&](double end, bool is_inside) {
    if (end <= reached() || (file.is_live && !is_inside)) return;
    if (!file.gaps_are_dry) {
      refuse_gap(file, reached(), end,
                 is_inside && (axis.bounds.empty() || file.period)
                     ? R"(. If its times are uneven on purpose, state spacing = "uneven".)"
                     : "");
    }
    periods.push_back({reached(), end});
  };
  for (const RainPeriod& period : all) {
    if (period.until <= from || period.from >= until || period.from == period.until) continue;
    if (period.until < period.from || (!periods.empty() && period.from < reached())) {
      refuse(path, "its period from {} to {} overlaps another, or runs backwards",
             text(period.from), text(period.until));
    }
    pass_gap(period.from, &period != &all.front());
    periods.push_back(period);
  }
  if (periods.empty()) {
    refuse(path, "it has rain from {} to {}, and none in the run, from {} to {}",
           text(all.front().from), text(all.back().until), text(from), text(until));
  }
  pass_gap(until, all.back().until > until);
  return periods;
}

}  // namespace flood
