#include "core/flood_times.hpp"

#include <cmath>

#include "core/vector_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/flood_times.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "core/columns-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

void NotePeakTimes(const Plane<const float>& depth, const Peaks& peaks, const Window& box,
                   float time) {
  const Columns columns(depth, box);
  for (Index row = box.top; row < box.bottom; ++row) {
    const float* const depths = depth.at(row, columns.first);
    const float* const greatest = peaks.greatest_depth.at(row, columns.first);
    float* const times = peaks.peak_time.at(row, columns.first);
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR {
      const auto rises = lanes.read(depths + at) > lanes.read(greatest + at);
      if (hn::AllFalse(Wide(), rises)) return;
      lanes.store(hn::IfThenElse(rises, all(time), lanes.read(times + at)), times + at);
    });
  }
}

void AddWhereDeep(const Plane<const float>& depth, const Plane<float>& totals, const Window& box,
                  float least_depth, float seconds) {
  const Columns columns(depth, box);
  for (Index row = box.top; row < box.bottom; ++row) {
    const float* const depths = depth.at(row, columns.first);
    float* const sums = totals.at(row, columns.first);
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR {
      const auto is_deep = lanes.read(depths + at) >= all(least_depth);
      if (hn::AllFalse(Wide(), is_deep)) return;
      lanes.store(lanes.read(sums + at) + hn::IfThenElseZero(is_deep, all(seconds)), sums + at);
    });
  }
}

void RaiseHeights(const Problem& problem, const Plane<const float>& terrain,
                  const Plane<const float>& bed, const Plane<const float>& depth,
                  const Peaks& peaks, const Window& box, float time) {
  const Columns columns(depth, box);
  for (Index row = box.top; row < box.bottom; ++row) {
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR {
      const Index column = columns.first + at;
      const Lanes water = lanes.read(depth.at(row, column));
      const Mask is_flooded = water >= problem.arrival_depth;
      if (!any(is_flooded)) return;
      const Lanes sunk = lanes.read(terrain.at(row, column)) - lanes.read(bed.at(row, column));
      const Lanes height = pick(water == sunk, kLevelWithTerrain, water - sunk);
      const Lanes peak = lanes.read(peaks.peak_height.at(row, column));
      const Mask rises = both(is_flooded, either(peak == 0.0F, height > peak));
      if (!any(rises)) return;
      lanes.store(pick(rises, height, peak).values, peaks.peak_height.at(row, column));
      if (!problem.records.peak_time) return;
      float* const times = peaks.peak_time.at(row, column);
      lanes.store(pick(rises, time, lanes.read(times)).values, times);
    });
  }
}

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flood {
namespace kernel {

HWY_EXPORT(NotePeakTimes);
HWY_EXPORT(AddWhereDeep);
HWY_EXPORT(RaiseHeights);

}  // namespace kernel

void record_heights(const Problem& problem, const Tick& tick, const Plane<const float>& terrain,
                    const Plane<const float>& bed, const Plane<const float>& depth,
                    const Peaks& peaks, const Window& box) {
  using namespace kernel;
  if (box.empty()) return;
  HWY_DYNAMIC_DISPATCH(RaiseHeights)
  (problem, terrain, bed, depth, peaks, box, static_cast<float>(tick.end()));
}

void record_times(const Problem& problem, const Tick& tick, const Plane<const float>& depth,
                  const Peaks& peaks, const Window& box) {
  using namespace kernel;
  if (box.empty()) return;
  if (problem.records.peak_time && !problem.records.peak_height)
    HWY_DYNAMIC_DISPATCH(NotePeakTimes)(depth, peaks, box, static_cast<float>(tick.end()));
  if (!problem.records.time_flooded) return;
  // A step counts the whole seconds that it passes, of which a float adds up 194 days exactly.
  constexpr double kRounding = 1e-6;
  const auto seconds =
      static_cast<float>(std::floor(tick.end() + kRounding) - std::floor(tick.start + kRounding));
  if (seconds == 0) return;
  HWY_DYNAMIC_DISPATCH(AddWhereDeep)
  (depth, peaks.time_flooded, box, problem.arrival_depth, seconds);
}

}  // namespace flood
#endif
