#include "core/cell_loops.hpp"

#include <algorithm>
#include <cmath>

#include "core/scheme.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/cell_loops.cpp"
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4)
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace flood::HWY_NAMESPACE {

constexpr auto kGrain = static_cast<float>(scheme::kGrain);

// A step may be due less than a grain. So it gets the whole grains that are due by its end, less
// those that were due by its start.
HWY_INLINE float grains_due(float rate, double from, double until) {
  constexpr double kRounder = 0x1.8p52;  // doubles near it are whole
  return static_cast<float>((rate * (until / scheme::kGrain) + kRounder) -
                            (rate * (from / scheme::kGrain) + kRounder));
}

Volume SoakAway(const GroundView& ground, const Plane<float>& depth, const Window& box, double from,
                double until) {
  std::int64_t total = 0;
  const Index columns = box.columns();
  const auto soak = [&](Index row, auto due) HWY_ATTR {
    float* HWY_RESTRICT const depths = depth.at(row, box.left);
    std::int64_t in_row = 0;
    for (Index at = 0; at < columns; ++at) {
      const auto grains = static_cast<std::int32_t>(std::min(depths[at] / kGrain, due(at)));
      depths[at] -= static_cast<float>(grains) * kGrain;
      in_row += grains;
    }
    total += in_row;
  };
  const float everywhere = grains_due(ground.uniform_infiltration, from, until);
  for (Index row = box.top; row < box.bottom; ++row) {
    if (ground.infiltration.data) {
      const float* const rates = ground.infiltration.at(row, box.left);
      soak(row, [=](Index at) HWY_ATTR { return grains_due(rates[at], from, until); });
    } else {
      soak(row, [=](Index) HWY_ATTR { return everywhere; });
    }
  }
  return volume_of(kGrain) * total;
}

// A cell's speed is that of the water which leaves it. What enters may come from a deep neighbour,
// and says nothing of a cell that is just getting wet.
//
// At an open edge of the grid no face carries the water away. The face across the cell then stands
// for the closed one, with the greater depth of its two sides.
struct OpenSide {
  Index west = 0;
  Index east = 0;
  Index north = 0;
  Index south = 0;
};

void raise_hazards(const Problem& problem, const WaterView& water, const HazardPeaks& peaks,
                   const Window& box, const OpenSide& open) {
  // A thinner film's speed tells only of the time step.
  const float least_depth = std::max(problem.dry_depth, 0.01F);
  const bool is_rating = problem.hazard == Hazard::kRating;
  const float added_speed = is_rating ? 0.5F : 0;
  const float shallow_debris = is_rating ? 0.5F : 0;
  const float deep_debris = is_rating ? 1 : 0;
  const Index columns = box.columns();
  for (Index row = box.top; row < box.bottom; ++row) {
    const float* const depths = water.depth.at(row, box.left);
    const float* const inner =
        water.depth.at(row + open.north - open.south, box.left + open.west - open.east);
    const float* const west = water.east.at(row, box.left - 1 + open.west);
    const float* const east = water.east.at(row, box.left - open.east);
    const float* const north = water.south.at(row - 1 + open.north, box.left);
    const float* const south = water.south.at(row - open.south, box.left);
    const auto raise = [=](float* HWY_RESTRICT speeds, float* HWY_RESTRICT hazards) HWY_ATTR {
      for (Index at = 0; at < columns; ++at) {
        const float depth = depths[at];
        const float eastward = std::max(east[at], 0.0F) + std::min(west[at], 0.0F);
        const float southward = std::max(south[at], 0.0F) + std::min(north[at], 0.0F);
        const float flow = std::sqrt(eastward * eastward + southward * southward);
        const float speed = flow / std::max(std::max(depth, inner[at]), least_depth);
        const float hazard =
            depth * (speed + added_speed) + (depth > 0.25F ? deep_debris : shallow_debris);
        speeds[at] = std::max(speeds[at], depth >= least_depth ? speed : 0.0F);
        hazards[at] = std::max(hazards[at], depth >= least_depth ? hazard : 0.0F);
      }
    };
    raise(peaks.speed.at(row, box.left), peaks.hazard.at(row, box.left));
  }
}

void RecordHazards(const Problem& problem, const WaterView& water, const HazardPeaks& peaks,
                   const Window& box) {
  raise_hazards(problem, water, peaks, box, {});
  const auto raise_on = [&](Edge edge) HWY_ATTR {
    raise_hazards(
        problem, water, peaks, cells_on(edge, problem.grid()) & box,
        {edge == Edge::kWest, edge == Edge::kEast, edge == Edge::kNorth, edge == Edge::kSouth});
  };
  for (const Edge edge : problem.outflows) raise_on(edge);
  for (const Level& level : problem.levels) {
    if (level.edge) raise_on(*level.edge);
  }
}

}  // namespace flood::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flood {

HWY_EXPORT(SoakAway);
HWY_EXPORT(RecordHazards);

Volume soak_away(const GroundView& ground, const Plane<float>& depth, const Window& box,
                 double from, double until) {
  return HWY_DYNAMIC_DISPATCH(SoakAway)(ground, depth, box, from, until);
}

void record_hazards(const Problem& problem, const WaterView& water, const HazardPeaks& peaks,
                    const Window& box) {
  HWY_DYNAMIC_DISPATCH(RecordHazards)(problem, water, peaks, box);
}

}  // namespace flood
#endif
