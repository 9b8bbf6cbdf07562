#include "input/route.hpp"

#include <cmath>

#include "input/places.hpp"
#include "input/refuse.hpp"

namespace flood {
namespace {

using Segment = std::array<GridPoint, 2>;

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
  if (cells_ > 0 && end_at(from_, 0).cell() != end_at(to_, 0).cell()) return;
  refuse(section.place("to"),
         "from and to lie in one cell, so no water would move. Put them at least {:.6g} apart.",
         terrain.placement().cell_width);
}

std::vector<Pipe::Strand> Route::strands(double width) const {
  std::vector<Pipe::Strand> all(
      static_cast<std::size_t>(std::max(width / problem_.cell_size + 0.25, 1.0)));
  double aside = -0.5 * static_cast<double>(all.size() - 1);
  for (Pipe::Strand& strand : all) {
    strand = {end_at(from_, aside), end_at(to_, aside)};
    ++aside;
  }
  return all;
}

// A cell lies on that side of a levee where its centre is. So this is the nearest centre on the
// point's own side.
Pipe::End Route::end_at(GridPoint point, double cells_aside) const {
  point.row += cells_aside / cells_ * (to_.column - from_.column);
  point.column -= cells_aside / cells_ * (to_.row - from_.row);
  const Pipe::End own{std::clamp<Index>(static_cast<Index>(point.row), 0, problem_.rows - 1),
                      std::clamp<Index>(static_cast<Index>(point.column), 0, problem_.columns - 1)};
  const auto rank_of = [&](const Pipe::End& cell) {
    const GridPoint centre{static_cast<double>(cell.row) + 0.5,
                           static_cast<double>(cell.column) + 0.5};
    const auto is_between = [&](const Levee& levee) { return crosses({point, centre}, levee); };
    return std::pair(std::ranges::any_of(problem_.levees, is_between), distance(point, centre));
  };
  if (!rank_of(own).first) return own;
  Pipe::End best = own;
  for_each_cell(own.cell().grown(1) & problem_.grid(), [&](Index row, Index column) {
    best = std::ranges::min(best, {row, column}, {}, rank_of);
  });
  return best;
}

}  // namespace flood
