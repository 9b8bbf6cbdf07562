#pragma once

#include "core/water.hpp"

namespace flood {

// What limits the time step.
struct Survey {
  float speed = 0;      // m/s, of the fastest signal. A step may be a cell's size over this
  float overdraft = 0;  // m, the most that a cell gave beyond what it had. That has made water

  // The survey of two parts together.
  Survey operator|(const Survey& other) const {
    return {std::max(speed, other.speed), std::max(overdraft, other.overdraft)};
  }
};

// Of still water. Only a step finds the currents.
Survey survey_at_rest(float depth);
Survey survey_at_rest(const Plane<const float>& depth, const Window& window);

}  // namespace flood
