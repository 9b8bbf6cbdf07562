#include "input/outflow_checks.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "core/drainage.hpp"
#include "core/ground.hpp"
#include "core/river_slopes.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

using Shared = std::shared_ptr<const Scenario>;

// A river that ends at NODATA may have to rise so far to leave. It is what pools and surveys vary
// by.
constexpr double kMostRise = 2;  // m

// No rating starts this far above its river's bed.
constexpr double kHighestRatingStart = 50;  // m

std::vector<float> values_of(const Field& field, const Window& window) {
  std::vector<float> values(window.size());
  if (!values.empty()) field(window, values);
  return values;
}

std::string position(const Scenario& scenario, const Finding& cell) {
  return fmt::format("x = {:.10g}, y = {:.10g}",
                     scenario.placement.x(static_cast<double>(cell.column) + 0.5),
                     scenario.placement.y(static_cast<double>(cell.row) + 0.5));
}

// Of one outflow, or of all.
Finding lowest_outlet(const Problem& problem, const Window& cells,
                      std::optional<std::size_t> outflow) {
  Finding lowest;
  for (const Outlet& outlet : find_outlets(problem, cells)) {
    if (outflow.value_or(outlet.outflow) == outlet.outflow)
      lowest = std::min(lowest, {outlet.bed, outlet.row, outlet.column});
  }
  return lowest;
}

Finding lowest_held_ground(const Problem& problem, const Window& cells) {
  Finding lowest;
  for (const Level& level : problem.levels) {
    const Window window = level.edge ? cells_on(*level.edge, problem.grid()) & cells : cells;
    const std::vector<float> bed = values_of(problem.bed, window);
    const std::vector<float> mask =
        level.edge ? std::vector<float>() : values_of(level.mask, window);
    for_each_cell(window, [&, at = std::size_t{0}](Index row, Index column) mutable {
      if (level.edge || mask[at] != 0) lowest = std::min(lowest, {bed[at], row, column});
      ++at;
    });
  }
  return lowest;
}

// The first ground behind NODATA when one looks inward from each of these cells on an edge.
std::vector<Finding> ground_behind_nodata(const Problem& problem, Edge edge, const Window& cells) {
  constexpr Index kCellsAhead = 64;
  const Index down = -rows_toward(edge);
  const Index across = -columns_toward(edge);
  std::vector<Window> lines;  // the next cell of each that has met no ground
  for_each_cell(cells, [&](Index y, Index x) { lines.push_back({y, x, y + 1, x + 1}); });
  std::vector<Finding> found;
  for (Index ahead = 1; !lines.empty(); ahead = kCellsAhead) {
    const Window front = std::accumulate(lines.begin(), lines.end(), Window(), std::bit_or());
    const Window window =
        (front | front.shifted(down * (ahead - 1), across * (ahead - 1))) & problem.grid();
    if (window.empty()) break;
    const std::vector<float> heights = values_of(problem.bed, window);
    const Plane<const float> bed{heights.data(), window};
    for (Window cell : std::exchange(lines, {})) {
      while (window.contains(cell.top, cell.left) && *bed.at(cell.top, cell.left) >= kWall)
        cell = cell.shifted(down, across);
      if (!window.contains(cell.top, cell.left)) {
        lines.push_back(cell);
      } else if (ahead > 1) {
        found.push_back({*bed.at(cell.top, cell.left), cell.top, cell.left});
      }
    }
  }
  return found;
}

// Whether a cell lies on a scrap of ground, such as clipping leaves, to which no river can come.
bool is_on_islet(const Problem& problem, const Finding& cell) {
  constexpr Index kIsletReach = 16;
  const Window near =
      Window{cell.row, cell.column, cell.row + 1, cell.column + 1}.grown(kIsletReach);
  std::vector<float> heights(near.grown(1).size(), kWall);
  const Plane<float> bed{heights.data(), near.grown(1)};
  read_bed(problem, bed.part(near & problem.grid()));
  const std::array mouth{Cell{cell.row, cell.column}};
  const Drainage drainage(bed, mouth);
  bool goes_on = false;
  for (const Edge edge : kEdges) {
    for_each_cell(cells_on(edge, near), [&](Index row, Index column) {
      goes_on |= drainage.area({row, column}) > 0;
    });
  }
  return !goes_on;
}

// Of the ground that is seen behind NODATA from these cells, with the water on it at the start.
Finding lowest_dead_end(const Problem& problem, const Window& cells) {
  std::vector<Finding> rim;
  for (const Edge edge : kEdges) {
    std::ranges::copy(ground_behind_nodata(problem, edge, cells_on(edge, problem.grid()) & cells),
                      std::back_inserter(rim));
  }
  std::ranges::sort(rim, std::less());
  Finding lowest;
  for (Finding cell : rim) {
    if (lowest < cell) break;
    const Window window{cell.row, cell.column, cell.row + 1, cell.column + 1};
    if (problem.initial_depth) cell.value += values_of(problem.initial_depth, window)[0];
    if (problem.initial_level) cell.value = std::max<double>(cell.value, *problem.initial_level);
    if (cell < lowest && !is_on_islet(problem, cell)) lowest = cell;
  }
  return lowest;
}

