// The first half of a step, a vector at a time: the water moves, and rain falls on it. Highway
// includes this once for each instruction set.
#if defined(FLOOD_MOVING_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef FLOOD_MOVING_INL
#undef FLOOD_MOVING_INL
#else
#define FLOOD_MOVING_INL
#endif

#include "core/columns-inl.hpp"
#include "core/rain_lines.hpp"
#include "core/scheme-inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

// One value for each column of a box with its far sides, from the first aligned vector on.
using RowValues = std::array<float, kMostColumns + 2 * kLineCells>;

// Moves one row, from west to east. Each vector hands its last east face to the next, and each row
// its south faces.
class MovingRow {
 public:
  // Of the row above the first.
  static HWY_INLINE void begin(const Coefficients& step, const float* north, const Columns& columns,
                               RowValues& moved_north) {
    for (Index at = 0; at <= columns.count; at += kLanes)
      hn::Store(moved_by<Lanes>(step, load(north + at)).values, Wide(), &moved_north[at]);
  }

  HWY_INLINE MovingRow(const Coefficients& step, const float* east, RowValues& moved_north)
      : moved_north_(moved_north.data()), carried_(moved_by<Lanes>(step, load(east - 1)).values) {}

  // What is left of the old depths by the old flows.
  HWY_INLINE Lanes move(const Coefficients& step, Index at, Lanes depth, Lanes east, Lanes south) {
    const Lanes eastward = moved_by(step, east);
    const Lanes southward = moved_by(step, south);
    const Vector rotated = rotate_up(eastward.values);
    const Lanes left = depth_after<Lanes>(depth, with_first_of(carried_, rotated), eastward,
                                          load(moved_north_ + at), southward);
    carried_ = rotated;
    hn::Store(southward.values, Wide(), moved_north_ + at);
    return left;
  }

  // Makes that a depth. A film needs no call.
  HWY_INLINE Lanes check(const auto& lanes, Lanes old_depth, Lanes left) {
    least_ = min(lanes.keep(left.values), least_);
    deepest_ = max(old_depth, deepest_);
    return max(left, 0.0F);
  }

  HWY_INLINE Lanes overdraft() const { return -least_; }
  HWY_INLINE Lanes deepest() const { return deepest_; }  // of the old water, also beside the box

 private:
  float* moved_north_;
  Vector carried_;
  Lanes least_ = 0.0F;
  Lanes deepest_ = 0.0F;
};

// Adds a line of grains to the ground in one row, as scheme::due_at.
class RainingRow {
 public:
  HWY_INLINE RainingRow(const RainLine& line, const float* beds) : line_(line), beds_(beds) {}

  HWY_INLINE Lanes wet(Index at, const auto& lanes, Lanes depth) {
    constexpr auto kExponentOfSingles =
        std::bit_cast<std::uint32_t>(scheme::kGrainScale) >> kMantissaBits;
    const BitLanes shift =
        (bits(max(depth, scheme::kGrainScale)) >> kMantissaBits) - kExponentOfSingles;
    const BitLanes size = BitLanes(1U).values << shift.values;
    const BitLanes from = of(line_.before, at) + (size >> 1);
    const BitLanes due = ((from + of(line_.more, at)) & (0U - size)) - (from & (0U - size));
    const BitLanes added = bits(only(load(beds_ + at) < all(kWall), from_bits(due)));
    count(lanes, added);
    return with(added, depth);
  }

  // The same in two parts, for wet cells that take single grains.
  HWY_INLINE Lanes wet_film(Index at, Lanes depth) const { return with(of(line_.more, at), depth); }
  HWY_INLINE void count_film(Index at, const auto& lanes) { count(lanes, of(line_.more, at)); }

  // In the box. It has 32 bits: in the widest, 4 m of rain in one step.
  HWY_INLINE std::int64_t grains() const {
    return hn::GetLane(hn::SumOfLanes(WideBits(), sum_.values));
  }

 private:
  static HWY_INLINE BitLanes of(const std::int32_t* line, Index at) {
    return hn::BitCast(WideBits(), hn::LoadU(hn::RebindToSigned<Wide>(), line + at));
  }

  static HWY_INLINE Lanes with(BitLanes grains, Lanes depth) {
    const Lanes count =
        hn::ConvertTo(Wide(), hn::BitCast(hn::RebindToSigned<Wide>(), grains.values));
    return fma(count, static_cast<float>(scheme::kGrain), depth);
  }

  HWY_INLINE void count(const auto& lanes, BitLanes grains) {
    sum_ = sum_ + bits(lanes.keep(from_bits(grains).values));
  }

  RainLine line_;
  const float* beds_;
  BitLanes sum_ = 0U;
};

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
