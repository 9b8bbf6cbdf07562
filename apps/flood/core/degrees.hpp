#pragma once

#include <cmath>
#include <numbers>

namespace flood {

// Within 1e-9. Unlike the C library's, it has the same bits on every processor.
inline double sine_of_degrees(double degrees) {
  double angle = degrees - 360 * std::floor((degrees + 90) / 360);
  if (angle > 90) angle = 180 - angle;
  const double x = angle * (std::numbers::pi / 180);
  double sum = 1;
  for (const double term : {1. / 156, 1. / 110, 1. / 72, 1. / 42, 1. / 20, 1. / 6})
    sum = 1 - x * x * term * sum;
  return x * sum;
}

inline double cosine_of_degrees(double degrees) { return sine_of_degrees(90 - degrees); }

// So far from one value to another. Directions turn the shorter way round.
inline double between(double from, double to, double share, bool are_directions) {
  const double way = to - from;
  return from + share * (are_directions ? way - 360 * std::floor(way / 360 + 0.5) : way);
}

}  // namespace flood
