#include "input/watercourse.hpp"

#include <utility>

#include "core/breaches.hpp"
#include "core/outlets.hpp"

namespace flood {
namespace {

constexpr Index kTileSide = 64;

template <class Action>
void for_each_way_out(const Problem& problem, const Window& cells, Action action) {
  for (const Outlet& outlet : find_outlets(problem, cells))
    action(Finding{outlet.bed, outlet.row, outlet.column}, Spill::Exit::kOutlet);
  for (const Level& level : problem.levels) {
    const Window window = level.edge ? cells_on(*level.edge, problem.grid()) & cells : cells;
    const std::vector<float> bed = values_of(problem.bed, window);
    const std::vector<float> mask =
        level.edge ? std::vector<float>() : values_of(level.mask, window);
    for_each_cell(window, [&, at = std::size_t{0}](Index row, Index column) mutable {
      if (level.edge || mask[at] != 0) action(Finding{bed[at], row, column}, Spill::Exit::kHeld);
      ++at;
    });
  }
  for (const Pipe& pipe : problem.pipes) {
    for (const auto& [from, to] : pipe.strands) {
      if (std::holds_alternative<Pump>(pipe.kind) && cells.contains(from.row, from.column))
        action(Finding{values_of(problem.bed, from.cell())[0], from.row, from.column},
               Spill::Exit::kPump);
    }
  }
}

}  // namespace

std::vector<float> values_of(const Field& field, const Window& window) {
  std::vector<float> values(window.size());
  if (!values.empty()) field(window, values);
  return values;
}

Spill::Spill(const Problem& problem, const Finding& source, Index side)
    : problem_(problem), side_(side) {
  for (const Pipe& pipe : problem.pipes) {
    const auto* culvert = std::get_if<Culvert>(&pipe.kind);
    if (!culvert) continue;
    for (const auto& [from, to] : pipe.strands) {
      culverts_.insert({{from.row & -side, from.column & -side}, to});
      if (!culvert->has_flap) culverts_.insert({{to.row & -side, to.column & -side}, from});
    }
  }
  reach(source.row, source.column);
}

Spill::Site& Spill::site(Index row, Index column) {
  const int shift = std::countr_zero(static_cast<std::uint64_t>(side_));
  row >>= shift;
  column >>= shift;
  if (last_tile_.window.contains(row, column)) return *last_tile_.at(row, column);
  const Index squares = std::max<Index>(kTileSide / side_, 8);
  const Index top = row & -squares;
  const Index left = column & -squares;
  const Window tile{top, left, top + squares, left + squares};
  const auto [entry, is_new] = tiles_.try_emplace({top, left}, tile.size());
  last_tile_ = {entry->second.data(), tile};
  const Window cells =
      Window{top * side_, left * side_, tile.bottom * side_, tile.right * side_} & problem_.grid();
  if (is_new && !cells.empty()) read_tile(cells);
  return *last_tile_.at(row, column);
}

void Spill::read_tile(const Window& cells) {
  std::vector<float> heights = values_of(problem_.bed, cells);
  const Plane<float> bed{heights.data(), cells};
  for (const Breach& breach : problem_.breaches) {
    for_each_cell(breach.cells & cells, [&](Index y, Index x) {
      *bed.at(y, x) = worn_down(breach, *bed.at(y, x), breach.duration + 1);
    });
  }
  for_each_cell(cells, [&](Index y, Index x) {
    if (Site& square = site(y, x); *bed.at(y, x) < square.bed) {
      square = {.bed = *bed.at(y, x),
                .down = static_cast<std::uint8_t>(y & (side_ - 1)),
                .across = static_cast<std::uint8_t>(x & (side_ - 1))};
    }
  });
  for_each_way_out(problem_, cells, [&](const Finding& cell, Exit exit) {
    site(cell.row, cell.column).exit = exit;
  });
}

void Spill::reach(Index row, Index column) {
  Site& there = site(row, column);
  if (!std::exchange(there.is_reached, true) && there.bed < kWall)
    shore_.push({there.bed, (row & -side_) + there.down, (column & -side_) + there.across});
}

Finding Spill::next() {
  if (shore_.empty()) return {};
  const Finding cell = shore_.top();
  shore_.pop();
  for (const Edge side : kEdges)
    reach(cell.row + side_ * rows_toward(side), cell.column + side_ * columns_toward(side));
  for (auto [next, end] = culverts_.equal_range({cell.row & -side_, cell.column & -side_});
       next != end; ++next)
    reach(next->second.row, next->second.column);
  return cell;
}

Course course_of(Spill& spill) {
  std::vector<Finding> course;
  double level = Finding::kNothing;  // of the way out
  std::size_t before_exit = 0;
  // An outlet does not take the water that runs away from it, so the course goes on while it falls.
  for (Finding cell = spill.next(); cell.value < level + kHarmlessRise; cell = spill.next()) {
    course.push_back(cell);
    const bool ends =
        spill.exit_at(cell) == Spill::Exit::kHeld || course.size() == kMostCourseCells;
    if ((ends || spill.exit_at(cell) != Spill::Exit::kNone) && cell.value < level) {
      level = cell.value;
      before_exit = course.size();
    }
    if (ends) break;
  }
  // Water stands as high as the highest cell that it has yet to pass.
  std::vector<Pond> ponds;
  for (std::size_t at = course.size(); at-- > 0;) {
    if (at < before_exit) level = std::max(level, course[at].value);
    if (course[at].value + kHarmlessRise >= level) continue;
    if (ponds.empty() || ponds.back().level != level) ponds.push_back({level, {}});
    ponds.back().cells.push_back(course[at]);
  }
  for (Pond& pond : ponds) std::ranges::sort(pond.cells, std::less());
  return {ponds, course.size() == kMostCourseCells};
}

Finding lowest_way_out(const Problem& problem, const Window& cells) {
  Finding lowest;
  for_each_way_out(problem, cells,
                   [&](const Finding& cell, Spill::Exit) { lowest = std::min(lowest, cell); });
  return lowest;
}

}  // namespace flood
