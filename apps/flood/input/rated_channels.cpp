#include "input/rated_channels.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "core/crest_heights.hpp"

namespace flood {
namespace {

constexpr double kHarmlessError = 0.25;  // m
constexpr int kLevels = 32;

// Outlets under one level that touch each other.
struct Pool {
  Window cells;
  float bed = kWall;      // the lowest
  double conveyance = 0;  // but for a common factor
};

std::vector<Pool> pools_under(double level, std::span<const Outlet> outlets,
                              const CrestHeights& crests) {
  std::multimap<std::pair<Index, Index>, Outlet> left;
  for (const Outlet& outlet : outlets) {
    if (outlet.bed < level) left.emplace(std::pair(outlet.row, outlet.column), outlet);
  }
  std::vector<Pool> pools;
  while (!left.empty()) {
    Pool& pool = pools.emplace_back();
    std::vector reached{left.extract(left.begin()).mapped()};
    while (!reached.empty()) {
      const Outlet outlet = reached.back();
      reached.pop_back();
      const Window cell{outlet.row, outlet.column, outlet.row + 1, outlet.column + 1};
      pool.cells = pool.cells | cell;
      pool.conveyance += std::pow(level - outlet.bed, 5.0 / 3);
      pool.bed = std::min(pool.bed, outlet.bed);
      for_each_cell(cell.grown(1), [&](Index row, Index column) {
        if (crests.between({outlet.row, outlet.column}, {row, column}) >= level) return;
        while (const auto next = left.extract({row, column})) reached.push_back(next.mapped());
      });
    }
  }
  std::ranges::stable_sort(pools, {}, &Pool::bed);
  return pools;
}

}  // namespace

std::optional<PartedRiver> find_parted_river(const Problem& problem, std::size_t outflow) {
  const Series rating = problem.outflows[outflow].rating.value_or(Series::constant(0));
  const std::vector<Outlet> outlets = outlets_of(problem, outflow);
  const CrestHeights crests(problem, problem.outflows[outflow].cells(problem.grid()),
                            CrestHeights::Gates::kAtTheirHighest);
  if (outlets.empty()) return std::nullopt;
  const double bed =
      std::max<double>(rating.times.front(), std::ranges::min(outlets, {}, &Outlet::bed).bed);
  // From the top, so that the channel is named at its widest.
  for (int step = kLevels; step > 0; --step) {
    const double level = std::lerp(bed, rating.times.back(), static_cast<double>(step) / kLevels);
    if (level < bed + kHarmlessError) break;
    const std::vector<Pool> pools = pools_under(level, outlets, crests);
    double all = 0;
    for (const Pool& pool : pools) all += pool.conveyance;
    // A river can lie above its polder, so any pool that has the rating's lowest flow may be it.
    for (const Pool& pool : pools) {
      const double share = pool.conveyance / all;
      if (pool.bed > bed || share * rating.at(level) >= rating.at(level - kHarmlessError)) continue;
      return PartedRiver{pool.cells, pools[&pool == pools.data() ? 1 : 0].cells, level, share};
    }
  }
  return std::nullopt;
}

}  // namespace flood
