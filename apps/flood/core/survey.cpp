#include "core/survey.hpp"

#include <algorithm>

namespace flood {

float deepest_in(const Plane<const float>& depth, const Window& window) {
  float deepest = 0;
  for_each_cell(window, [&](Index row, Index column) {
    deepest = std::max(deepest, *depth.at(row, column));
  });
  return deepest;
}

}  // namespace flood
