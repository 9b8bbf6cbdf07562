#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <type_traits>

// The forcing adds and takes water in whole grains of depth. Otherwise a steady gain of less than
// the spacing of floats is rounded away at every step. From a depth of 8 m on, a grain is that
// spacing.
namespace flood::scheme {

inline constexpr double kGrain = 0x1p-21;
inline constexpr float kGrainScale = 4;  // floats from here to its double are kGrain apart
inline constexpr std::uint32_t kExponentBits = 0x7f800000;

// The power of two from which on floats are one of this depth's grains apart.
inline float grain_scale(float depth) {
  return std::bit_cast<float>(std::bit_cast<std::uint32_t>(std::max(depth, kGrainScale)) &
                              kExponentBits);
}

// What a depth gets when a running total of kGrain rises from `before` by `more`: as many of its
// own grains as fall due. The total may wrap.
template <class Count>
Count due_at(float depth, Count before, Count more) {
  using Bits = std::make_unsigned_t<Count>;
  const auto size = static_cast<Bits>(grain_scale(depth) / kGrainScale);
  const Bits from = static_cast<Bits>(before) + size / 2;
  return static_cast<Count>(((from + static_cast<Bits>(more)) & -size) - (from & -size));
}

}  // namespace flood::scheme
