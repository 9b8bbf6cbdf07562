#include "core/row_kernel.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <hwy/cache_control.h>

#include <algorithm>
#include <bit>
#include <limits>

#include "core/problem.hpp"

// Highway compiles this file once for each instruction set. Those with vectors but no fused
// multiply-add could not give the same bits.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/row_kernel.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "core/scheme-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

using Single = hn::CappedTag<float, 1>;

// The time goes with the number of instructions, loads included, so the common case has a loop of
// its own.
template <bool kUniform>
HWY_INLINE bool flows_over(const scheme::Coefficients step, const Surroundings old, Index count,
                           const RowFaces faces, float deepest) {
  auto too_deep = hn::FirstN(Wide(), 0);
  for (Index at = 0; at < count; at += lanes()) {
    const auto ground = [&](const float* plane, Index down, Index right) HWY_ATTR {
      return hn::LoadU(Wide(), plane + down * old.ground_stride + right + at);
    };
    const auto water = [&](const float* plane, Index down, Index right) HWY_ATTR {
      return hn::LoadU(Wide(), plane + down * old.water_stride + right + at);
    };
    const auto friction = [&](Index down, Index right) HWY_ATTR {
      if constexpr (kUniform) return all(2 * old.uniform_roughness * step.friction);
      return (ground(old.roughness, 0, 0) + ground(old.roughness, down, right)) *
             all(step.friction);
    };
    // Rows are too short for the processor to notice them in time, so fetch the next one's.
    hwy::Prefetch(old.bed + old.next_new_row * old.ground_stride + at);
    for (const float* plane : {old.depth, old.east, old.south}) {
      hwy::Prefetch(plane + old.next_new_row * old.water_stride + at);
    }
    const Vector bed = ground(old.bed, 0, 0);
    const Vector depth = water(old.depth, 0, 0);
    const Vector east = water(old.east, 0, 0);
    const Vector south = water(old.south, 0, 0);
    const auto [new_east, moved_east] = step_faces(
        step, east, bed, ground(old.bed, 0, 1), depth, water(old.depth, 0, 1),
        (water(old.south, -1, 0) + south) + (water(old.south, -1, 1) + water(old.south, 0, 1)),
        friction(0, 1));
    const auto [new_south, moved_south] = step_faces(
        step, south, bed, ground(old.bed, 1, 0), depth, water(old.depth, 1, 0),
        (water(old.east, 0, -1) + east) + (water(old.east, 1, -1) + water(old.east, 1, 0)),
        friction(1, 0));
    hn::StoreU(new_east, Wide(), faces.east + at);
    hn::StoreU(new_south, Wide(), faces.south + at);
    hn::StoreU(moved_east, Wide(), faces.moved_east + at);
    hn::StoreU(moved_south, Wide(), faces.moved_south + at);
    too_deep = hn::Or(too_deep, depth > all(deepest));
  }
  return !hn::AllFalse(Wide(), too_deep);
}

template <class D>
HWY_INLINE float move_over(D d, const RowFaces faces, const float* moved_north, Index count,
                           float* depth, float* east, float* south) {
  auto least = hn::Set(d, std::numeric_limits<float>::max());
  const auto new_depth = [&](Index at) HWY_ATTR {
    const auto gain =
        (hn::LoadU(d, faces.moved_east + at - 1) - hn::LoadU(d, faces.moved_east + at)) +
        (hn::LoadU(d, moved_north + at) - hn::LoadU(d, faces.moved_south + at));
    const auto after = hn::Max(hn::LoadU(d, depth + at) + gain, hn::Zero(d));
    least = hn::Min(least, after);
    return after;
  };
  const auto store = [&](Index at, hn::Vec<D> value) HWY_ATTR {
    const auto new_east = hn::LoadU(d, faces.east + at);
    const auto new_south = hn::LoadU(d, faces.south + at);
    hn::StoreU(value, d, depth + at);
    hn::StoreU(new_east, d, east + at);
    hn::StoreU(new_south, d, south + at);
  };
  // The first and last vectors overlap the aligned ones, so they are computed first and stored
  // last.
  const auto width = static_cast<Index>(hn::Lanes(d));
  const auto head = new_depth(0);
  const auto tail = new_depth(count - width);
  const auto past =
      static_cast<Index>(std::bit_cast<std::uintptr_t>(depth) / sizeof(float)) % width;
  for (Index at = width - past; at < count - width; at += width) store(at, new_depth(at));
  store(0, head);
  store(count - width, tail);
  return hn::GetLane(hn::MinOfLanes(d, least));
}

