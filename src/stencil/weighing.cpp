#include "stencil/weighing.hpp"

#include <cmath>

namespace polder::stencil {
namespace {

constexpr Index kMostSamples = 16;  // in a part
constexpr double kMostCost = 64;

// Their multiples spread evenly over a cube, and follow no row or column.
constexpr std::array kLeaps{0.5497004779, 0.6710436067, 0.8191725134};

double cost_in(const Grid& grid, core::RawSlice part, const FirstActiveSteps& moving,
               const core::RawRules& rules) {
  const Blocks blocks(grid);
  const Box3 whole = part.box;
  double sum = 0;
  double count = 0;
  for (Index sample = std::min(kMostSamples, blocks.over(whole).size()); sample > 0; --sample) {
    Point3 cell = whole.begin;
    for (std::size_t axis = 0; axis < 3; ++axis) {
      const double place = std::fmod(static_cast<double>(sample) * kLeaps.at(axis), 1.0);
      cell[axis] += static_cast<Index>(place * static_cast<double>(whole.extent(axis)));
    }
    part.box = part.owned = intersection(whole, blocks.cells_of(blocks.over(box_of(cell))));
    if (!moving.any_moves(part.box, 0)) continue;
    const double cost = rules.cost(part);
    sum += cost >= 0 ? std::min(cost, kMostCost) : 1;  // also if it is no number
    ++count;
  }
  return count > 0 ? sum / count : 1;
}

}  // namespace

Weights weigh(const Grid& grid, const core::RawSlice& cells, const FirstActiveSteps& moving,
              const core::RawRules& rules) {
  double stepped = 0;
  double work = 0;
  const Activity activity = activity_by(grid, cells.box, [&](const Box3& box) {
    core::RawSlice part = cells;
    part.box = box;
    const double share = moving.moving_share(box);
    const double cost = rules.cost && share > 0 ? cost_in(grid, part, moving, rules) : 1;
    stepped += share * static_cast<double>(box.size());
    work += share * static_cast<double>(box.size()) * cost;
    return share * cost;
  });
  return {activity, stepped > 0 ? work / stepped : 1};
}

}  // namespace polder::stencil
