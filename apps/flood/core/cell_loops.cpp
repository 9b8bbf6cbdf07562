#include "core/cell_loops.hpp"

#include <algorithm>

#include "core/grains.hpp"
#include "core/hazard.hpp"
#include "core/vector_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/cell_loops.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "core/moving-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

constexpr auto kGrain = static_cast<float>(scheme::kGrain);
constexpr Index kRowsAhead = 2;  // of a plane that a loop is the first to read in a step

std::int64_t AddRain(RainLines& rain, const Plane<const float>& bed, const Plane<float>& depth,
                     const Window& box) {
  const Columns columns(depth, box);
  std::int64_t total = 0;
  for (Index row = box.top; row < box.bottom; ++row) {
    if (!rain.go_to(row).is_wet) continue;
    RainingRow raining(rain.from(columns.first), bed.at(row, columns.first));
    float* const depths = depth.at(row, columns.first);
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR FLOOD_INLINE {
      lanes.store(raining.wet(at, lanes, load(depths + at)).values, depths + at);
    });
    total += raining.grains();
  }
  return total;
}

// A step may be due less than a grain. So it gets the whole grains that are due by its end, less
// those that were due by its start.
HWY_INLINE Grains grains_due(float rate, double from, double until) {
  const auto by = [rate](double time) HWY_ATTR {
    constexpr double kRounder = 0x1.8p52;  // doubles near it are whole, and count in their low bits
    return std::bit_cast<std::int64_t>(rate * (time / scheme::kGrain) + kRounder);
  };
  return Grains::between(by(from), by(until));
}

// Plain loops, of which the compiler makes vectors.
Volume SoakAway(const GroundView& ground, const Plane<float>& depth, const Window& box, double from,
                double until) {
  std::int64_t total = 0;
  const Index columns = box.columns();
  const auto soak = [&](Index row, auto due) HWY_ATTR {
    float* HWY_RESTRICT const depths = depth.at(row, box.left);
    std::int64_t in_row = 0;
    for (Index at = 0; at < columns; ++at) {
      const auto [before, more] = due(at);
      const auto grains = static_cast<std::int32_t>(std::min(
          depths[at] / kGrain, static_cast<float>(scheme::due_at(depths[at], before, more))));
      depths[at] -= static_cast<float>(grains) * kGrain;
      in_row += grains;
    }
    total += in_row;
  };
  const Grains everywhere = grains_due(ground.uniform_infiltration, from, until);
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

// As volume_of, in two halves, since not all vectors can convert to 64 bits.
Volume StoredIn(const Plane<const float>& depth, const Window& box) {
  constexpr int kLowBits = 31;
  constexpr auto kLowUnits = static_cast<float>(1U << kLowBits);
  const Index columns = box.columns();
  std::int64_t high = 0;
  Volume low = 0;
  for (Index row = box.top; row < box.bottom; ++row) {
    const float* const depths = depth.at(row, box.left);
    std::int64_t low_in_row = 0;
    for (Index at = 0; at < columns; ++at) {
      const float scaled = depths[at] * (kVolumeUnitsPerMetre / kLowUnits);
      const auto whole = static_cast<std::int32_t>(scaled);
      high += whole;
      low_in_row += static_cast<std::int32_t>((scaled - static_cast<float>(whole)) * kLowUnits);
    }
    low += low_in_row;
  }
  return (Volume{high} << kLowBits) + low;
}

// It writes only what changes, so that quiet cells cost no memory traffic.
void RecordPeaks(const Plane<const float>& depth, const Peaks& peaks, const Window& box,
                 float arrival_depth, float time) {
  const Columns columns(depth, box);
  for (Index row = box.top; row < box.bottom; ++row) {
    const float* const depths = depth.at(row, columns.first);
    float* const greatest = peaks.greatest_depth.at(row, columns.first);
    float* const arrival = peaks.arrival_time.at(row, columns.first);
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR {
      __builtin_prefetch(greatest + at + kRowsAhead * peaks.greatest_depth.stride);
      const Vector now = lanes.read(depths + at);
      const Vector peak = lanes.read(greatest + at);
      if (hn::AllFalse(Wide(), now > peak)) return;
      lanes.store(hn::Max(now, peak), greatest + at);
      const auto arrived = hn::And(peak < all(arrival_depth), now >= all(arrival_depth));
      if (hn::AllFalse(Wide(), arrived)) return;
      lanes.store(hn::IfThenElse(arrived, all(time), lanes.read(arrival + at)), arrival + at);
    });
  }
}

