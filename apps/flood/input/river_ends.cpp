#include "input/river_ends.hpp"

#include <algorithm>
#include <cmath>
#include <future>
#include <numeric>
#include <set>
#include <utility>

#include "input/watercourse.hpp"

namespace flood {
namespace {

// In cells. A valley is followed so far, and the farther half of that gives its floor.
constexpr Index kValleyLength = 64;
constexpr std::size_t kLeastValleyLength = 4;  // anything shorter is the bed's roughness
constexpr Index kRimStretch = 16;              // only the lowest place in each is looked at
constexpr Index kThickestBuilding = 512;
constexpr Index kLargestSquare = 16;  // a million of which take some seconds to read

Index distance(const Finding& one, const Finding& other) {
  return std::max(std::abs(one.row - other.row), std::abs(one.column - other.column));
}

Index to_far_side(const Finding& cell, const Window& window) {
  return std::max(distance(cell, {0, window.top, window.left}),
                  distance(cell, {0, window.bottom - 1, window.right - 1}));
}

// The first ground when one looks inward from each of these cells on an edge.
std::vector<Finding> rim_seen_from(const Problem& problem, Edge edge, const Window& cells,
                                   bool counts_edges) {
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
      } else if (ahead > 1 || counts_edges) {
        found.push_back({*bed.at(cell.top, cell.left), cell.top, cell.left});
      }
    }
  }
  return found;
}

// The height at which a valley's floor meets this cell of the rim, whatever pit lies there. A pond
// is raised from the cell until it finds a way out, or is kValleyLength long. It must rise to grow
// up a valley, but not once it has spilled from a pit. So the rise over the farther half of its
// length is carried back to the cell. An islet has no floor.
Finding valley_floor(const Problem& problem, const Finding& end) {
  Spill spill(problem, end);
  std::vector<double> levels;  // at which the pond first had each length
  double level = end.value;
  for (Finding cell = spill.next(); cell.exists(); cell = spill.next()) {
    level = std::max(level, cell.value);
    const Index length = distance(cell, end);
    if (length == std::ssize(levels)) levels.push_back(level);
    if (length == kValleyLength || spill.exit_at(cell) != Spill::Exit::kNone) {
      // Level ground between the pond and its way out adds nothing to the valley's length.
      if (length < kValleyLength && cell.value == level) std::erase(levels, level);
      const std::size_t half = std::max(levels.size() / 2, kLeastValleyLength);
      const double rise = half < levels.size() ? level - levels[half] : 0;
      return {std::max(end.value, level - 2 * rise), end.row, end.column};
    }
  }
  return {};
}

// The stretches of the rim that begin in these cells, each with its lowest cell first.
std::vector<std::vector<Finding>> rim_stretches(const Problem& problem, const Window& cells,
                                                bool counts_edges) {
  std::vector<std::vector<Finding>> stretches;
  for (const Edge edge : kEdges) {
    const Window side = cells_on(edge, problem.grid());
    for_each_cell(side & cells, [&](Index row, Index column) {
      if ((rows_toward(edge) == 0 ? row : column) % kRimStretch != 0) return;
      std::vector<Finding> rim = rim_seen_from(
          problem, edge, side & Window{row, column, row + kRimStretch, column + kRimStretch},
          counts_edges);
      std::ranges::sort(rim, std::less());
      if (!rim.empty()) stretches.push_back(std::move(rim));
    });
  }
  return stretches;
}

std::vector<Window> rained_on(const Problem& problem) {
  std::vector<Window> windows;
  windows.reserve(problem.rains.size());
  for (const Rain& rain : problem.rains) windows.push_back(rain.cells);
  for (const RainGrid& rain : problem.rain_grids) windows.push_back(rain.cells);
  for (const Feed& feed : problem.feeds) {
    if (feed.grids) windows.push_back(feed.rained_on);
  }
  return windows;
}

// Where water is followed from: each inflow's cells, and the middle of each rain.
std::vector<std::vector<Window>> sources_of(const Problem& problem) {
  std::vector<std::vector<Window>> sources;
  const auto add_middle = [&](const Window& cells) {
    const std::vector middle{Window{0, 0, 1, 1}.shifted(std::midpoint(cells.top, cells.bottom),
                                                        std::midpoint(cells.left, cells.right))};
    if (std::ranges::count(sources, middle) == 0) sources.push_back(middle);
  };
  std::ranges::for_each(rained_on(problem), add_middle);
  for (const Inflow& inflow : problem.inflows) sources.push_back(inflow.cells);
  return sources;
}

