#include "input/catchment.hpp"

#include <numeric>
#include <utility>

#include "input/ground_search.hpp"

namespace flood {

Catchment catchment_of(HeightMap& map, const GapPond& pond, Index steps) {
  Catchment land{pond.cells, {}};
  for (const Spot& at : pond.cells) land.bounds = land.bounds | at.cell();
  Marks marks(pond.cells[0], std::max(land.bounds.rows(), land.bounds.columns()) + steps);
  for (const Spot& at : pond.cells) marks.add(at);
  std::size_t next = 0;
  for (Index step = 0; step < steps; ++step) {
    for (const std::size_t end = land.cells.size(); next < end; ++next) {
      for (const Spot& way : kSides) {
        const Spot at = land.cells[next] + way;
        if (!marks.lacks(at) || !map.is_ground(at) || map[at] < pond.floor) continue;
        marks.add(at);
        land.cells.push_back(at);
        land.bounds = land.bounds | at.cell();
      }
    }
  }
  land.goes_on = next < land.cells.size();
  return land;
}

Slopes::Slopes(HeightMap& map, const GapPond& pond, const Catchment& land)
    : in_pond_(pond.cells.size()) {
  std::vector<char> is_left(land.bounds.grown(1).size());
  const Plane<char> left{is_left.data(), land.bounds.grown(1)};
  for (const Spot& at : std::span(land.cells).subspan(in_pond_)) *left.at(at.row, at.column) = 1;
  using Shore = std::pair<double, std::size_t>;
  std::priority_queue<Shore, std::vector<Shore>, std::greater<>> shore;
  const auto add = [&](const Spot& at, std::size_t below, double sill) {
    shore.emplace(map[at], cells_.size());
    cells_.push_back({at, below, map[at], std::max(sill, map[at])});
  };
  for (const Spot& at : pond.cells) add(at, cells_.size(), map[at]);
  while (!shore.empty()) {
    const std::size_t from = shore.top().second;
    shore.pop();
    for (const Spot& way : kSides) {
      const Spot at = cells_[from].at + way;
      if (std::exchange(*left.at(at.row, at.column), 0)) add(at, from, cells_[from].level);
    }
  }
}

std::vector<Spot> Slopes::cells() const {
  std::vector<Spot> all;
  for (const Cell& cell : cells_) all.push_back(cell.at);
  return all;
}

// A hollow or another valley passes none on before it is full to the sill between.
std::vector<double> Slopes::passed_on(std::vector<double> water) const {
  for (std::size_t at = cells_.size(); at-- > in_pond_;) {
    const Cell& below = cells_[cells_[at].below];
    water[at] -= cells_[at].level - cells_[at].bed;
    // The cells of a hollow fill as one.
    if (below.level > below.bed || water[at] > 0) water[cells_[at].below] += water[at];
    if (below.level > below.bed) water[at] = 0;
  }
  for (std::size_t at = in_pond_; at < cells_.size(); ++at) {
    if (water[cells_[at].below] < 0) water[at] = -1;
  }
  return water;
}

bool Slopes::bring(const std::vector<double>& water, double needed, const Problem& problem) const {
  std::vector<double> passed = passed_on(water);
  if (std::reduce(passed.begin(), passed.begin() + std::ptrdiff_t(in_pond_)) < needed) return false;
  for (std::size_t at = 0; at < cells_.size(); ++at) passed[at] = passed[at] < 0 ? 0 : water[at];
  return arrives(std::move(passed), needed, problem);
}

// By Manning's law, as if all hollows were full and the next cell dry. A way through sides alone
// gathers the water in rills, which run faster than a sheet.
bool Slopes::arrives(std::vector<double> water, double needed, const Problem& problem) const {
  constexpr int kSteps = 64;
  constexpr double kSmoothest = 0.01;
  constexpr double kHaste = 1.5;  // an oblique way is up to 1.4 times as long, and less steep
  const double manning = problem.manning_field ? kSmoothest : problem.manning;
  const double pace = kHaste * (problem.duration - problem.start_time) / kSteps /
                      (manning * std::pow(problem.cell_size, 1.5));
  double arrived = std::reduce(water.begin(), water.begin() + std::ptrdiff_t(in_pond_));
  for (int step = 0; step < kSteps && arrived < needed; ++step) {
    for (std::size_t at = cells_.size(); at-- > in_pond_;) {
      if (water[at] <= 0) continue;
      const std::size_t below = cells_[at].below;
      const double fall = cells_[at].level - cells_[below].level + water[at];
      const double cells = pace * std::cbrt(water[at] * water[at]) * std::sqrt(fall);
      const double moved = water[at] * cells / (1 + cells);
      water[at] -= moved;
      (below < in_pond_ ? arrived : water[below]) += moved;
    }
  }
  return arrived >= needed;
}

}  // namespace flood