void RaiseHazards(const Problem& problem, const WaterView& water, const HazardPeaks& peaks,
                  const Window& box) {
  const Vector least_depth = all(std::max(problem.dry_depth, kLeastHazardDepth));
  const Vector half = all(problem.hazard == Hazard::kRating ? 0.5F : 0);
  const Columns columns(water.depth, box);
  const Index left = columns.first;
  for (Index row = box.top; row < box.bottom; ++row) {
    const float* const depths = water.depth.at(row, left);
    float* const speeds = peaks.speed.at(row, left);
    float* const hazards = peaks.hazard.at(row, left);
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR FLOOD_INLINE {
      const Vector depth = lanes.keep(load(depths + at));
      const auto counts = depth >= least_depth;
      if (hn::AllFalse(Wide(), counts)) return;
      const auto flow_at = [&](const Plane<const float>& flows,
                               const Plane<const float>& velocities, Index y, Index x) HWY_ATTR {
        return hn::Min(hn::Abs(load(flows.at(y, x) + at)),
                       hn::Abs(load(velocities.at(y, x) + at)) * depth);
      };
      const Vector eastward = hn::Max(flow_at(water.east, water.east_velocity, row, left - 1),
                                      flow_at(water.east, water.east_velocity, row, left));
      const Vector southward = hn::Max(flow_at(water.south, water.south_velocity, row - 1, left),
                                       flow_at(water.south, water.south_velocity, row, left));
      const Vector speed = hn::Sqrt(eastward * eastward + southward * southward) / depth;
      const Vector debris = hn::IfThenElse(depth > all(kDebrisDepth), half + half, half);
      const auto raise = [&](float* cells, Vector values) HWY_ATTR {
        lanes.store(hn::Max(lanes.read(cells + at), hn::IfThenElseZero(counts, values)),
                    cells + at);
      };
      raise(speeds, speed);
      raise(hazards, depth * (speed + half) + debris);
    });
  }
}

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flood::kernel {

HWY_EXPORT(AddRain);
HWY_EXPORT(SoakAway);
HWY_EXPORT(StoredIn);
HWY_EXPORT(RecordPeaks);
HWY_EXPORT(RaiseHazards);

std::int64_t add_rain(RainLines& rain, const Plane<const float>& bed, const Plane<float>& depth,
                      const Window& box) {
  return HWY_DYNAMIC_DISPATCH(AddRain)(rain, bed, depth, box);
}

Volume soak_away(const GroundView& ground, const Plane<float>& depth, const Window& box,
                 double from, double until) {
  return HWY_DYNAMIC_DISPATCH(SoakAway)(ground, depth, box, from, until);
}

Volume stored_in(const Plane<const float>& depth, const Window& box) {
  return HWY_DYNAMIC_DISPATCH(StoredIn)(depth, box);
}

void record_peaks(const Plane<const float>& depth, const Peaks& peaks, const Window& box,
                  float arrival_depth, float time) {
  if (!box.empty()) HWY_DYNAMIC_DISPATCH(RecordPeaks)(depth, peaks, box, arrival_depth, time);
}

void record_hazards(const Problem& problem, const WaterView& water, const HazardPeaks& peaks,
                    const Window& box) {
  if (!box.empty()) HWY_DYNAMIC_DISPATCH(RaiseHazards)(problem, water, peaks, box);
}

}  // namespace flood::kernel
#endif
