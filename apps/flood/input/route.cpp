#include "input/route.hpp"

#include <cmath>

#include "input/levee_sides.hpp"
#include "input/places.hpp"
#include "input/refuse.hpp"
#include "input/terrain_dikes.hpp"

namespace flood {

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

Pipe::End Route::end_at(const GridPoint& point, const GridPoint& stated) const {
  return cell_beside(point, stated, problem_);
}

}  // namespace flood
