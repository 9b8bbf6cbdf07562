// scheme.hpp in vectors. Highway includes this once for each instruction set.
#if defined(FLOOD_SCHEME_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef FLOOD_SCHEME_INL
#undef FLOOD_SCHEME_INL
#else
#define FLOOD_SCHEME_INL
#endif

#include <hwy/highway.h>

#include "core/plane_buffer.hpp"
#include "core/scheme.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Without the instruction, Highway's MulAdd rounds twice. Such processors take a cell at a time.
using Wide = hn::CappedTag<float, HWY_NATIVE_FMA ? kLineCells : 1>;
using Vector = hn::Vec<Wide>;

HWY_INLINE Vector all(float value) { return hn::Set(Wide(), value); }

#if HWY_NATIVE_FMA

HWY_INLINE Vector fused(Vector a, Vector b, Vector c) { return hn::MulAdd(a, b, c); }
HWY_INLINE Vector fused_minus(Vector a, Vector b, Vector c) { return hn::NegMulAdd(a, b, c); }

// Each lane moves to the next, and the last to the first.
HWY_INLINE Vector rotate_up(Vector values) {
  const hn::RebindToSigned<Wide> bits;
  const auto sources = hn::Iota(bits, -1) & hn::Set(bits, hn::MaxLanes(Wide()) - 1);
  return hn::TableLookupLanes(values, hn::IndicesFromVec(Wide(), sources));
}

HWY_INLINE Vector scaled_power(Vector x) {
  const hn::RebindToSigned<Wide> bits;
  const hn::Repartition<std::int16_t, Wide> halves;
  // One instruction multiplies each upper half by -kThird, and each lower half by 0.
  const auto factors = hn::BitCast(halves, hn::Set(bits, -scheme::kThird * (1 << 16)));
  auto more = hn::Zero(bits);
  const auto third =
      hn::ReorderWidenMulAccumulate(bits, hn::BitCast(halves, x), factors, hn::Zero(bits), more);
  const Vector guess = hn::BitCast(
      Wide(), hn::RearrangeToOddPlusEven(third, more) + hn::Set(bits, scheme::kCubeRootBits));
  const Vector two_thirds = x * guess;
  const Vector four_thirds = two_thirds * two_thirds;
  return four_thirds * fused_minus(four_thirds, guess, x);
}

#else

HWY_INLINE Vector fused(Vector a, Vector b, Vector c) {
  return all(std::fma(hn::GetLane(a), hn::GetLane(b), hn::GetLane(c)));
}
HWY_INLINE Vector fused_minus(Vector a, Vector b, Vector c) { return fused(hn::Neg(a), b, c); }
HWY_INLINE Vector rotate_up(Vector values) { return values; }
HWY_INLINE Vector scaled_power(Vector x) { return all(scheme::scaled_power(hn::GetLane(x))); }

#endif

HWY_INLINE Vector power_of_two_in(Vector value) {
  const hn::RebindToSigned<Wide> bits;
  return hn::And(value, hn::BitCast(Wide(), hn::Set(bits, scheme::kExponentBits)));
}

HWY_INLINE Vector grain_scale(Vector depth) {
  return power_of_two_in(hn::Max(depth, all(scheme::kGrainScale)));
}

HWY_INLINE Vector east_half(Vector faces) {
  const hn::RebindToUnsigned<Wide> bits;
  return hn::And(faces, hn::BitCast(Wide(), hn::Set(bits, scheme::kUpperHalf)));
}

HWY_INLINE Vector south_half(Vector faces) {
  const hn::RebindToUnsigned<Wide> bits;
  return hn::BitCast(Wide(), hn::ShiftLeft<scheme::kHalfBits>(hn::BitCast(bits, faces)));
}

// With no crest, r is 1 and this is infinite.
HWY_INLINE Vector squared_speed_onto(Vector crest, Vector head, Vector giver) {
  const hn::RebindToSigned<Wide> bits;
  const Vector width_bits = hn::BitCast(Wide(), hn::Set(bits, scheme::kWidthBits));
  const Vector squared_width = hn::ConvertTo(Wide(), hn::BitCast(bits, hn::And(crest, width_bits)) +
                                                         hn::Set(bits, scheme::kWidthUnit)) *
                               all(scheme::kWidthScale);
  const Vector r = head / (head + hn::Abs(hn::AndNot(width_bits, crest)));
  const Vector r2 = r * r;
  const Vector r8 = (r2 * r2) * (r2 * r2);
  return (all(2 * scheme::kWeirSquaredSpeed) * squared_width) * (head * head * head) /
         (((all(2) - r2) - r8 * r8) * (giver * giver));
}

