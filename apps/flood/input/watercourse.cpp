#include "input/watercourse.hpp"

#include <utility>

#include "core/breaches.hpp"
#include "core/outlets.hpp"

namespace flood {
namespace {

constexpr Index kTileSide = 64;
constexpr std::size_t kMostCells = 1 << 20;  // which take a few tenths of a second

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
               Spill::Exit::kOutlet);
    }
  }
}

}  // namespace

std::vector<float> values_of(const Field& field, const Window& window) {
  std::vector<float> values(window.size());
  if (!values.empty()) field(window, values);
  return values;
}

Spill::Spill(const Problem& problem, const Finding& source) : problem_(problem) {
  for (const Pipe& pipe : problem.pipes) {
    const auto* culvert = std::get_if<Culvert>(&pipe.kind);
    if (!culvert) continue;
    for (const auto& [from, to] : pipe.strands) {
      culverts_.insert({{from.row, from.column}, to});
      if (!culvert->has_flap) culverts_.insert({{to.row, to.column}, from});
    }
  }
  reach(source.row, source.column);
}

Spill::Site& Spill::site(Index row, Index column) {
  if (last_tile_.window.contains(row, column)) return *last_tile_.at(row, column);
  const Index top = row & -kTileSide;
  const Index left = column & -kTileSide;
  const Window tile{top, left, top + kTileSide, left + kTileSide};
  const auto [entry, is_new] = tiles_.try_emplace({top, left}, tile.size());
  last_tile_ = {entry->second.data(), tile};
  if (const Window cells = tile & problem_.grid(); is_new && !cells.empty()) {
    const std::vector<float> bed = values_of(problem_.bed, cells);
    for_each_cell(cells, [&, at = bed.begin()](Index y, Index x) mutable {
      last_tile_.at(y, x)->bed = *at++;
    });
    for (const Breach& breach : problem_.breaches) {
      for_each_cell(breach.cells & cells, [&](Index y, Index x) {
        last_tile_.at(y, x)->bed = worn_down(breach, last_tile_.at(y, x)->bed, breach.duration + 1);
      });
    }
    for_each_way_out(problem_, cells, [&](const Finding& cell, Exit exit) {
      last_tile_.at(cell.row, cell.column)->exit = exit;
    });
  }
  return *last_tile_.at(row, column);
}

void Spill::reach(Index row, Index column) {
  Site& there = site(row, column);
  if (!std::exchange(there.is_reached, true) && there.bed < kWall)
    shore_.push({there.bed, row, column});
}

Finding Spill::next() {
  if (shore_.empty()) return {};
  const Finding cell = shore_.top();
  shore_.pop();
  for (const Edge side : kEdges)
    reach(cell.row + rows_toward(side), cell.column + columns_toward(side));
  for (auto [next, end] = culverts_.equal_range({cell.row, cell.column}); next != end; ++next)
    reach(next->second.row, next->second.column);
  return cell;
}

std::vector<Pond> ponds_on_course(Spill& spill) {
  std::vector<Finding> course;
  double level = Finding::kNothing;  // of the way out
  std::size_t before_exit = 0;
  // An outlet does not take the water that runs away from it, so the course goes on while it falls.
  for (Finding cell = spill.next(); cell.value < level + kHarmlessRise; cell = spill.next()) {
    course.push_back(cell);
    const bool ends = spill.exit_at(cell) == Spill::Exit::kHeld || course.size() == kMostCells;
    if ((ends || spill.exit_at(cell) == Spill::Exit::kOutlet) && cell.value < level) {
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
  return ponds;
}

Finding lowest_way_out(const Problem& problem, const Window& cells) {
  Finding lowest;
  for_each_way_out(problem, cells,
                   [&](const Finding& cell, Spill::Exit) { lowest = std::min(lowest, cell); });
  return lowest;
}

}  // namespace flood