void check_rating(const Scenario& scenario, const Series& rating, const Finding& lowest,
                  const std::string& place) {
  if (rating.times.back() > lowest.value &&
      rating.times.front() < lowest.value + kHighestRatingStart &&
      rating.at(lowest.value) < rating.values.back() / 2)
    return;
  refuse(
      place,
      "this outflow's rating runs from a level of {:.6g} m to {:.6g} m, but its lowest ground is "
      "at {:.6g} m, at {}. Give levels on the terrain's datum in the first column, and not "
      "depths or a gauge's readings. Begin with a low flow, of under half the greatest.",
      rating.times.front() + scenario.datum, rating.times.back() + scenario.datum,
      lowest.value + scenario.datum, position(scenario, lowest));
}

std::string describe_slope(const Scenario& scenario, const Finding& lowest,
                           const std::string& place) {
  const std::vector<Outlet> outlets =
      find_outlets(scenario.problem, slope_square_at(lowest.row, lowest.column));
  const auto outlet = std::ranges::find_if(outlets, [&](const Outlet& one) {
    return one.row == lowest.row && one.column == lowest.column;
  });
  const RiverSlope river = river_slopes(scenario.problem, outlets)[outlet - outlets.begin()];
  return fmt::format(
      "{}: at its lowest, {}, this outflow takes a slope of {:.2g}, {}. To overrule it, state "
      "slope.",
      place, position(scenario, lowest), river.slope,
      river.length > 0 ? fmt::format("from the last {:.0f} m of the stream", river.length)
                       : "as the ground shows no fall");
}

Requirement usable(const Shared& scenario, std::size_t number, const std::string& place) {
  const Outflow& outflow = scenario->problem.outflows[number];
  Requirement requirement{
      .searches = {[=](const Window& cells) {
        const Problem& problem = scenario->problem;
        return lowest_outlet(problem, problem.outflows[number].cells(problem.grid()) & cells,
                             number);
      }},
      .check = [=, rating = outflow.rating](std::span<const Finding> lowest) {
        if (!lowest[0].exists()) {
          refuse(place,
                 "no water could leave by this outflow. It needs ground that meets the grid's edge "
                 "or NODATA, and that no later outflow covers.");
        }
        if (rating) check_rating(*scenario, *rating, lowest[0], place);
      }};
  if (!outflow.slope && !outflow.rating) {
    requirement.remark = [=](std::span<const Finding> lowest) {
      return describe_slope(*scenario, lowest[0], place);
    };
  }
  return requirement;
}

Requirement no_dammed_river(const Shared& scenario, const std::string& place) {
  const auto way_out = [=](const Window& cells) {
    return std::min(lowest_outlet(scenario->problem, cells, std::nullopt),
                    lowest_held_ground(scenario->problem, cells));
  };
  const auto dead_end = [=](const Window& cells) {
    return lowest_dead_end(scenario->problem, cells);
  };
  const auto check = [=](std::span<const Finding> lowest) {
    const double rise = lowest[0].value - lowest[1].value;
    if (rise <= kMostRise) return;
    const Placement& map = scenario->placement;
    constexpr double kHalfBox = 5;  // cells
    const auto row = static_cast<double>(lowest[1].row);
    const auto column = static_cast<double>(lowest[1].column);
    refuse(place,
           "the lowest ground on the terrain's rim, at {}, ends at NODATA, which is a wall. Water "
           "would rise there by {:.3g} m before it could leave by this outflow or any other. Give "
           "that place an outflow that spans the valley, such as box = [{:.10g}, {:.10g}, {:.10g}, "
           "{:.10g}]. If the wall is meant, add a box to each outflow that has only an edge.",
           position(*scenario, lowest[1]), rise, map.x(column - kHalfBox),
           map.y(row + kHalfBox + 1), map.x(column + kHalfBox + 1), map.y(row - kHalfBox));
  };
  return {{way_out, dead_end}, check};
}

}  // namespace

std::vector<Requirement> outflow_requirements(const Scenario& scenario,
                                              std::span<const std::string> places) {
  const auto shared = std::make_shared<const Scenario>(scenario);
  const std::vector<Outflow>& outflows = scenario.problem.outflows;
  std::vector<Requirement> requirements;
  for (std::size_t number = 0; number < outflows.size(); ++number)
    requirements.push_back(usable(shared, number, places[number]));
  // A box or a mask says just where water is to leave, as over a spillway.
  const auto whole_edge = std::ranges::find_if(outflows, &Outflow::is_whole_edge);
  if (whole_edge != outflows.end())
    requirements.push_back(no_dammed_river(shared, places[whole_edge - outflows.begin()]));
  return requirements;
}

}  // namespace flood
