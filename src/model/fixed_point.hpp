// Doubles as whole multiples of the least of them, 2^-1074. Sums of such numbers are exact.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

namespace polder::fixed_point {

using Limb = std::uint64_t;
inline constexpr int kLimbBits = 64;
inline constexpr int kMostLimbs = 34;  // hold the sum of 2^77 doubles
inline constexpr int kFractionBits = 52;

// The magnitude of a finite double is `significand << position`.
struct Magnitude {
  explicit Magnitude(double value) {
    const auto bits = std::bit_cast<std::uint64_t>(value);
    const int exponent = static_cast<int>(bits >> kFractionBits) & 0x7ff;
    const std::uint64_t leading = std::uint64_t{1} << kFractionBits;
    significand = (bits & (leading - 1)) | (exponent > 0 ? leading : 0);
    position = std::max(exponent - 1, 0);
  }

  std::uint64_t significand;
  int position;
};

// Which infinities a sum has met. A NaN counts as both. Saves hold these bits.
using Infinities = std::uint8_t;
inline constexpr Infinities kPlusInfinity = 1;
inline constexpr Infinities kMinusInfinity = 2;

inline Infinities infinities_of(double not_finite) {
  return (not_finite < 0 ? 0 : kPlusInfinity) | (not_finite > 0 ? 0 : kMinusInfinity);
}

// To the nearest float or double, ties to even. An exact zero is +0. `limbs` are in two's
// complement, lowest first, with `skipped` limbs of zeros below them. They are used up.
template <class T>
T rounded(std::span<Limb> limbs, int skipped, Infinities infinities);

}  // namespace polder::fixed_point