// As scheme::Face.
struct Faces {
  Vector flow;
  Vector moved;
  Vector speed;
};

// The first half of scheme::step_face.
struct Forces {
  // All may be no number at all where the face is dry.
  Vector pushed;
  Vector most_squared_speed;
  Vector new_share;
  Vector current;
  hn::Mask<Wide> wet;
};

// `crossing` is the sum of both sides', and `friction` that of their roughness, times the step's.
HWY_INLINE Forces forces_on(const scheme::Coefficients& step, Vector flow, Vector chute,
                            Vector crest, Vector bed, Vector next_bed, Vector depth,
                            Vector next_depth, Vector crossing, Vector friction) {
  const Vector level = bed + depth;
  const Vector next_level = next_bed + next_depth;
  const Vector deeper = hn::Max(depth, next_depth);
  const Vector face = hn::Min(hn::Max(level, next_level) - hn::Max(bed, next_bed), deeper);
  const Vector speed = hn::Sqrt(crossing * all(0.0625F) * crossing + flow * flow);
  const Vector drag = speed * friction;
  const Vector power = scaled_power(face);
  const Vector upper = hn::IfThenElse(bed > next_bed, depth, next_depth);
  const Vector lower = hn::IfThenElse(bed > next_bed, next_depth, depth);
  const Vector fall = hn::Min(hn::Abs(bed - next_bed), all(step.most_fall));
  const Vector normal_per_fall = power / (face * friction);
  const Vector per_both = all(1) / (depth + next_depth);
  const Vector front = hn::Min(normal_per_fall * (fall + fall), all(step.cap * step.cap)) *
                       ((upper - lower) * per_both);
  const Vector half_current =
      hn::Min(speed * per_both, hn::Max(hn::Abs(flow) * per_both, all(0.5F * step.cap)));
  const Vector haste = hn::Max(half_current * half_current, all(0.25F) * front) * per_both;
  const Vector of_waves = all(step.gravity) * hn::Max(haste * all(scheme::kHaste), all(1));
  const Vector of_kept = all(scheme::kNewShare) * of_waves;
  const Vector of_lead =
      hn::Min(all(scheme::kViscosity) * half_current * per_both,
              all(step.room) * per_both + all(step.gravity) - all(1.5F) * of_waves);
  const Vector gravity = hn::Max(of_waves, of_kept + of_lead);
  const Vector force =
      (face * (next_level - level) * power + drag * flow) / (drag * (gravity + gravity) + power);
  const Vector evenness = upper / hn::Max(lower, all(step.dry_depth));
  const Vector share = hn::Min(hn::Max(all(scheme::kShareOfEven) * evenness - all(1), all(0)),
                               all(scheme::kMostShare));
  const Vector pushed = flow - gravity * force;
  const Vector ahead = hn::IfThenElse(pushed > all(0), chute, hn::Neg(chute));
  const Vector giver = hn::IfThenElse(pushed > all(0), depth, next_depth);
  const auto meets = hn::Xor(pushed > all(0), crest < all(0));
  const Vector onto_crest = squared_speed_onto(hn::IfThenElseZero(meets, crest), face, giver);
  return {pushed,
          hn::Min(onto_crest, hn::Max(giver * all(scheme::kMostSquaredSpeed),
                                      (share * share) * (normal_per_fall * ahead))),
          of_kept / gravity, flow - of_waves * force, face >= all(step.dry_depth)};
}

HWY_INLINE Faces apply(const scheme::Coefficients& step, const Forces& forces, Vector flow,
                       Vector depth, Vector next_depth) {
  const Vector pushed = hn::IfThenElseZero(forces.wet, forces.pushed);
  const Vector giver = hn::IfThenElse(pushed > all(0), depth, next_depth);
  const Vector most_speed = hn::Sqrt(hn::IfThenElseZero(forces.wet, forces.most_squared_speed));
  const Vector most = giver * hn::Min(most_speed, all(step.cap));
  const Vector capped = hn::Min(hn::Max(pushed, hn::Neg(most)), most);
  const Vector deeper = hn::Max(depth, next_depth);
  const Vector rounder = all(1.5F) * grain_scale(deeper);
  const Vector kept_rounder =
      all(step.rounder) * power_of_two_in(hn::Min(deeper, all(scheme::kFilmDepth)));
  const Vector kept = (capped - flow) * forces.new_share + (flow + kept_rounder);
  return {hn::IfThenElseZero(forces.wet, kept - kept_rounder),
          fused(capped, all(step.continuity), rounder) - rounder,
          hn::Min(hn::Abs(hn::IfThenElseZero(forces.wet, forces.current)) /
                      hn::Max(giver, all(step.dry_depth)),
                  most_speed)};
}

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
