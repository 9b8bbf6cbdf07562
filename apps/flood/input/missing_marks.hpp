#pragma once

#include <algorithm>
#include <array>
#include <cmath>

namespace flood {

// Whether people write this number for "no data". It may as well be a reading, so only its
// neighbours can convict it.
inline bool is_customary_mark(double value) {
  constexpr auto kEitherSign = std::to_array<float>(
      {9.9F,   9.99F,   9.999F,   99,    99.9F,        99.99F,   99.999F,   999,
       999.9F, 999.99F, 999.999F, 9999,  9999.9F,      9999.99F, 9999.999F, 99999,
       999999, 9999999, 9990,     888,   8888,         88888,    777,       7777,
       6999,   7999,    32767,    32768, 2147483648.0F});
  constexpr auto kOthers = std::to_array<float>({-9, -128, -1000, -10000, 255, 65535});
  const auto single = static_cast<float>(value);
  // They are searched for among millions of heights, few of which come near one.
  static constexpr auto kHasWholePart = [=] {
    std::array<bool, 10'001> has{};
    for (const float mark : kEitherSign) has[static_cast<int>(std::min(mark, 1e4F))] = true;
    for (const float mark : kOthers)
      has[static_cast<int>(std::min(std::max(mark, -mark), 1e4F))] = true;
    return has;
  }();
  if (std::isnan(single) || !kHasWholePart[static_cast<int>(std::min(std::abs(single), 1e4F))])
    return false;
  return std::ranges::count(kEitherSign, std::abs(single)) + std::ranges::count(kOthers, single) >
         0;
}

}  // namespace flood