template <class D>
HWY_INLINE void peaks_over(D d, const float* depth, Index count, float dry_depth, float time,
                           float* greatest, float* arrival) {
  const auto lanes = static_cast<Index>(hn::Lanes(d));
  const auto dry = hn::Set(d, dry_depth);
  for (Index next = 0; next < count; next += lanes) {
    const Index at = std::min(next, count - lanes);
    const auto now = hn::LoadU(d, depth + at);
    const auto peak = hn::LoadU(d, greatest + at);
    if (hn::AllFalse(d, now > peak)) continue;
    hn::StoreU(hn::Max(now, peak), d, greatest + at);
    const auto arrived = hn::And(peak < dry, now >= dry);
    if (hn::AllFalse(d, arrived)) continue;
    hn::StoreU(hn::IfThenElse(arrived, hn::Set(d, time), hn::LoadU(d, arrival + at)), d,
               arrival + at);
  }
}

bool fills_a_vector(Index count) { return count >= lanes(); }

bool ComputeFlows(const scheme::Coefficients& step, const Surroundings& old, Index count,
                  const RowFaces& faces, float depth) {
  return old.roughness ? flows_over<false>(step, old, count, faces, depth)
                       : flows_over<true>(step, old, count, faces, depth);
}

float MoveRow(const RowFaces& faces, const float* moved_north, Index count, float* depth,
              float* east, float* south) {
  if (fills_a_vector(count))
    return move_over(Wide(), faces, moved_north, count, depth, east, south);
  return move_over(Single(), faces, moved_north, count, depth, east, south);
}

std::uint64_t FindWet(const float* depth, const float* east, const float* south, float dry_depth,
                      std::uint64_t lines) {
  std::uint64_t wet = 0;
  for (; lines != 0; lines &= lines - 1) {
    const Index line = std::countr_zero(lines);
    auto alive = hn::FirstN(Wide(), 0);
    for (Index at = line * kLineCells; at < (line + 1) * kLineCells; at += lanes()) {
      const Vector flows = hn::Or(hn::LoadU(Wide(), east + at), hn::LoadU(Wide(), south + at));
      const auto deep = hn::LoadU(Wide(), depth + at) >= all(dry_depth);
      alive = hn::Or(alive, hn::Or(deep, hn::Not(flows == all(0))));
    }
    wet |= std::uint64_t{!hn::AllFalse(Wide(), alive)} << line;
  }
  return wet;
}

void Swap(float* one, float* other, Index count) {
  Index at = 0;
  for (; at + lanes() <= count; at += lanes()) {
    const Vector kept = hn::LoadU(Wide(), one + at);
    hn::StoreU(hn::LoadU(Wide(), other + at), Wide(), one + at);
    hn::StoreU(kept, Wide(), other + at);
  }
  std::swap_ranges(one + at, one + count, other + at);
}

void RecordRow(const float* depth, Index count, float dry_depth, float time, float* greatest,
               float* arrival) {
  if (fills_a_vector(count)) {
    return peaks_over(Wide(), depth, count, dry_depth, time, greatest, arrival);
  }
  peaks_over(Single(), depth, count, dry_depth, time, greatest, arrival);
}

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flood::kernel {

HWY_EXPORT(ComputeFlows);
HWY_EXPORT(MoveRow);
HWY_EXPORT(FindWet);
HWY_EXPORT(Swap);
HWY_EXPORT(RecordRow);

bool compute_flows(const scheme::Coefficients& step, const Surroundings& old, Index count,
                   const RowFaces& faces, float depth) {
  return HWY_DYNAMIC_DISPATCH(ComputeFlows)(step, old, count, faces, depth);
}

float move_water(const RowFaces& faces, const float* moved_north, Index count, float* depth,
                 float* east, float* south) {
  return HWY_DYNAMIC_DISPATCH(MoveRow)(faces, moved_north, count, depth, east, south);
}

std::uint64_t find_wet(const float* depth, const float* east, const float* south, float dry_depth,
                       std::uint64_t lines) {
  return HWY_DYNAMIC_DISPATCH(FindWet)(depth, east, south, dry_depth, lines);
}

void swap(float* one, float* other, Index count) { HWY_DYNAMIC_DISPATCH(Swap)(one, other, count); }

void record_peaks(const float* depth, Index count, float dry_depth, float time, float* greatest,
                  float* arrival) {
  HWY_DYNAMIC_DISPATCH(RecordRow)(depth, count, dry_depth, time, greatest, arrival);
}

}  // namespace flood::kernel
#endif
