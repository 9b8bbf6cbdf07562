#include "input/run_off.hpp"

#include <ranges>
#include <utility>

#include "core/parallel.hpp"
#include "input/ground_search.hpp"
#include "input/watercourse.hpp"

namespace flood {

RunOff::RunOff(const Problem& problem, HeightMap& map, const Catchment& land)
    : problem_(problem), land_(land), around_(land.bounds.grown(1)), cells_(around_.size()) {
  if (problem.manning_field) manning_ = values_of(problem.manning_field, land.bounds);
  order_cells(map);
}

RunOff::Cell& RunOff::cell(const Spot& at) {
  return *Plane<Cell>{cells_.data(), around_}.at(at.row, at.column);
}

// Water rises from the pond and from the ground around the catchment.
void RunOff::order_cells(HeightMap& map) {
  using Shore = std::pair<double, Spot>;
  std::priority_queue<Shore, std::vector<Shore>, std::greater<>> shore;
  const auto drain_at = [&](const Spot& at) {
    cell(at) = {.level = map[at]};
    shore.emplace(map[at], at);
  };
  for (const Spot& at : land_.cells) cell(at).is_unseen = true;
  for (const Spot& at : std::span(land_.cells).first(land_.in_pond)) drain_at(at);
  for (const Spot& inside : land_.cells) {
    for (const Spot& way : kSides) {
      const Spot at = inside + way;
      if (!cell(at).is_unseen && std::isinf(cell(at).level) && map.is_ground(at)) drain_at(at);
    }
  }
  while (!shore.empty()) {
    const auto [level, from] = shore.top();
    shore.pop();
    if (cell(from).spill != Spot{}) upwards_.push_back(from);
    for (const Spot& way : kSides) {
      const Spot at = from - way;
      if (!around_.contains(at.row, at.column) || !cell(at).is_unseen) continue;
      const double brim = std::max(level, map[at]);
      cell(at) = {.level = brim, .water = map[at] - brim, .spill = way};
      shore.emplace(brim, at);
    }
  }
}

double RunOff::pour(std::span<const double> depths, double seconds) {
  for (std::size_t number = 0; const Spot& at : land_.cells) cell(at).water += depths[number++];
  const double side = problem_.cell_size;
  const Plane<const float> manning{manning_.data(), land_.bounds};
  for (const Spot& at : std::views::reverse(upwards_)) {
    Cell& here = cell(at);
    if (here.water <= 0) continue;
    const auto fall = [&](const Spot& way) {
      return std::max(0.0, here.level - cell(at + way).level);
    };
    double falls = 0;
    for (const Spot& way : kSides) falls += fall(way);
    if (falls == 0) {
      cell(at + here.spill).water += std::exchange(here.water, 0);
      continue;
    }
    const double n = manning_.empty() ? problem_.manning : *manning.at(at.row, at.column);
    const double speed =
        std::cbrt(here.water * here.water) * std::sqrt((falls + here.water) / side) / n;
    // This keeps less than an implicit step would, in which the water slows as it gets shallower.
    const double crossings = speed * seconds / side;
    const double kept = here.water / (1 + std::min(crossings, std::pow(crossings, 0.6)));
    const double gone = std::exchange(here.water, kept) - kept;
    for (const Spot& way : kSides) cell(at + way).water += gone * fall(way) / falls;
  }
  double total = 0;
  for (const Spot& at : std::span(land_.cells).first(land_.in_pond)) total += cell(at).water;
  return total * side * side;
}

}  // namespace flood
