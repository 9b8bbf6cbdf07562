#include "stencil/reach_map.hpp"

#include <cmath>

namespace polder::stencil {
namespace {

constexpr double kMostTiles = 1 << 18;
constexpr Index kLeastSide = 4;

Point3 tile_for(const Grid& grid) {
  const double cells = static_cast<double>(grid.bounds.size()) / kMostTiles;
  const double side = grid.first_axis == 0 ? std::cbrt(cells) : std::sqrt(cells);
  return grid.with_reach(1).travel(std::max(kLeastSide, static_cast<Index>(side) + 1));
}

// Runs come in the order of their first tiles.
void append(ReachMap::Runs& runs, std::uint32_t first, std::uint32_t end) {
  if (runs.empty() || runs.back() < first) {
    runs.insert(runs.end(), {first, end});
  } else {
    runs.back() = std::max(runs.back(), end);
  }
}

}  // namespace

bool maps_reach(const Grid& grid, const core::RawRules& rules) {
  return rules.reads_far && !grid.is_periodic();
}

ReachMap::ReachMap(const Grid& grid) : grid_(grid), tile_(tile_for(grid)) {
  tile_[0] = std::max<Index>(tile_[0], 1);
  tiles_ = tiles_over(grid.bounds);
}

Box3 ReachMap::tiles_over(const Box3& cells) const {
  Box3 tiles = overlap(cells, grid_.bounds);
  for (std::size_t axis = 0; axis < 3; ++axis) {
    tiles.begin[axis] /= tile_[axis];
    tiles.end[axis] = ceiling_of(tiles.end[axis], tile_[axis]);
  }
  return tiles;
}

ReachMap::Runs ReachMap::survey(core::RawSlice cells, const core::RawRules& rules) const {
  const Box3 whole = cells.box;
  Runs runs;
  for_each_point(tiles_over(whole), [&](const Point3& tile) {
    const Point3 corner{tile[0] * tile_[0], tile[1] * tile_[1], tile[2] * tile_[2]};
    cells.box = cells.owned = intersection(whole, Box3{corner, plus(corner, tile_)});
    const auto number = static_cast<std::uint32_t>(ordinal_in(tiles_, tile));
    if (rules.reads_far(cells)) append(runs, number, number + 1);
  });
  return runs;
}

void ReachMap::learn(const Runs& runs) {
  std::vector<std::pair<std::uint32_t, std::uint32_t>> sorted;
  for (std::size_t at = 0; at < runs.size(); at += 2) sorted.emplace_back(runs[at], runs[at + 1]);
  std::ranges::sort(sorted);
  runs_.emplace();
  for (const auto& [first, end] : sorted) append(*runs_, first, end);
}

// A cell reads far within one reach of a far tile, and so reads cells within two.
Grid ReachMap::grid_for(const Grid& grid, const Box3& box) const {
  if (!runs_) return grid;
  const Box3 tiles = tiles_over(grid.origin_of(box, 2));
  bool is_far = false;
  for_each_row(tiles, [&](const Point3& tile) {
    const Index first = ordinal_in(tiles_, tile);
    const auto after = std::ranges::upper_bound(*runs_, first);
    is_far = is_far || (after - runs_->begin()) % 2 == 1 ||
             (after != runs_->end() && *after < first + tiles.extent(2));
  });
  return is_far ? grid : grid_;
}

}  // namespace polder::stencil
