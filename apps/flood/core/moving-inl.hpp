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

  // From the old depths and flows.
  HWY_INLINE Lanes move(const Coefficients& step, Index at, const auto& lanes, Lanes depth,
                        Lanes east, Lanes south) {
    const Lanes eastward = moved_by(step, east);
    const Lanes southward = moved_by(step, south);
    const Vector rotated = rotate_up(eastward.values);
    const Lanes left = depth_after<Lanes>(depth, with_first_of(carried_, rotated), eastward,
                                          load(moved_north_ + at), southward);
    carried_ = rotated;
    least_ = min(lanes.keep(left.values), least_);
    deepest_ = max(depth, deepest_);
    hn::Store(southward.values, Wide(), moved_north_ + at);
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
    auto added = hn::LoadU(Whole(), line_.more + at);
    // A wall is dry, and shallow water takes single grains.
    if (!hn::AllTrue(Wide(), both(depth > 0.0F, depth < 2 * scheme::kGrainScale))) {
      const Lanes scale = from_bits(bits(max(lanes.keep(depth.values), scheme::kGrainScale)) &
                                    scheme::kExponentBits);
      const auto size = hn::ConvertTo(Whole(), (scale * (1 / scheme::kGrainScale)).values);
      // Only the total's remainder counts, which keeps these sums from wrapping.
      const auto remainder = hn::AndNot(hn::Neg(size), hn::LoadU(Whole(), line_.before + at));
      const auto from = remainder + hn::ShiftRight<1>(size);
      added = hn::IfThenElseZero(hn::RebindMask(Whole(), load(beds_ + at) < all(kWall)),
                                 ((from + added) & hn::Neg(size)) - (from & hn::Neg(size)));
    }
    sum_ += hn::BitCast(Whole(), lanes.keep(hn::BitCast(Wide(), added)));
    return fma(hn::ConvertTo(Wide(), added), static_cast<float>(scheme::kGrain), depth);
  }

  // In the box. It has 32 bits: in the widest, 4 m of rain in one step.
  HWY_INLINE std::int64_t grains() const {
    return static_cast<std::uint32_t>(hn::GetLane(hn::SumOfLanes(Whole(), sum_)));
  }

 private:
  using Whole = hn::RebindToSigned<Wide>;

  RainLine line_;
  const float* beds_;
  hn::Vec<Whole> sum_ = hn::Zero(Whole());
};

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
