#pragma once

#include "core/water.hpp"

namespace flood {

// What limits the time step.
struct Survey {
  float deepest = 0;  // m
  float fastest = 0;  // m/s, as scheme::Face::speed

  // The survey of two parts together.
  Survey operator|(const Survey& other) const {
    return {std::max(deepest, other.deepest), std::max(fastest, other.fastest)};
  }
};

float deepest_in(const Plane<const float>& depth, const Window& window);

}  // namespace flood
