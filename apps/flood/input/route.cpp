#include "input/route.hpp"

#include <cmath>

#include "input/places.hpp"
#include "input/refuse.hpp"
#include "input/terrain_dikes.hpp"

namespace flood {
namespace {

double distance(const GridPoint& one, const GridPoint& other) {
  const double down = other.row - one.row;
  const double across = other.column - one.column;
  return std::sqrt(down * down + across * across);
}

// Its sign tells the two sides apart.
double side_of(const GridPoint& point, const Segment& line) {
  return (line[1].row - line[0].row) * (point.column - line[0].column) -
         (line[1].column - line[0].column) * (point.row - line[0].row);
}

// A way that ends on the levee counts, and one that starts on it does not.
bool crosses(const Segment& way, const Levee& levee) {
  return std::ranges::any_of(levee.drawn, [&](const Segment& line) {
    const double start = side_of(way[0], line);
    return start != 0 && start * side_of(way[1], line) <= 0 &&
           side_of(line[0], way) * side_of(line[1], way) <= 0;
  });
}

}  // namespace

Route::Route(const Section& section, const Terrain& terrain, const Problem& problem)
    : problem_(problem),
      from_(grid_point(section, "from", terrain)),
      to_(grid_point(section, "to", terrain)),
      cells_(distance(from_, to_)) {
  if (cells_ > 0 && end_at(from_, from_).cell() != end_at(to_, to_).cell()) return;
  refuse(section.place("to"),
         "from and to lie in one cell, so no water would move. Put them at least {:.6g} apart.",
         terrain.placement().cell_width);
}

Pipe Route::pipe(double width, std::variant<Pump, Culvert> kind) const {
  Pipe pipe{.kind = std::move(kind)};
  const auto count = static_cast<int>(std::max(width / problem_.cell_size + 0.25, 1.0));
  const double half = 0.5 * (count - 1);
  // On either side of each end, strands move closer together rather than cross a dike.
  const auto room_at = [&](const GridPoint& end) {
    return std::array{share_before_dike({end, beside(end, -half)}, problem_),
                      share_before_dike({end, beside(end, half)}, problem_)};
  };
  const auto from_room = room_at(from_);
  const auto to_room = room_at(to_);
  for (int strand = 0; strand < count; ++strand) {
    const double aside = strand - half;
    pipe.strands.push_back({end_at(beside(from_, aside * from_room[aside > 0]), from_),
                            end_at(beside(to_, aside * to_room[aside > 0]), to_)});
    const GridPoint from = beside(from_, aside);
    const GridPoint to = beside(to_, aside);
    pipe.strands_of_0_4.push_back({end_at(from, from), end_at(to, to)});
  }
  return pipe;
}

GridPoint Route::beside(GridPoint point, double cells_aside) const {
  point.row += cells_aside / cells_ * (to_.column - from_.column);
  point.column -= cells_aside / cells_ * (to_.row - from_.row);
  return point;
}

// A cell lies on that side of a levee where its centre is. So this is the centre nearest to `point`
// on the side of the end that was `stated`.
Pipe::End Route::end_at(const GridPoint& point, const GridPoint& stated) const {
  const Pipe::End own{std::clamp<Index>(static_cast<Index>(point.row), 0, problem_.rows - 1),
                      std::clamp<Index>(static_cast<Index>(point.column), 0, problem_.columns - 1)};
  const auto rank_of = [&](const Pipe::End& cell) {
    const GridPoint centre{static_cast<double>(cell.row) + 0.5,
                           static_cast<double>(cell.column) + 0.5};
    const auto is_between = [&](const Levee& levee) { return crosses({stated, centre}, levee); };
    return std::pair(std::ranges::any_of(problem_.levees, is_between), distance(point, centre));
  };
  if (!rank_of(own).first) return own;
  Pipe::End best = own;
  const Index reach = 1 + static_cast<Index>(std::ceil(distance(point, stated)));
  for_each_cell(own.cell().grown(reach) & problem_.grid(), [&](Index row, Index column) {
    best = std::ranges::min(best, {row, column}, {}, rank_of);
  });
  return best;
}

}  // namespace flood
