#include "model/exact_sum.hpp"

#include <cmath>

#include "model/fixed_point.hpp"

namespace polder {
namespace {

constexpr int kDigitBits = 32;
constexpr std::int64_t kDigitMask = 0xffffffff;
constexpr std::uint32_t kCarryEvery = 1U << 30;

}  // namespace

void ExactSum::add(double value) {
  if (!std::isfinite(value)) {
    special_ |= fixed_point::infinities_of(value);
    return;
  }
  const auto [significand, position] = fixed_point::Magnitude(value);
  const std::int64_t sign = std::signbit(value) ? -1 : 1;

  const int shift = position % kDigitBits;
  const auto upper = static_cast<std::int64_t>(significand >> (kDigitBits - shift));
  std::int64_t* digit = &digits_[position / kDigitBits];
  digit[0] += sign * static_cast<std::int64_t>((significand << shift) & kDigitMask);
  digit[1] += sign * (upper & kDigitMask);
  digit[2] += sign * (upper >> kDigitBits);
  if (++uncarried_ == kCarryEvery) carry();
}

void ExactSum::add(const ExactSum& other) {
  carry();
  for (std::size_t i = 0; i < digits_.size(); ++i) digits_[i] += other.digits_[i];
  special_ |= other.special_;
  carry();
}

void ExactSum::carry() {
  for (std::size_t i = 0; i + 1 < digits_.size(); ++i) {
    digits_[i + 1] += digits_[i] >> kDigitBits;
    digits_[i] &= kDigitMask;
  }
  uncarried_ = 0;
}

template <class T>
T ExactSum::rounded() const {
  ExactSum carried = *this;
  carried.carry();
  std::array<fixed_point::Limb, fixed_point::kMostLimbs> limbs{};
  for (std::size_t i = 0; i < limbs.size(); ++i) {
    limbs[i] = carried.digits_[2 * i] | carried.digits_[2 * i + 1] << kDigitBits;
  }
  return fixed_point::rounded<T>(limbs, 0, special_);
}

template float ExactSum::rounded<float>() const;
template double ExactSum::rounded<double>() const;

}  // namespace polder
