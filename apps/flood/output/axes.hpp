// Round numbers for the scales of maps and charts.
#pragma once

#include <string>
#include <vector>

#include "input/dates.hpp"

namespace flood {

// The largest of 1, 2 or 5 times a power of ten that is at most `limit`.
double round_step(double limit);

struct Mark {
  double value;
  std::string label;
};

// Round values from `low` to `high`, at least `gap` apart.
std::vector<Mark> marks(double low, double high, double gap);

// The same for seconds of a run, by the clock in UTC if it has a start.
std::vector<Mark> time_marks(double from, double until, double gap, std::optional<Instant> start);

// A moment of a run that lasts `until`, such as "2.5 h" or "31 Jan 18:00".
std::string brief_moment(double time, double until, std::optional<Instant> start);

}  // namespace flood
