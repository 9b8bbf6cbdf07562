#pragma once

#include <vector>

namespace flood {

// A quantity over time in seconds. It keeps its first value before the first time, and its last
// value after the last.
struct Series {
  enum class Between { kLinear, kHeld };

  std::vector<double> times;  // at least one, and strictly rising
  std::vector<double> values;
  Between between = Between::kLinear;

  static Series constant(double value) { return {{0}, {value}}; }

  double at(double time) const;
  double integral(double from, double to) const;
};

}  // namespace flood
