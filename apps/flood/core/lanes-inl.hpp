// One vocabulary for a single float and for a vector of them, with the same bits. Highway includes
// this once for each instruction set.
#if defined(FLOOD_LANES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef FLOOD_LANES_INL
#undef FLOOD_LANES_INL
#else
#define FLOOD_LANES_INL
#endif

#include "core/vector_targets.hpp"
// After the targets are chosen.
#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "core/plane_buffer.hpp"

HWY_BEFORE_NAMESPACE();
namespace flood::kernel::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Without the instruction, Highway's MulAdd rounds twice. Such processors take a cell at a time.
using Wide = hn::CappedTag<float, HWY_NATIVE_FMA ? kLineCells : 1>;
using WideBits = hn::RebindToUnsigned<Wide>;
using Vector = hn::Vec<Wide>;
using Mask = hn::Mask<Wide>;

inline constexpr Index kLanes = hn::MaxLanes(Wide());

// Hides how a pointer was made. GCC would otherwise keep the parts in registers of their own.
template <class T>
HWY_INLINE T* opaque(T* pointer) {
  asm("" : "+r"(pointer));
  return pointer;
}

HWY_INLINE Vector all(float value) { return hn::Set(Wide(), value); }
HWY_INLINE Vector load(const float* cells) { return hn::LoadU(Wide(), cells); }

#if HWY_NATIVE_FMA
HWY_INLINE Vector fused(Vector a, Vector b, Vector c) { return hn::MulAdd(a, b, c); }

// Each lane moves to the next, and the last to the first.
HWY_INLINE Vector rotate_up(Vector values) {
  const hn::RebindToSigned<Wide> bits;
  const auto sources = hn::Iota(bits, -1) & hn::Set(bits, kLanes - 1);
  return hn::TableLookupLanes(values, hn::IndicesFromVec(Wide(), sources));
}
#else
HWY_INLINE Vector fused(Vector a, Vector b, Vector c) {
  return all(std::fma(hn::GetLane(a), hn::GetLane(b), hn::GetLane(c)));
}
HWY_INLINE Vector rotate_up(Vector values) { return values; }
#endif

// The first lane of one vector, and the others of another.
HWY_INLINE Vector with_first_of(Vector first, Vector others) {
#if HWY_TARGET == HWY_AVX2  // where a choice by a mask takes three times as long
  return {_mm256_blend_ps(others.raw, first.raw, 1)};
#else
  return hn::IfThenElse(hn::FirstN(Wide(), 1), first, others);
#endif
}

// Vectors to which a number converts, so that a formula reads as it does for single values.
struct Lanes {
  Lanes() = default;
  HWY_INLINE Lanes(Vector values) : values(values) {}
  HWY_INLINE Lanes(float value) : values(all(value)) {}

  Vector values;
};

struct BitLanes {
  HWY_INLINE BitLanes(hn::Vec<WideBits> values) : values(values) {}
  HWY_INLINE BitLanes(std::uint32_t value) : values(hn::Set(WideBits(), value)) {}

  hn::Vec<WideBits> values;
};

HWY_INLINE Lanes operator-(Lanes a) { return hn::Neg(a.values); }
HWY_INLINE Lanes operator+(Lanes a, Lanes b) { return hn::Add(a.values, b.values); }
HWY_INLINE Lanes operator-(Lanes a, Lanes b) { return hn::Sub(a.values, b.values); }
HWY_INLINE Lanes operator*(Lanes a, Lanes b) { return hn::Mul(a.values, b.values); }
HWY_INLINE Lanes operator/(Lanes a, Lanes b) { return hn::Div(a.values, b.values); }
HWY_INLINE Mask operator<(Lanes a, Lanes b) { return hn::Lt(a.values, b.values); }
HWY_INLINE Mask operator>(Lanes a, Lanes b) { return hn::Gt(a.values, b.values); }
HWY_INLINE Mask operator>=(Lanes a, Lanes b) { return hn::Ge(a.values, b.values); }
HWY_INLINE Mask operator==(Lanes a, Lanes b) { return hn::Eq(a.values, b.values); }

HWY_INLINE BitLanes operator&(BitLanes a, BitLanes b) { return hn::And(a.values, b.values); }
HWY_INLINE BitLanes operator|(BitLanes a, BitLanes b) { return hn::Or(a.values, b.values); }
HWY_INLINE BitLanes operator^(BitLanes a, BitLanes b) { return hn::Xor(a.values, b.values); }
HWY_INLINE BitLanes operator-(BitLanes a, BitLanes b) { return hn::Sub(a.values, b.values); }
HWY_INLINE BitLanes operator+(BitLanes a, BitLanes b) { return hn::Add(a.values, b.values); }
HWY_INLINE BitLanes operator<<(BitLanes a, int by) { return hn::ShiftLeftSame(a.values, by); }
HWY_INLINE BitLanes operator>>(BitLanes a, int by) { return hn::ShiftRightSame(a.values, by); }

