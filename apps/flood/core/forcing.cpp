#include "core/forcing.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <utility>

#include "core/cell_loops.hpp"
#include "core/scheme.hpp"

namespace flood {
namespace {

// Beyond an outflow the ground goes on falling as it does at the edge, or else this steeply.
constexpr float kFlatOutflowSlope = 0.001F;

// Adds to all cells but walls, and returns how much.
Volume add_depth(const Grains& grains, const GroundView& ground, const Plane<float>& depth,
                 const Window& cells) {
  constexpr auto kGrain = static_cast<float>(scheme::kGrain);
  std::int64_t total = 0;
  for_each_cell(cells, [&](Index row, Index column) {
    if (ground.is_wall(row, column)) return;
    float& value = *depth.at(row, column);
    const std::int32_t due = scheme::due_at(value, grains.before, grains.more);
    value += static_cast<float>(due) * kGrain;
    total += due;
  });
  return volume_of(kGrain) * total;
}

// What leaves a cell in a step, at `rate` times the power 5/3 of the depth that is left. With the
// depth before, a longer step would draw the edge down.
float outflow_from(float depth, float rate) {
  constexpr int kNewtonSteps = 3;
  float drop = 0;
  for (int step = 0; step < kNewtonSteps; ++step) {
    const float left = depth - drop;
    const float leaving = rate * left * left * left * left *
                          static_cast<float>(scheme::kPowerScale) / scheme::scaled_power(left);
    drop += (leaving - drop) / (1 + 5 * leaving / (3 * left));
  }
  return std::min(drop, depth / 2);
}

// Returns the gain.
Volume replace(float& depth, float value) {
  return volume_of(value) - volume_of(std::exchange(depth, value));
}

}  // namespace

Forcing::Forcing(const Problem& problem) : problem_(problem), rainfall_(problem) {
  for (const Inflow& inflow : problem.inflows) {
    supplies_.push_back(
        {RunningTotal(inflow.discharge), area_of(inflow, problem),
         std::accumulate(inflow.cells.begin(), inflow.cells.end(), Window(), std::bit_or())});
  }
  std::size_t first_point = 0;
  for (const Level& level : problem.levels) {
    if (level.edge) {
      HeldEdge edge{cells_on(*level.edge, problem.grid())};
      for_each_cell(edge.cells, [&](Index row, Index column) {
        edge.places.push_back(nearest_place(level, first_point, row, column));
      });
      held_edges_.push_back(std::move(edge));
    }
    first_point += level.points.size();
  }
}

Forcing::Dose Forcing::dose(const Tick& tick, const Window& cells) {
  Dose dose{.tick = tick, .showers = rainfall_.showers(tick, cells)};
  for (const Supply& supply : supplies_) {
    // In whole grains, so that a step gets one whenever another is due.
    const auto grains_until = [&](double time) {
      return std::llround(supply.volume.until(time) / supply.area / scheme::kGrain);
    };
    dose.inflows.push_back(Grains::between(grains_until(tick.start), grains_until(tick.end())));
  }
  for (const Level& level : problem_.levels) {
    for (const LevelPoint& point : level.points) {
      dose.levels.push_back(static_cast<float>(point.level.at(tick.end())));
    }
  }
  return dose;
}

Volumes Forcing::apply(const Dose& dose, const GroundView& ground, const Plane<float>& depth,
                       const Window& box) const {
  Volumes moved;
  if (box.empty()) return moved;
  for (std::size_t inflow = 0; inflow < supplies_.size(); ++inflow) {
    const Grains& amount = dose.inflows[inflow];
    if (amount.more <= 0 || (supplies_[inflow].bounds & box).empty()) continue;
    for (const Window& cells : problem_.inflows[inflow].cells) {
      moved.inflow += add_depth(amount, ground, depth, cells & box);
    }
  }
  for (const Shower& shower : dose.showers) moved.rain += shower.fall(ground, depth, box);
  if (problem_.has_infiltration()) {
    moved.infiltration = kernel::soak_away(ground, depth, box, dose.tick.start, dose.tick.end());
  }
  const auto continuity = static_cast<float>(dose.tick.length / problem_.cell_size);
  for (const Edge edge : problem_.outflows)
    moved.outflow += drain(edge, continuity, ground, depth, box);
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
    const float slope =
        fall > 0 ? fall / static_cast<float>(problem_.cell_size) : kFlatOutflowSlope;
    const float drop =
        outflow_from(depth, continuity * std::sqrt(slope / ground.roughness_at(row, column)));
    const float rounder = 1.5F * scheme::grain_scale(depth);
    lost -= replace(depth, std::max(0.0F, depth - ((drop + rounder) - rounder)));
  });
  return lost;
}

// Where levels overlap, the last one holds. A wall is above them all.
Volume Forcing::hold_levels(const Dose& dose, const GroundView& ground, const Plane<float>& depth,
                            const Window& box) const {
  Volume gain = 0;
  const auto hold = [&](CoastPlace place, Index row, Index column) {
    const float held = place.level(dose.levels) - *ground.bed.at(row, column);
    gain += replace(*depth.at(row, column), std::max(0.0F, held));
  };
  if (ground.has_mask_in(box)) {
    for_each_cell(box, [&](Index row, Index column) {
      if (const CoastPlace place = *ground.masks.at(row, column)) hold(place, row, column);
    });
  }
  for (const HeldEdge& edge : held_edges_) {
    const Plane<const CoastPlace> places{edge.places.data(), edge.cells};
    for_each_cell(edge.cells & box, [&](Index row, Index column) {
      const CoastPlace place = *places.at(row, column);
      if (!ground.masks.data || *ground.masks.at(row, column) < place) hold(place, row, column);
    });
  }
  return gain;
}

std::vector<Window> Forcing::stirred(std::span<const Dose> doses) const {
  std::vector<Window> windows;
  for (std::size_t inflow = 0; inflow < supplies_.size(); ++inflow) {
    const auto adds = [&](const Dose& dose) { return dose.inflows[inflow].more > 0; };
    if (std::ranges::any_of(doses, adds)) windows.push_back(supplies_[inflow].bounds);
  }
  std::set<const Spell*> seen;
  for (const Dose& dose : doses) {
    for (const Shower& shower : dose.showers) {
      if (!seen.insert(shower.spell.get()).second) continue;
      windows.insert(windows.end(), shower.spell->wet.begin(), shower.spell->wet.end());
    }
  }
  for (const HeldEdge& edge : held_edges_) windows.push_back(edge.cells);
  return windows;
}

}  // namespace flood
