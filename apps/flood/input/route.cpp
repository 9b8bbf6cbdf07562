#include "input/route.hpp"

#include <cmath>

#include "input/levee_sides.hpp"
#include "input/places.hpp"
#include "input/refuse.hpp"
#include "input/terrain_dikes.hpp"
#include "input/watercourse.hpp"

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
  Pipe pipe{.kind = std::move(kind), .stated = {end_at(from_, from_), end_at(to_, to_)}};
  const auto count = static_cast<int>(std::max(width / problem_.cell_size + 0.25, 1.0));
  const double half = 0.5 * (count - 1);
  const auto* const pump = std::get_if<Pump>(&pipe.kind);
  const auto ends_at = [&](const GridPoint& end, const Pipe::End& cell, float wet_level) {
    return mouth(end, count, pump ? 0 : cells_beside_barrels(cell, width), wet_level);
  };
  const auto inlets =
      ends_at(from_, pipe.stated.from, pump && pump->levels ? pump->levels->stop_level : -kWall);
  const auto outlets = ends_at(to_, pipe.stated.to, -kWall);
  for (int strand = 0; strand < count; ++strand) {
    const double aside = strand - half;
    pipe.strands.push_back({inlets[strand], outlets[strand]});
    const GridPoint from = beside(from_, aside);
    const GridPoint to = beside(to_, aside);
    pipe.strands_of_0_4.push_back({end_at(from, from), end_at(to, to)});
  }
  // A barrel has one floor, whatever ground its strands have.
  const auto is_aside = [&](const Pipe::Strand& one) { return one != pipe.stated; };
  if (auto* const culvert = std::get_if<Culvert>(&pipe.kind);
      culvert && !culvert->invert && std::ranges::any_of(pipe.strands, is_aside)) {
    culvert->invert = std::max(values_of(problem_.bed, pipe.stated.from.cell())[0],
                               values_of(problem_.bed, pipe.stated.to.cell())[0]);
  }
  return pipe;
}

// Barrels that end in one cell lie to the right and left of the first, by turns.
double Route::cells_beside_barrels(const Pipe::End& end, double width) const {
  std::array<double, 2> taken{};
  std::size_t barrels = 0;
  for (const Pipe& pipe : problem_.pipes) {
    const auto* const culvert = std::get_if<Culvert>(&pipe.kind);
    if (!culvert || (pipe.stated.from != end && pipe.stated.to != end)) continue;
    if (barrels == 0) {
      taken.fill(culvert->width / 2);
    } else {
      taken[barrels % 2] += culvert->width;
    }
    ++barrels;
  }
  if (barrels == 0) return 0;
  const double cells = std::round((taken[barrels % 2] + width / 2) / problem_.cell_size);
  return barrels % 2 == 0 ? -cells : cells;
}

// On either side of the stated end, strands move closer together rather than climb a bank.
std::vector<Pipe::End> Route::mouth(const GridPoint& end, int count, double middle,
                                    float wet_level) const {
  const double first = middle - 0.5 * (count - 1);
  const auto room_for = [&](double aside) {
    return share_before_bank({end, beside(end, aside)}, wet_level, problem_);
  };
  const std::array room{room_for(std::min(first, 0.0)), room_for(std::max(first + count - 1, 0.0))};
  std::vector<Pipe::End> ends;
  for (int strand = 0; strand < count; ++strand) {
    const double aside = first + strand;
    ends.push_back(end_at(beside(end, aside * room[aside > 0]), end));
  }
  return ends;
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