Finding lowest_of(const Problem& problem, std::span<const Window> windows) {
  Finding lowest;
  for (const Window& window : windows) {
    for (const Window& band : bands_of(window)) {
      const std::vector<float> bed = values_of(problem.bed, band);
      for_each_cell(band, [&, at = bed.begin()](Index row, Index column) mutable {
        lowest = std::min(lowest, {*at++, row, column});
      });
    }
  }
  return lowest;
}

bool has_rim_on(Edge side, const Finding& cell, const Problem& problem, Spill& spill) {
  for (Index away = spill.side(); away <= kThickestBuilding; away += spill.side()) {
    const Index row = cell.row + away * rows_toward(side);
    const Index column = cell.column + away * columns_toward(side);
    if (!problem.grid().contains(row, column)) break;
    if (!spill.is_wall(row, column)) return false;
  }
  return true;
}

// Rivers also enter at the rim, and a pond may reach back to there. So this is whether a cell lies
// in the half of its pond that is nearer to the closest inflow.
bool is_upstream(const Finding& cell, const Window& pond, const Problem& problem) {
  std::optional<Finding> closest;
  for (const Inflow& inflow : problem.inflows) {
    for (const Window& cells : inflow.cells) {
      const Finding near{0, std::clamp(cell.row, cells.top, cells.bottom - 1),
                         std::clamp(cell.column, cells.left, cells.right - 1)};
      if (!closest || distance(near, cell) < distance(*closest, cell)) closest = near;
    }
  }
  return closest && 2 * distance(*closest, cell) < to_far_side(*closest, pond);
}

// The deepest hollow that a pond spills into, as it grows from this cell to a length of 16 cells.
double roughness_around(const Problem& problem, const Finding& end) {
  Spill spill(problem, end);
  double level = end.value;
  double deepest = 0;
  for (Finding cell = spill.next(); cell.exists() && distance(cell, end) < kValleyLength / 4;
       cell = spill.next()) {
    level = std::max(level, cell.value);
    deepest = std::max(deepest, level - cell.value);
  }
  return deepest;
}

// The cells at which a river that has come down from `source` runs into the rim, within a pond.
// Walls that face each other in the pond's depths are the banks of a flume, as above a weir.
std::vector<Finding> dead_ends(const Problem& problem, Spill& spill, const Finding& source,
                               const Pond& pond) {
  Window bounds;
  for (const Finding& cell : pond.cells)
    bounds = bounds | Window{0, 0, 1, 1}.shifted(cell.row, cell.column);
  const auto lowest_at = [&](Edge side) {
    const auto found = std::ranges::find_if(pond.cells, [&](const Finding& cell) {
      return has_rim_on(side, cell, problem, spill) && !is_upstream(cell, bounds, problem);
    });
    return found == pond.cells.end() ? Finding() : *found;
  };
  std::vector<Finding> ends;
  for (const auto& [one, other] :
       {std::pair(Edge::kNorth, Edge::kSouth), std::pair(Edge::kWest, Edge::kEast)}) {
    const auto [end, facing] = std::minmax({lowest_at(one), lowest_at(other)});
    const double depth = std::min(pond.level, source.value) - end.value;
    const bool is_flume = facing.value < end.value + depth / 2;
    const bool is_pit = to_far_side(end, bounds) < kValleyLength / 2;
    if (depth > kHarmlessRise && !is_flume && !is_pit) ends.push_back(end);
  }
  return ends;
}

// The value of each of these is the negated rise.
Finding worst_dam_of(const Problem& problem, Spill& spill, const Finding& source,
                     const Pond& pond) {
  const Finding& lowest = pond.cells[0];
  if (std::isinf(pond.level))
    return lowest.value + kHarmlessRise < source.value ? Finding{-kWall, lowest.row, lowest.column}
                                                       : Finding();
  Finding worst;
  for (const Finding& end : dead_ends(problem, spill, source, pond)) {
    if (initial_surface(problem, end) + kHarmlessRise >= pond.level) continue;
    const double rise = pond.level - valley_floor(problem, end).value;
    if (std::min(rise, source.value - end.value) > 2 * roughness_around(problem, end))
      worst = std::min(worst, {-rise, end.row, end.column});
  }
  return worst;
}

// A course that is too long is followed again in larger squares.
Finding worst_dam_below(const Problem& problem, const Finding& source) {
  Finding worst;
  for (Index side = 1; side <= kLargestSquare; side *= 4) {
    Spill spill(problem, source, side);
    const Course course = course_of(spill);
    for (const Pond& pond : course.ponds)
      worst = std::min(worst, worst_dam_of(problem, spill, source, pond));
    if (!course.is_cut_short || -worst.value > kHarmlessRise) return worst;
  }
  return {kCourseUnknown};
}

