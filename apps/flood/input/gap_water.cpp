#include "input/gap_water.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "core/outlets.hpp"
#include "input/catchment.hpp"
#include "input/gap_shapes.hpp"
#include "input/ground_search.hpp"
#include "input/watercourse.hpp"

namespace flood {
namespace {

constexpr double kMostSetUp = 2;    // m, of a sea above its held level, or a river above its source
constexpr double kRiverSpeed = 5;   // m/s
constexpr double kRunOffSpeed = 1;  // m/s
constexpr double kLiveSurge = 3;    // m, that a later version of a live file may add
constexpr double kLiveRain = 0.3;   // m, likewise
constexpr Index kWidestCatchment = 256;    // cells from the pond. A wider one fills any pond
constexpr std::size_t kRainSamples = 256;  // of a grid, in a catchment

}  // namespace

GapWater::GapWater(const Problem& problem)
    : problem_(problem),
      sea_(problem.initial_level.value_or(-kWall)),
      has_live_grids_(std::ranges::any_of(problem.feeds,
                                          [](const Feed& feed) { return feed.grids != nullptr; })) {
  for (const Level& level : problem.levels) {
    for (const LevelPoint& point : level.points) {
      const double surge = is_live(point.level) ? kLiveSurge : 0;
      sea_ = std::max(sea_, std::ranges::max(point.level.values) + surge);
    }
  }
  sea_ += kMostSetUp;
  for (const Inflow& inflow : problem.inflows) {
    const Window& cells = inflow.cells[inflow.cells.size() / 2];
    const Spot at{(cells.top + cells.bottom) / 2, (cells.left + cells.right) / 2};
    const auto height = [&problem, at] { return values_of(problem.bed, at.cell())[0]; };
    rivers_.push_back(
        {at, std::async(std::launch::deferred, height), total_of(inflow.discharge, HUGE_VAL)});
  }
}

bool GapWater::fills(HeightMap& map, const GapPond& pond, Sources sources) const {
  const double lacking = pond.level < sea_ ? 0 : pond.volume - from_inflows(pond);
  return (lacking <= 0 || (sources == Sources::kAll && gets_run_off(map, pond, lacking))) &&
         !is_drained(pond);
}

bool GapWater::is_live(const Series& series) const {
  return series.feed && problem_.feeds[*series.feed].is_live;
}

double GapWater::total_of(const Series& rate, double more_if_live) const {
  return rate.integral(problem_.start_time, problem_.duration) + (is_live(rate) ? more_if_live : 0);
}

bool GapWater::is_drained(const GapPond& pond) const {
  std::set<Spot> ways_out;
  for (const Pipe& pipe : problem_.pipes) {
    for (const auto& [from, to] : pipe.strands)
      ways_out.insert({{from.row, from.column}, {to.row, to.column}});
  }
  const Window near = pond.cells[0].cell().grown(kWidestSeam) & problem_.grid();
  for (const Outlet& outlet : find_outlets(problem_, near))
    ways_out.insert(Spot{outlet.row, outlet.column});
  return std::ranges::any_of(pond.cells, [&](const Spot& at) { return ways_out.contains(at); });
}

double GapWater::from_inflows(const GapPond& pond) const {
  const double reach = kRiverSpeed * problem_.duration / problem_.cell_size;
  double volume = 0;
  for (const River& river : rivers_) {
    const Spot way = river.source - pond.cells[0];
    if (std::sqrt(way.dot(way)) > reach) continue;
    if (std::shared_future(river.height).get() + kMostSetUp > pond.level ||
        std::ranges::count(pond.cells, river.source) > 0)
      volume += river.volume;
  }
  return volume;
}

bool GapWater::gets_run_off(HeightMap& map, const GapPond& pond, double volume) const {
  // The lake of a dam break may be anywhere. An earlier run's water runs off as rain does.
  if (problem_.initial_depth && !problem_.earlier.east) return true;
  const bool has_rain = has_live_grids_ || !problem_.rains.empty() || !problem_.rain_grids.empty();
  if (!has_rain && !problem_.initial_depth) return false;
  const Index reach =
      std::llround(kRunOffSpeed * (problem_.duration - problem_.start_time) / problem_.cell_size);
  const double needed = volume / (problem_.cell_size * problem_.cell_size);
  // The ground nearby often brings enough.
  for (Index steps = kWidestCatchment / 16;; steps *= 2) {
    const Catchment land = catchment_of(map, pond, std::min(steps, reach));
    const std::size_t stride = land.cells.size() / kRainSamples + 1;
    std::vector<Spot> samples;
    for (std::size_t at = 0; at < land.cells.size(); at += stride)
      samples.push_back(land.cells[at]);
    const std::vector<double> some = depths_on(samples, land.bounds, pond);
    if (std::reduce(some.begin(), some.end()) * static_cast<double>(stride) >= needed) {
      const Slopes slopes(map, pond, land);
      if (slopes.bring(depths_on(slopes.cells(), land.bounds, pond), needed, problem_)) return true;
    }
    if (!land.goes_on || steps >= reach) return false;
    if (steps == kWidestCatchment) return has_rain;
  }
}

std::vector<double> GapWater::depths_on(const std::vector<Spot>& cells, const Window& bounds,
                                        const GapPond& pond) const {
  std::vector<double> depths(cells.size(), has_live_grids_ ? kLiveRain : 0);
  for (const RainGrid& rain : problem_.rain_grids) add_rain(rain, cells, pond, depths);
  for (const Rain& rain : problem_.rains) {
    if ((rain.cells & bounds).empty()) continue;
    const double depth = total_of(rain.rate, kLiveRain);
    for (std::size_t at = 0; at < cells.size(); ++at)
      depths[at] += rain.cells.contains(cells[at].row, cells[at].column) ? depth : 0;
  }
  if (problem_.initial_depth) {
    const std::vector<float> values = values_of(problem_.initial_depth, bounds);
    const Plane<const float> depth{values.data(), bounds};
    for (std::size_t at = 0; at < cells.size(); ++at)
      depths[at] += *depth.at(cells[at].row, cells[at].column);
  }
  return depths;
}

// Late rain that falls far from the pond does not get there in time.
void GapWater::add_rain(const RainGrid& rain, const std::vector<Spot>& cells, const GapPond& pond,
                        std::span<double> depths) const {
  Window water;
  for (const Spot& at : pond.cells) water = water | at.cell();
  std::map<Pixel, std::vector<std::pair<std::size_t, double>>> under;  // cells and their last times
  for (std::size_t at = 0; at < cells.size(); ++at) {
    const auto [row, column] = cells[at];
    if (!rain.cells.contains(row, column)) continue;
    const Spot way = cells[at] - Spot{std::clamp(row, water.top, water.bottom - 1),
                                      std::clamp(column, water.left, water.right - 1)};
    const double delay = std::sqrt(way.dot(way)) * problem_.cell_size / kRunOffSpeed;
    under[rain.pixel_over(row, column)].emplace_back(at, problem_.duration - delay);
  }
  std::vector<PixelRun> pixels;
  for (const auto& [pixel, some] : under) pixels.push_back({pixel, 1});
  for (std::size_t period = 0; period + 1 < rain.times.size() && !pixels.empty(); ++period) {
    const double from = std::max(rain.times[period], problem_.start_time);
    if (std::min(rain.times[period + 1], problem_.duration) <= from) continue;
    const std::vector<double> rates = rain.rates(period, pixels);
    for (auto rate = rates.begin(); const auto& [pixel, some] : under) {
      for (const auto& [at, until] : some)
        depths[at] += *rate * std::max(std::min(rain.times[period + 1], until) - from, 0.0);
      ++rate;
    }
  }
}

}  // namespace flood