// A third of the upper 16 bits, and zeros below them.
HWY_INLINE std::uint32_t upper_third(std::uint32_t a) { return (a >> 16) * 0x5555 & 0xffff0000; }
HWY_INLINE BitLanes upper_third(BitLanes a) {
#if HWY_NATIVE_FMA
  const hn::Repartition<std::uint16_t, WideBits> halves;
  return hn::BitCast(WideBits(), hn::MulHigh(hn::BitCast(halves, a.values),
                                             hn::BitCast(halves, BitLanes(0x55550000).values)));
#else
  return upper_third(hn::GetLane(a.values));
#endif
}

HWY_INLINE std::uint32_t bits(float a) { return std::bit_cast<std::uint32_t>(a); }
HWY_INLINE BitLanes bits(Lanes a) { return hn::BitCast(WideBits(), a.values); }

HWY_INLINE float from_bits(std::uint32_t a) { return std::bit_cast<float>(a); }
HWY_INLINE Lanes from_bits(BitLanes a) { return hn::BitCast(Wide(), a.values); }

// Processors differ in which of two zeros these give, so no result may depend on that.
HWY_INLINE float max(float a, float b) { return a > b ? a : b; }
HWY_INLINE Lanes max(Lanes a, Lanes b) { return hn::Max(a.values, b.values); }

HWY_INLINE float min(float a, float b) { return a < b ? a : b; }
HWY_INLINE Lanes min(Lanes a, Lanes b) { return hn::Min(a.values, b.values); }

HWY_INLINE float abs(float a) { return std::abs(a); }
HWY_INLINE Lanes abs(Lanes a) { return hn::Abs(a.values); }

HWY_INLINE float sqrt(float a) { return std::sqrt(a); }
HWY_INLINE Lanes sqrt(Lanes a) { return hn::Sqrt(a.values); }

HWY_INLINE float fma(float a, float b, float c) { return std::fma(a, b, c); }
HWY_INLINE Lanes fma(Lanes a, Lanes b, Lanes c) { return fused(a.values, b.values, c.values); }

// a b - c
template <class V>
HWY_INLINE V fms(std::type_identity_t<V> a, V b, V c) {
  if constexpr (HWY_NATIVE_FMA && std::is_same_v<V, Lanes>) {
    return hn::MulSub(a.values, b.values, c.values);
  } else {
    return fma(a, b, -c);
  }
}

HWY_INLINE float pick(bool where, float yes, float no) { return where ? yes : no; }
HWY_INLINE Lanes pick(Mask where, Lanes yes, Lanes no) {
  return hn::IfThenElse(where, yes.values, no.values);
}

// Zero elsewhere.
HWY_INLINE float only(bool where, float a) { return where ? a : 0; }
HWY_INLINE Lanes only(Mask where, Lanes a) { return hn::IfThenElseZero(where, a.values); }

// From -most to most.
template <class V>
HWY_INLINE V within(V a, V most) {
  return max(min(a, most), -most);
}

template <class V>
HWY_INLINE V greater_size(V a, V b) {
  return max(abs(a), abs(b));
}

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3  // which has one instruction for each
HWY_INLINE Lanes within(Lanes a, Lanes most) {
  return Vector{_mm512_range_ps(a.values.raw, most.values.raw, 0b0010)};
}
HWY_INLINE Lanes greater_size(Lanes a, Lanes b) {
  return Vector{_mm512_range_ps(a.values.raw, b.values.raw, 0b1011)};
}
#endif

// `numerator` / a to within about 6%, from the bits alone.
template <class V>
HWY_INLINE V rough_quotient(float numerator, V a) {
  return from_bits((bits(0.94F * numerator) + bits(1.0F)) - bits(a));
}

// The square root, or up to 6% more.
template <class V>
HWY_INLINE V rough_root(V a) {
  return from_bits((bits(a) + bits(1.0F)) >> 1);
}

// Negated where `way` is negative.
template <class V>
HWY_INLINE V along(V way, V a) {
  return from_bits(bits(a) ^ (bits(way) & 0x80000000U));
}

HWY_INLINE bool both(bool a, bool b) { return a && b; }
HWY_INLINE Mask both(Mask a, Mask b) { return hn::And(a, b); }

HWY_INLINE bool either(bool a, bool b) { return a || b; }
HWY_INLINE Mask either(Mask a, Mask b) { return hn::Or(a, b); }

HWY_INLINE bool is_odd(std::uint32_t a) { return a & 1; }
HWY_INLINE Mask is_odd(BitLanes a) {
  return hn::RebindMask(Wide(), hn::TestBit(a.values, BitLanes(1).values));
}

// A bit for each lane, the first one lowest.
HWY_INLINE std::uint64_t lane_bits(Mask a) {
  static_assert(kLanes <= 16);
  std::array<std::uint8_t, 8> bytes{};
  hn::StoreMaskBits(Wide(), a, bytes.data());
  std::conditional_t<(kLanes > 8), std::uint16_t, std::uint8_t> stored = 0;  // or the load stalls
  std::memcpy(&stored, bytes.data(), sizeof stored);
  return stored;
}

// Only to leave out work that would change no lane.
HWY_INLINE bool any(bool a) { return a; }
HWY_INLINE bool any(Mask a) { return !hn::AllFalse(Wide(), a); }
HWY_INLINE bool every(Mask a) { return hn::AllTrue(Wide(), a); }
HWY_INLINE bool any(BitLanes a) {
  return !hn::AllTrue(WideBits(), a.values == hn::Zero(WideBits()));
}

}  // namespace flood::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
