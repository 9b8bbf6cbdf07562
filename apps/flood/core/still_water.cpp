#include "core/still_water.hpp"

#include "core/vector_targets.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "core/still_water.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "core/columns-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

Window MovingColumns(const WaterView& water, const Window& box, float least_depth) {
  const Columns columns(water.depth, box);
  const float* const depths = water.depth.at(box.top, columns.first);
  const float* const east = water.east.at(box.top, columns.first);
  const float* const south = water.south.at(box.top, columns.first);
  const auto moving_lanes = [&](Index at) HWY_ATTR FLOOD_INLINE {
    Lanes deepest = 0.0F;
    Lanes fastest = 0.0F;
    for (Index row = 0; row < box.rows(); ++row) {
      const Index cell = at + row * water.depth.stride;
      deepest = max(load(depths + cell), deepest);
      fastest = max(greater_size(Lanes(load(east + cell)), Lanes(load(south + cell))), fastest);
    }
    const SomeLanes inside(box.left - columns.first - at, columns.count - at);
    return lane_bits(both(inside.mask, either(deepest >= least_depth, fastest > 0.0F)));
  };
  Window moving = box;
  for (Index at = 0;; at += kLanes) {
    if (at > columns.last) return {};
    if (const std::uint64_t lanes = moving_lanes(at)) {
      moving.left = columns.first + at + std::countr_zero(lanes);
      break;
    }
  }
  for (Index at = columns.last;; at -= kLanes) {
    if (const std::uint64_t lanes = moving_lanes(at)) {
      moving.right = columns.first + at + static_cast<Index>(std::bit_width(lanes));
      return moving;
    }
  }
}

void KeepStill(const WaterView& old, const Water& next, const Window& box) {
  const Columns columns(old.depth, box);
  std::array<float*, Water::kPlaneCount> cells;
  std::ranges::transform(next.planes(), cells.begin(), [&](const Plane<float>& plane) {
    return plane.at(box.top, columns.first);
  });
  const float* depths = old.depth.at(box.top, columns.first);
  for (Index row = 0; row < box.rows(); ++row, depths += old.depth.stride) {
    const Index first = row * next.depth.stride;
    columns.for_each([&](Index at, const auto& lanes) HWY_ATTR FLOOD_INLINE {
      const auto bits_of = [&](std::size_t plane)
                               HWY_ATTR { return bits(load(cells[plane] + first + at)); };
      const BitLanes changes = (bits(load(depths + at)) ^ bits_of(0)) | bits_of(1) | bits_of(2) |
                               bits_of(3) | bits_of(4);
      if (!any(bits(lanes.keep(from_bits(changes).values)))) [[likely]]
        return;
      for (std::size_t plane = 0; plane < cells.size(); ++plane)
        lanes.store(plane == 0 ? load(depths + at) : all(0), cells[plane] + first + at);
    });
  }
}

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace flood::kernel {

HWY_EXPORT(MovingColumns);
HWY_EXPORT(KeepStill);

Window moving_columns(const WaterView& water, const Window& box, float least_depth) {
  return box.empty() ? Window{} : HWY_DYNAMIC_DISPATCH(MovingColumns)(water, box, least_depth);
}

void keep_still(const WaterView& old, const Water& next, const Window& box) {
  if (!box.empty()) HWY_DYNAMIC_DISPATCH(KeepStill)(old, next, box);
}

}  // namespace flood::kernel
#endif
