#pragma once

#include <cmath>
#include <span>

#include "core/problem.hpp"

namespace flood {

// Where a held cell lies among the points of all levels: so far from one point towards the next.
// A later level's places are greater, and 0 is that of a cell which is not held.
class CoastPlace {
 public:
  static constexpr std::size_t kMostPoints = (1 << 16) - 1;

  CoastPlace() = default;
  CoastPlace(std::size_t point, double share)
      : bits_(static_cast<std::uint32_t>((point + 1) * kShares + std::llround(share * kShares))) {}

  explicit operator bool() const { return bits_ != 0; }
  auto operator<=>(const CoastPlace&) const = default;

  // From the levels at all points.
  float level(std::span<const float> levels) const {
    const std::size_t point = bits_ / kShares - 1;
    const float share = static_cast<float>(bits_ % kShares) / kShares;
    return share == 0 ? levels[point] : levels[point] + share * (levels[point + 1] - levels[point]);
  }

 private:
  static constexpr std::uint32_t kShares = 1 << 16;

  std::uint32_t bits_ = 0;
};

// The nearest place to a cell on the line through a level's points. `first_point` counts those of
// the levels before it.
CoastPlace nearest_place(const Level& level, std::size_t first_point, Index row, Index column);

}  // namespace flood
