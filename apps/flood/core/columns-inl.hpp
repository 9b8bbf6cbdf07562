// A box's rows as aligned vectors. Highway includes this once for each instruction set.
#if defined(FLOOD_COLUMNS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef FLOOD_COLUMNS_INL
#undef FLOOD_COLUMNS_INL
#else
#define FLOOD_COLUMNS_INL
#endif

#include <array>

#include "core/lanes-inl.hpp"

#define FLOOD_INLINE __attribute__((always_inline))  // for the actions on a row's vectors

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

// The lanes of a vector that lie wholly in a box.
struct AllLanes {
  static HWY_INLINE Vector keep(Vector values) { return values; }
  static HWY_INLINE Vector read(const float* cells) { return load(cells); }
  static HWY_INLINE void store(Vector values, float* cells) { hn::StoreU(values, Wide(), cells); }
};

// The same at the end of a row. Another thread may be writing the cells beyond it.
struct SomeLanes {
  HWY_INLINE SomeLanes(Index first, Index end)
      : mask(hn::AndNot(hn::FirstN(Wide(), std::clamp<Index>(first, 0, kLanes)),
                        hn::FirstN(Wide(), std::clamp<Index>(end, 0, kLanes)))) {}

  HWY_INLINE Vector keep(Vector values) const { return hn::IfThenElseZero(mask, values); }
  // The other lanes are zeros, and their cells are not touched.
  HWY_INLINE Vector read(const float* cells) const {
#if HWY_ARCH_X86
    return hn::MaskedLoad(mask, Wide(), cells);
#else  // where MaskedLoad reads all lanes
    std::array<float, kLanes> lanes{};
    for (Index lane = 0; lane < kLanes; ++lane) {
      if (lane_bits(mask) >> lane & 1) lanes[lane] = cells[lane];
    }
    return load(lanes.data());
#endif
  }

  HWY_INLINE void store(Vector values, float* cells) const {
#if HWY_ARCH_X86
    hn::BlendedStore(values, mask, Wide(), cells);
#else  // where BlendedStore writes the other lanes back
    std::array<float, kLanes> lanes;
    std::array<float, kLanes> chosen;
    hn::StoreU(values, Wide(), lanes.data());
    hn::StoreU(keep(all(1)), Wide(), chosen.data());
    for (Index lane = 0; lane < kLanes; ++lane) {
      if (chosen[lane] != 0) cells[lane] = lanes[lane];
    }
#endif
  }

  hn::Mask<Wide> mask;
};

// The aligned vectors that cover a box's columns.
struct Columns {
  HWY_INLINE Columns(const Plane<const float>& plane, const Window& box)
      : first(box.left - lane_of(plane.at(box.top, box.left)) % kLanes),
        count(box.right - first),
        last((box.right - 1 - first) / kLanes * kLanes),
        head(box.left - first, box.right - first),
        tail(0, box.right - first - last) {}

  // Calls `action(columns from the first, lanes)` from west to east.
  template <class Action>
  HWY_INLINE void for_each(Action action) const {
    action(0, head);
    for (Index at = kLanes; at < last; at += kLanes) action(at, AllLanes());
    if (last > 0) action(last, tail);
  }

  // The same, with a further vector if the column east of the box needs one.
  template <class Action>
  HWY_INLINE void for_each_and_next(Action action) const {
    for_each(action);
    if (count % kLanes == 0) action(count, SomeLanes(0, 0));
  }

  // Calls `action(lanes)` for one of the vectors.
  template <class Action>
  HWY_INLINE void with_lanes(Index at, Action action) const {
    if (at > 0 && at < last) [[likely]]
      return action(AllLanes());
    action(at == 0 ? head : tail);
  }

  Index first;
  Index count;  // from the first to the box's end
  Index last;
  SomeLanes head;
  SomeLanes tail;
};

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
