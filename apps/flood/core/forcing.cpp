#include "core/forcing.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/cell_loops.hpp"
#include "core/scheme.hpp"

namespace flood {
namespace {

// Beyond an outflow the ground goes on falling as it does at the edge, and at least this steeply.
constexpr float kLeastOutflowSlope = 0.001F;

// Returns the number of cells that are not walls.
Index add_depth(float amount, const GroundView& ground, const Plane<float>& depth,
                const Window& cells) {
  Index count = 0;
  for (Index row = cells.top; row < cells.bottom; ++row) {
    const float* const bed = ground.bed.at(row, cells.left);
    float* const values = depth.at(row, cells.left);
    const Index columns = cells.columns();
    std::int32_t in_row = 0;  // as wide as a float, so that the compiler makes vectors
    for (Index at = 0; at < columns; ++at) {
      const bool is_ground = bed[at] < kWall;
      values[at] += is_ground ? amount : 0.0F;
      in_row += is_ground;
    }
    count += in_row;
  }
  return count;
}

// Returns the gain.
Volume replace(float& depth, float value) {
  return volume_of(value) - volume_of(std::exchange(depth, value));
}

}  // namespace

Forcing::Supply::Supply(Volume Volumes::*account, const Series& series, double area,
                        std::span<const Window> cells)
    : account(account), series(&series), area(area), cells(cells), bounds(cells.front()) {
  for (const Window& window : cells) bounds = bounds | window;
  double total = 0;
  double since = 0;
  for (const double time : series.times) {
    total += series.integral(since, time);
    since = std::max(since, time);
    totals.push_back(total);
  }
}

// In whole grains, so that a step gets one whenever another is due.
double Forcing::Supply::depth_until(double time) const {
  const auto passed = std::ranges::upper_bound(series->times, time) - series->times.begin();
  const double since = passed == 0 ? 0 : std::max(0.0, series->times[passed - 1]);
  const double total = (passed == 0 ? 0 : totals[passed - 1]) + series->integral(since, time);
  return std::round(total / area / scheme::kGrain) * scheme::kGrain;
}

Forcing::Forcing(const Problem& problem) : problem_(problem) {
  for (const Inflow& inflow : problem.inflows) {
    supplies_.emplace_back(&Volumes::inflow, inflow.discharge, area_of(inflow, problem),
                           inflow.cells);
  }
  for (const Rain& rain : problem.rains) {
    supplies_.emplace_back(&Volumes::rain, rain.rate, 1, std::span(&rain.cells, 1));
  }
}

Forcing::Dose Forcing::dose(const Tick& tick) const {
  Dose dose{tick, static_cast<float>(tick.length / problem_.cell_size)};
  for (const Supply& supply : supplies_) {
    dose.depths.push_back(
        static_cast<float>(supply.depth_until(tick.end()) - supply.depth_until(tick.start)));
  }
  for (const Level& level : problem_.levels) {
    dose.levels.push_back(static_cast<float>(level.level.at(tick.end())));
  }
  return dose;
}

Volumes Forcing::apply(const Dose& dose, const GroundView& ground, const Plane<float>& depth,
                       const Window& box) const {
  Volumes moved;
  if (box.empty()) return moved;
  for (std::size_t number = 0; number < supplies_.size(); ++number) {
    const Supply& supply = supplies_[number];
    const float amount = dose.depths[number];
    if (amount <= 0 || (supply.bounds & box).empty()) continue;
    for (const Window& cells : supply.cells) {
      moved.*supply.account += volume_of(amount) * add_depth(amount, ground, depth, cells & box);
    }
  }
  if (problem_.has_infiltration()) {
    moved.infiltration = soak_away(ground, depth, box, dose.tick.start, dose.tick.end());
  }
  for (const Edge edge : problem_.outflows)
    moved.outflow += drain(edge, dose.continuity, ground, depth, box);
  moved.level = hold_levels(dose, ground, depth, box);
  return moved;
}

// Manning's uniform flow crosses the edge for one step.
Volume Forcing::drain(Edge edge, float continuity, const GroundView& ground,
                      const Plane<float>& depths, const Window& box) const {
  Volume lost = 0;
  for_each_cell(cells_on(edge, problem_.grid()) & box, [&](Index row, Index column) {
    float& depth = *depths.at(row, column);
    if (depth < problem_.dry_depth) return;
    const float inner = *ground.bed.at(row + (edge == Edge::kNorth) - (edge == Edge::kSouth),
                                       column + (edge == Edge::kWest) - (edge == Edge::kEast));
    const float fall = inner >= kWall ? 0 : inner - *ground.bed.at(row, column);
    const float slope = std::max(fall / static_cast<float>(problem_.cell_size), kLeastOutflowSlope);
    const float five_thirds = depth * depth * depth * depth *
                              static_cast<float>(scheme::kPowerScale) / scheme::scaled_power(depth);
    const float flow = five_thirds * std::sqrt(slope / ground.roughness_at(row, column));
    // The flow belongs to the depth that is left, or a longer step would draw the edge down. This
    // is one Newton step towards that.
    const float drop = flow * continuity / (1 + 5 * flow * continuity / (3 * depth));
    const float rounded = std::min(drop, depth / 2) + scheme::kGrainRounder;
    lost -= replace(depth, std::max(0.0F, depth - (rounded - scheme::kGrainRounder)));
  });
  return lost;
}

// Where levels overlap, the last one holds. A wall is above them all.
Volume Forcing::hold_levels(const Dose& dose, const GroundView& ground, const Plane<float>& depth,
                            const Window& box) const {
  Volume gain = 0;
  const auto hold = [&](MaskNumber number, Index row, Index column) {
    const float held = dose.levels[number - 1] - *ground.bed.at(row, column);
    gain += replace(*depth.at(row, column), std::max(0.0F, held));
  };
  if (ground.has_mask_in(box)) {
    for_each_cell(box, [&](Index row, Index column) {
      if (const MaskNumber number = *ground.masks.at(row, column)) hold(number, row, column);
    });
  }
  for (MaskNumber number = 1; number <= problem_.levels.size(); ++number) {
    const std::optional<Edge> edge = problem_.levels[number - 1].edge;
    if (!edge) continue;
    for_each_cell(cells_on(*edge, problem_.grid()) & box, [&](Index row, Index column) {
      if (!ground.masks.data || *ground.masks.at(row, column) < number) hold(number, row, column);
    });
  }
  return gain;
}

std::vector<Window> Forcing::stirred(std::span<const Dose> doses) const {
  std::vector<Window> windows;
  for (std::size_t number = 0; number < supplies_.size(); ++number) {
    const auto adds = [&](const Dose& dose) { return dose.depths[number] > 0; };
    if (std::ranges::any_of(doses, adds)) windows.push_back(supplies_[number].bounds);
  }
  for (const Level& level : problem_.levels) {
    if (level.edge) windows.push_back(cells_on(*level.edge, problem_.grid()));
  }
  return windows;
}

}  // namespace flood
