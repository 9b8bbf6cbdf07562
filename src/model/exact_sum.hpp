// A sum of floating-point numbers with no rounding until the end, so its order does not matter.
#pragma once

#include <array>
#include <cstdint>

#include "model/ids.hpp"

namespace polder {

class ExactSum {
 public:
  void add(double value);
  void add(const ExactSum& other);

  // To nearest, ties to even. T is float or double. An exact zero is +0.
  template <class T>
  T rounded() const;

  // Equal sums have equal bytes once carried.
  void carry();

  POLDER_FIELDS(digits_, uncarried_, special_)

 private:
  // A fixed-point number in units of 2^-1074, in base 2^32. Digits have room for 2^30 additions
  // between carries, and the last one holds the sign.
  std::array<std::int64_t, 68> digits_{};
  std::uint32_t uncarried_ = 0;
  std::uint8_t special_ = 0;  // which infinities have been added; a NaN counts as both
};

}  // namespace polder
