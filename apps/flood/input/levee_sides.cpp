#include "input/levee_sides.hpp"

#include <algorithm>
#include <cmath>

#include "core/stairs.hpp"

namespace flood {
namespace {

// A way that ends on the levee counts, and one that starts on it does not.
bool crosses(const Segment& way, const Segment& line) {
  const double start = side_of(way[0], line);
  return start != 0 && start * side_of(way[1], line) <= 0 &&
         side_of(line[0], way) * side_of(line[1], way) <= 0;
}

}  // namespace

double distance(const GridPoint& one, const GridPoint& other) {
  const double down = other.row - one.row;
  const double across = other.column - one.column;
  return std::sqrt(down * down + across * across);
}

std::optional<std::size_t> levee_across(const Segment& way, const Problem& problem,
                                        const std::function<bool(const Segment&)>& counts) {
  for (std::size_t levee = 0; levee < problem.levees.size(); ++levee) {
    for (const Segment& line : problem.levees[levee].drawn) {
      if (crosses(way, line) && counts(line)) return levee;
    }
  }
  return std::nullopt;
}

bool is_behind_levee(const Window& cell, const GridPoint& seen_from, const Problem& problem) {
  return levee_across({seen_from, centre_of(cell)}, problem, [](const Segment&) { return true; })
      .has_value();
}

Pipe::End cell_beside(const GridPoint& point, const GridPoint& stated, const Problem& problem) {
  const Pipe::End own{std::clamp<Index>(static_cast<Index>(point.row), 0, problem.rows - 1),
                      std::clamp<Index>(static_cast<Index>(point.column), 0, problem.columns - 1)};
  const auto rank_of = [&](const Pipe::End& cell) {
    return std::pair(is_behind_levee(cell.cell(), stated, problem),
                     distance(point, centre_of(cell.cell())));
  };
  if (!rank_of(own).first) return own;
  Pipe::End best = own;
  const Index reach = 1 + static_cast<Index>(std::ceil(distance(point, stated)));
  for_each_cell(own.cell().grown(reach) & problem.grid(), [&](Index row, Index column) {
    best = std::ranges::min(best, {row, column}, {}, rank_of);
  });
  return best;
}

}  // namespace flood
