#include "input/river_ends.hpp"

#include <algorithm>
#include <numeric>
#include <queue>
#include <utility>

#include "core/ground.hpp"
#include "core/outlets.hpp"

namespace flood {
namespace {

// In cells. A valley is followed so far, and the farther half of that gives its floor.
constexpr Index kValleyLength = 64;
constexpr std::size_t kLeastValleyLength = 4;  // anything shorter is the bed's roughness
constexpr Index kRimStretch = 16;              // only the lowest place in each is looked at

std::vector<float> values_of(const Field& field, const Window& window) {
  std::vector<float> values(window.size());
  if (!values.empty()) field(window, values);
  return values;
}

template <class Action>
void for_each_way_out(const Problem& problem, const Window& cells, Action action) {
  for (const Outlet& outlet : find_outlets(problem, cells))
    action(Finding{outlet.bed, outlet.row, outlet.column});
  for (const Level& level : problem.levels) {
    const Window window = level.edge ? cells_on(*level.edge, problem.grid()) & cells : cells;
    const std::vector<float> bed = values_of(problem.bed, window);
    const std::vector<float> mask =
        level.edge ? std::vector<float>() : values_of(level.mask, window);
    for_each_cell(window, [&, at = std::size_t{0}](Index row, Index column) mutable {
      if (level.edge || mask[at] != 0) action(Finding{bed[at], row, column});
      ++at;
    });
  }
}

// The first ground when one looks inward from each of these cells on an edge.
std::vector<Finding> rim_seen_from(const Problem& problem, Edge edge, const Window& cells) {
  constexpr Index kCellsAhead = 64;
  const bool counts_edges = !std::ranges::all_of(problem.outflows, &Outflow::is_whole_edge);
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
  const Window near = Window{end.row, end.column, end.row + 1, end.column + 1}.grown(kValleyLength);
  std::vector<float> heights(near.size(), kWall);
  const Plane<float> unreached{heights.data(), near};
  read_bed(problem, unreached.part(problem.grid()));
  std::vector<char> marks(near.size());
  const Plane<char> is_way_out{marks.data(), near};
  for_each_way_out(problem, near & problem.grid(),
                   [&](const Finding& cell) { *is_way_out.at(cell.row, cell.column) = 1; });

  std::priority_queue<Finding, std::vector<Finding>, std::greater<>> shore;
  const auto reach = [&](Index row, Index column) {
    const float height = std::exchange(*unreached.at(row, column), kWall);
    if (height < kWall) shore.push({height, row, column});
  };
  std::vector<double> levels;  // at which the pond first had each length
  double level = end.value;
  for (reach(end.row, end.column); !shore.empty();) {
    const Finding cell = shore.top();
    shore.pop();
    level = std::max(level, cell.value);
    const Index length = std::max(std::abs(cell.row - end.row), std::abs(cell.column - end.column));
    if (length == std::ssize(levels)) levels.push_back(level);
    if (length == kValleyLength || *is_way_out.at(cell.row, cell.column) != 0) {
      // Level ground between the pond and its way out adds nothing to the valley's length.
      if (length < kValleyLength && cell.value == level) std::erase(levels, level);
      const std::size_t half = std::max(levels.size() / 2, kLeastValleyLength);
      const double rise = half < levels.size() ? level - levels[half] : 0;
      return {std::max(end.value, level - 2 * rise), end.row, end.column};
    }
    for (const Edge side : kEdges)
      reach(cell.row + rows_toward(side), cell.column + columns_toward(side));
  }
  return {};
}

// The stretches of the rim that begin in these cells, each with its lowest cell first.
std::vector<std::vector<Finding>> rim_stretches(const Problem& problem, const Window& cells) {
  std::vector<std::vector<Finding>> stretches;
  for (const Edge edge : kEdges) {
    const Window side = cells_on(edge, problem.grid());
    for_each_cell(side & cells, [&](Index row, Index column) {
      if ((rows_toward(edge) == 0 ? row : column) % kRimStretch != 0) return;
      std::vector<Finding> rim = rim_seen_from(
          problem, edge, side & Window{row, column, row + kRimStretch, column + kRimStretch});
      std::ranges::sort(rim, std::less());
      if (!rim.empty()) stretches.push_back(std::move(rim));
    });
  }
  return stretches;
}

}  // namespace

Finding lowest_way_out(const Problem& problem, const Window& cells) {
  Finding lowest;
  for_each_way_out(problem, cells, [&](const Finding& cell) { lowest = std::min(lowest, cell); });
  return lowest;
}

Finding lowest_valley_on_rim(const Problem& problem, const Window& cells) {
  std::vector<std::vector<Finding>> stretches = rim_stretches(problem, cells);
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
