#include "input/gap_water.hpp"

#include <algorithm>
#include <numeric>
#include <set>

#include "core/outlets.hpp"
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
constexpr int kPours = 12;                 // in which the rain of a forecast is followed

// The ground within so many steps of the pond, but for that which is lower than its floor.
Catchment catchment_of(HeightMap& map, const GapPond& pond, Index steps) {
  Catchment land{pond.cells, pond.cells.size(), {}};
  for (const Spot& at : pond.cells) land.bounds = land.bounds | at.cell();
  Marks marks(pond.cells[0], std::max(land.bounds.rows(), land.bounds.columns()) + steps);
  for (const Spot& at : pond.cells) marks.add(at);
  std::size_t next = 0;
  for (Index step = 0; step < steps; ++step) {
    for (const std::size_t end = land.cells.size(); next < end; ++next) {
      for (const Spot& way : kSides) {
        const Spot at = land.cells[next] + way;
        if (!marks.lacks(at) || !map.is_ground(at) || map[at] < pond.floor) continue;
        marks.add(at);
        land.cells.push_back(at);
        land.bounds = land.bounds | at.cell();
      }
    }
  }
  land.goes_on = next < land.cells.size();
  return land;
}

// The first cell in each square stands for all of it.
void add_depths(const RainGrid& rain, const std::vector<Spot>& cells, double from, double until,
                std::vector<double>& depths) {
  const auto side = static_cast<Index>(std::sqrt(cells.size() / kRainSamples)) + 1;
  std::map<Pixel, double> fallen;
  std::map<Spot, const double*> squares;
  std::vector<const double*> over(cells.size());
  for (std::size_t at = 0; at < cells.size(); ++at) {
    const auto [row, column] = cells[at];
    if (!rain.cells.contains(row, column)) continue;
    const double*& depth = squares[{row / side, column / side}];
    if (depth == nullptr) depth = &fallen[rain.pixel_over(row, column)];
    over[at] = depth;
  }
  std::vector<PixelRun> pixels;
  for (const auto& [pixel, depth] : fallen) pixels.push_back({pixel, 1});
  for (std::size_t period = 0; period + 1 < rain.times.size() && !pixels.empty(); ++period) {
    const double seconds =
        std::min(rain.times[period + 1], until) - std::max(rain.times[period], from);
    if (seconds <= 0) continue;
    const std::vector<double> rates = rain.rates(period, pixels);
    for (std::size_t at = 0; auto& [pixel, depth] : fallen) depth += rates[at++] * seconds;
  }
  for (std::size_t at = 0; at < cells.size(); ++at)
    depths[at] += over[at] != nullptr ? *over[at] : 0;
}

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
    const double volume = is_live(inflow.discharge)
                              ? HUGE_VAL
                              : inflow.discharge.integral(problem.start_time, problem.duration);
    rivers_.push_back({at, std::async(std::launch::deferred, height), volume});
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
  // The lake of a dam break may be anywhere. An earlier run's water counts where it lies near,
  // and all of it, since a deep wave does not follow the ground.
  if (problem_.initial_depth && !problem_.earlier.east) return true;
  const bool has_rain = has_live_grids_ || !problem_.rains.empty() || !problem_.rain_grids.empty();
  if (!has_rain && !problem_.initial_depth) return false;
  const Index reach =
      std::llround(kRunOffSpeed * (problem_.duration - problem_.start_time) / problem_.cell_size);
  // The ground nearby often brings enough.
  for (Index steps = kWidestCatchment / 16;; steps *= 2) {
    const Catchment land = catchment_of(map, pond, std::min(steps, reach));
    if (runs_into_pond(map, land, volume)) return true;
    if (!land.goes_on || steps >= reach) return false;
    if (steps == kWidestCatchment) return has_rain;
  }
}

bool GapWater::runs_into_pond(HeightMap& map, const Catchment& land, double volume) const {
  const double start = problem_.start_time;
  const double area = problem_.cell_size * problem_.cell_size;
  if (problem_.initial_depth) {
    const std::vector<float> values = values_of(problem_.initial_depth, land.bounds);
    const Plane<const float> depth{values.data(), land.bounds};
    for (const Spot& at : land.cells) volume -= *depth.at(at.row, at.column) * area;
  }
  const std::vector<double> all = rain_on(land, start, problem_.duration);
  if (std::reduce(all.begin(), all.end()) * area < volume) return false;
  RunOff run_off(problem_, map, land);
  const double seconds = (problem_.duration - start) / kPours;
  for (int pour = 0; pour < kPours; ++pour) {
    const double from = start + pour * seconds;
    if (run_off.pour(rain_on(land, from, from + seconds), seconds) >= volume) return true;
  }
  return false;
}

// The depth that each cell gets in that time. What a live file may add comes at the start.
std::vector<double> GapWater::rain_on(const Catchment& land, double from, double until) const {
  const auto& [cells, in_pond, bounds, goes_on] = land;
  const bool is_start = from == problem_.start_time;
  std::vector<double> depths(cells.size(), is_start && has_live_grids_ ? kLiveRain : 0);
  for (const RainGrid& rain : problem_.rain_grids) add_depths(rain, cells, from, until, depths);
  for (const Rain& rain : problem_.rains) {
    if ((rain.cells & bounds).empty()) continue;
    const double depth =
        rain.rate.integral(from, until) + (is_start && is_live(rain.rate) ? kLiveRain : 0);
    for (std::size_t at = 0; at < cells.size(); ++at)
      depths[at] += rain.cells.contains(cells[at].row, cells[at].column) ? depth : 0;
  }
  return depths;
}

}  // namespace flood
