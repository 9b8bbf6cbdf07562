#include "core/survey.hpp"

#include <algorithm>
#include <cmath>

namespace flood {

Survey survey(const WaterView& water, const Window& window, float dry_depth) {
  Survey found;
  for (Index row = window.top; row < window.bottom; ++row) {
    for (Index column = window.left; column < window.right; ++column) {
      const float depth = *water.depth.at(row, column);
      if (depth < dry_depth) continue;
      const auto speed = [&](const Plane<const float>& flows, Index down, Index right) {
        const float flow = std::min(std::abs(*flows.at(row - down, column - right)),
                                    std::abs(*flows.at(row, column)));
        return flow / std::max({*water.depth.at(row - down, column - right), depth,
                                *water.depth.at(row + down, column + right)});
      };
      found.deepest = std::max(found.deepest, depth);
      found.fastest = std::max({found.fastest, speed(water.east, 0, 1), speed(water.south, 1, 0)});
    }
  }
  return found;
}

}  // namespace flood
