#include "core/survey.hpp"

#include <algorithm>
#include <cmath>

#include "core/scheme.hpp"

namespace flood {

Survey survey_at_rest(float depth) { return {.speed = scheme::kWaveWeight * std::sqrt(depth)}; }

Survey survey_at_rest(const Plane<const float>& depth, const Window& window) {
  float deepest = 0;
  for_each_cell(window, [&](Index row, Index column) {
    deepest = std::max(deepest, *depth.at(row, column));
  });
  return survey_at_rest(deepest);
}

}  // namespace flood
