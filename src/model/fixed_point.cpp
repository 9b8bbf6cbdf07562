#include "model/fixed_point.hpp"

#include <cmath>
#include <limits>

namespace polder::fixed_point {
namespace {

constexpr int kUnitExponent = -1074;

void negate(std::span<Limb> limbs) {
  bool carries = true;
  for (Limb& limb : limbs) {
    limb = ~limb + (carries ? 1 : 0);
    carries = carries && limb == 0;
  }
}

template <class T>
T rounded_magnitude(std::span<const Limb> limbs, int skipped) {
  using Limits = std::numeric_limits<T>;
  while (!limbs.empty() && limbs.back() == 0) limbs = limbs.first(limbs.size() - 1);
  if (limbs.empty()) return 0;

  // The two highest limbs have more bits than T. Of the rest, it only matters whether any is set.
  const int below = static_cast<int>(limbs.size()) - 2;
  auto head = __uint128_t{limbs.back()} << kLimbBits | (below >= 0 ? limbs[below] : 0);
  for (int at = 0; at < below; ++at) head |= limbs[at] != 0 ? 1 : 0;
  const int exponent = (skipped + below) * kLimbBits + kUnitExponent;
  const int width = 2 * kLimbBits - std::countl_zero(limbs.back());

  // The last bit that T can hold stops falling among the subnormals.
  const int dropped = std::max(width, Limits::min_exponent - exponent) - Limits::digits;
  if (dropped > width) return 0;
  const __uint128_t half = __uint128_t{1} << (dropped - 1);
  auto kept = static_cast<std::int64_t>(head >> (dropped - 1) >> 1);
  kept +=
      static_cast<int>((head & half) != 0) & (static_cast<int>((head & (half - 1)) != 0) | kept);
  return std::ldexp(static_cast<T>(kept), exponent + dropped);
}

}  // namespace

template <class T>
T rounded(std::span<Limb> limbs, int skipped, Infinities infinities) {
  using Limits = std::numeric_limits<T>;
  if (infinities == kPlusInfinity) return Limits::infinity();
  if (infinities == kMinusInfinity) return -Limits::infinity();
  if (infinities != 0) return Limits::quiet_NaN();
  const bool is_negative = !limbs.empty() && static_cast<std::int64_t>(limbs.back()) < 0;
  if (is_negative) negate(limbs);
  const T magnitude = rounded_magnitude<T>(limbs, skipped);
  return is_negative ? -magnitude : magnitude;
}

template float rounded<float>(std::span<Limb>, int, Infinities);
template double rounded<double>(std::span<Limb>, int, Infinities);

}  // namespace polder::fixed_point
