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
    const auto depth_until = [&](double time) {
      return std::round(supply.volume.until(time) / supply.area / scheme::kGrain) * scheme::kGrain;
    };
    dose.inflows.push_back(static_cast<float>(depth_until(tick.end()) - depth_until(tick.start)));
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
    const float amount = dose.inflows[inflow];
    if (amount <= 0 || (supplies_[inflow].bounds & box).empty()) continue;
    for (const Window& cells : problem_.inflows[inflow].cells) {
      moved.inflow += volume_of(amount) * add_depth(amount, ground, depth, cells & box);
    }
  }
  for (const Shower& shower : dose.showers) moved.rain += shower.fall(ground, depth, box);
  if (problem_.has_infiltration() && dose.tick.catches_up_from) {
    moved.infiltration =
        kernel::soak_away(ground, depth, box, *dose.tick.catches_up_from, dose.tick.end());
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
    const auto adds = [&](const Dose& dose) { return dose.inflows[inflow] > 0; };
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
