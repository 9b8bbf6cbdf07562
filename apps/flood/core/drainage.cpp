#include "core/drainage.hpp"

#include <algorithm>
#include <map>
#include <numbers>
#include <queue>
#include <ranges>
#include <utility>

#include "core/problem.hpp"

namespace flood {
namespace {

constexpr std::int32_t kUnreached = -1;
constexpr Index kHeadwaterShare = 8;  // they drain less than this part of the mouth's area

}  // namespace

std::optional<float> crest_between(const Cell& one, const Cell& other,
                                   const Plane<const float>& bed, const CrestHeights& crests) {
  const auto crest = static_cast<float>(crests.between(one, other));
  if (crest <= std::max(*bed.at(one.row, one.column), *bed.at(other.row, other.column)))
    return std::nullopt;
  return crest;
}

// The ground is flooded from the mouths, always at the lowest cell or crest of the shore.
Drainage::Drainage(const Plane<const float>& bed, const CrestHeights& crests,
                   std::span<const Cell> mouths)
    : bed_(bed),
      window_(bed.window),
      downstream_(window_.size(), kUnreached),
      areas_(window_.size()) {
  const auto height = [&](const Cell& cell) { return *bed.at(cell.row, cell.column); };
  using Entry = std::pair<float, std::int32_t>;  // a height, and a place in `reached`
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> shore;
  std::vector<Cell> reached;
  std::map<std::int32_t, std::int32_t> crossings;  // of places behind a crest, the cell before that
  const auto reach = [&](const Cell& cell, std::int32_t from) {
    downstream_[index_of(cell)] = from;
    shore.emplace(height(cell), reached.size());
    reached.push_back(cell);
  };
  for (const Cell& mouth : mouths) reach(mouth, index_of(mouth));

  std::vector<std::int32_t> flooded;
  while (!shore.empty()) {
    const std::int32_t place = shore.top().second;
    shore.pop();
    const Cell cell = reached[place];
    const std::int32_t here = index_of(cell);
    if (const auto crossing = crossings.extract(place)) {
      if (downstream_[here] == kUnreached) reach(cell, crossing.mapped());
      continue;
    }
    float steepest = 0;
    for_each_neighbour(cell, [&](const Cell& other) {
      const bool is_walled_off =
          std::min(height({cell.row, other.column}), height({other.row, cell.column})) >= kWall;
      if (height(other) >= kWall || is_walled_off) return;
      const std::int32_t there = index_of(other);
      if (const std::optional<float> crest = crest_between(cell, other, bed, crests)) {
        crossings.emplace(reached.size(), here);
        shore.emplace(*crest, reached.size());
        return reached.push_back(other);
      }
      if (downstream_[there] == kUnreached) reach(other, here);
      const bool is_diagonal = cell.row != other.row && cell.column != other.column;
      const float fall =
          (height(cell) - height(other)) / (is_diagonal ? std::numbers::sqrt2_v<float> : 1);
      if (areas_[there] > 0 && fall > steepest && downstream_[here] != here) {
        steepest = fall;
        downstream_[here] = there;
      }
    });
    areas_[here] = 1;
    flooded.push_back(here);
  }
  for (const std::int32_t cell : std::views::reverse(flooded)) {
    if (downstream_[cell] != cell) areas_[downstream_[cell]] += areas_[cell];
  }
}

template <class Action>
void Drainage::for_each_branch(const Cell& cell, Action action) const {
  for_each_neighbour(cell, [&](const Cell& other) {
    if (downstream_[index_of(other)] == index_of(cell)) action(other);
  });
}

// To the cell that is the most steps away for each metre by which it lies above the mouth's water.
std::vector<Cell> Drainage::lowest_way(const Cell& mouth, std::size_t most_cells) const {
  constexpr Index kBrookShare = 32;
  constexpr float kRiverDepth = 2;  // m
  struct Visit {
    Cell cell;
    std::size_t from = 0;
    std::size_t cells = 1;
  };
  const auto lowness = [&](const Visit& visit) {
    const float rise =
        *bed_.at(visit.cell.row, visit.cell.column) - *bed_.at(mouth.row, mouth.column);
    return static_cast<float>(visit.cells) / (std::max(rise, 0.0F) + kRiverDepth);
  };
  std::vector<Visit> visits{{mouth}};
  for (std::size_t at = 0; at < visits.size() && visits[at].cells < most_cells; ++at) {
    const Visit visit = visits[at];
    for_each_branch(visit.cell, [&](const Cell& branch) {
      if (area(branch) * kBrookShare >= area(mouth))
        visits.push_back({branch, at, visit.cells + 1});
    });
  }
  Visit visit = std::ranges::max(visits, {}, lowness);
  std::vector<Cell> way(visit.cells);
  for (Cell& cell : std::views::reverse(way)) cell = std::exchange(visit, visits[visit.from]).cell;
  return way;
}

std::vector<Cell> Drainage::main_stream(const Cell& mouth, std::size_t most_cells) const {
  std::vector<Cell> stream = lowest_way(mouth, most_cells);
  while (stream.size() < most_cells) {
    Cell branch;
    Index largest = 0;
    for_each_branch(stream.back(), [&](const Cell& other) {
      if (area(other) <= largest) return;
      largest = area(other);
      branch = other;
    });
    if (largest * kHeadwaterShare < area(mouth)) break;
    stream.push_back(branch);
  }
  return stream;
}

}  // namespace flood
