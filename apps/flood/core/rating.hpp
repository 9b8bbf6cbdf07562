#pragma once

#include "core/problem.hpp"

namespace flood {

// Shares a rating curve's discharge among an outflow's outlets, as Manning's formula would. Each
// needs only its own level: the curve becomes the slope that gives its discharge at that level.
class Rating {
 public:
  // Reads the ground of the whole outflow. Throws InputError.
  Rating(const Problem& problem, std::size_t outflow);

  // Beyond the curve's ends, it is that of the nearer end.
  double root_of_slope(double level) const;

 private:
  Series discharges_;   // by level
  Series conveyances_;  // likewise: the discharge for a slope of 1
};

// Manning's speed for a slope of 1. `roughness` is his n squared.
float speed_at_unit_slope(float depth, float roughness);

}  // namespace flood