// Rain needs no course to get to a valley. A pond is raised from its end until it finds a way out,
// spills to lower ground, or is kValleyLength long.
Finding dam_of_rain_at(const Problem& problem, const Finding& end) {
  Spill spill(problem, end);
  Pond pond{end.value};
  Finding cell = spill.next();
  for (; cell.exists(); cell = spill.next()) {
    pond.level = std::max(pond.level, cell.value);
    const Index length = distance(cell, end);
    if (length >= kValleyLength || spill.exit_at(cell) != Spill::Exit::kNone ||
        (length > kRimStretch && cell.value < end.value))
      break;
    pond.cells.push_back(cell);
  }
  std::erase_if(pond.cells,
                [&](const Finding& one) { return one.value + kHarmlessRise >= pond.level; });
  if (!cell.exists() || pond.cells.empty()) return {};
  std::ranges::sort(pond.cells, std::less());
  return worst_dam_of(problem, spill, {pond.level}, pond);
}

// It may, unless walls stop it, or it would have to rise well above another way out. `to_sea` has
// some cells of the courses that may, so that a wide sea is searched only once.
bool may_reach_open_edge(const Problem& problem, const Finding& source, std::set<Finding>& to_sea) {
  constexpr double kRiseAboveExit = 2;  // m
  constexpr std::size_t kCellsForAMark = 64;
  Spill spill(problem, source);
  std::vector<Finding> marks;
  double highest = Finding::kNothing;
  for (std::size_t count = 0; count < kMostCourseCells; ++count) {
    const Finding cell = spill.next();
    if (cell.value >= highest) return false;
    const auto is_open_there = [&](const Level& level) {
      return level.is_open && cells_on(*level.edge, problem.grid()).contains(cell.row, cell.column);
    };
    if (to_sea.contains(cell) || std::ranges::any_of(problem.levels, is_open_there)) break;
    if (spill.exit_at(cell) == Spill::Exit::kOutlet || spill.exit_at(cell) == Spill::Exit::kHeld)
      highest = std::min(highest, cell.value + kRiseAboveExit);
    if (count % kCellsForAMark == 0) marks.push_back(cell);
  }
  to_sea.insert(marks.begin(), marks.end());
  return true;
}

}  // namespace

std::function<std::vector<std::size_t>()> inflows_to_open_edges(const Problem& problem) {
  if (problem.inflows.empty() || std::ranges::none_of(problem.levels, &Level::is_open)) return {};
  const auto follow = [problem] {
    std::vector<std::size_t> numbers;
    std::set<Finding> to_sea;
    for (std::size_t number = 0; number < problem.inflows.size(); ++number) {
      if (may_reach_open_edge(problem, lowest_of(problem, problem.inflows[number].cells), to_sea))
        numbers.push_back(number);
    }
    return numbers;
  };
  return [once = std::async(std::launch::deferred, follow).share()] { return once.get(); };
}

Finding worst_dam_below_sources(const Problem& problem, const Window& cells) {
  Finding worst;
  for (const std::vector<Window>& windows : sources_of(problem)) {
    if (cells.contains(windows[0].top, windows[0].left))
      worst = std::min(worst, worst_dam_below(problem, lowest_of(problem, windows)));
  }
  return std::min(worst, worst_dam_on_rim(problem, cells, rained_on(problem)));
}

Finding worst_dam_on_rim(const Problem& problem, const Window& cells, std::span<const Window> wet) {
  Finding worst;
  if (wet.empty()) return worst;
  for (const std::vector<Finding>& stretch : rim_stretches(problem, cells, true)) {
    const auto falls_there = [&](const Window& rain) {
      return rain.contains(stretch[0].row, stretch[0].column);
    };
    if (std::ranges::any_of(wet, falls_there))
      worst = std::min(worst, dam_of_rain_at(problem, stretch[0]));
  }
  return worst;
}

Finding lowest_valley_on_rim(const Problem& problem, const Window& cells) {
  std::vector<std::vector<Finding>> stretches = rim_stretches(
      problem, cells, !std::ranges::all_of(problem.outflows, &Outflow::is_whole_edge));
  std::ranges::sort(stretches, std::less());
  Finding lowest;
  for (const std::vector<Finding>& stretch : stretches) {
    for (const Finding& cell : stretch) {
      if (lowest < cell) break;  // no floor is below its cell
      const Finding floor = valley_floor(problem, cell);
      lowest = std::min(lowest, floor);
      if (floor.exists()) break;
    }
  }
  return lowest;
}

double initial_surface(const Problem& problem, const Finding& cell) {
  const Window window{cell.row, cell.column, cell.row + 1, cell.column + 1};
  double surface = values_of(problem.bed, window)[0];
  if (problem.initial_depth) surface += values_of(problem.initial_depth, window)[0];
  return problem.initial_level ? std::max<double>(surface, *problem.initial_level) : surface;
}

}  // namespace flood
