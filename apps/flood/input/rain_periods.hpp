#pragma once

#include "input/rain_file.hpp"
#include "input/time_axis.hpp"

namespace flood {

struct RainPeriod {
  double from = 0;
  double until = 0;
  std::optional<Index> grid;  // none in a gap
  bool adds_to_last = false;  // the grid is a running total, which holds the grid before it
  double since = 0;           // if that is a mean rate, when the time that it is the mean of begins
};

// The periods that overlap the time between `from` and `until`, each beginning where the last ends.
// `holds_depths` is false for rates. Throws InputError rather than guess.
std::vector<RainPeriod> rain_periods(const RainFile& file, const TimeAxis& axis, bool holds_depths,
                                     double from, double until);

[[noreturn]] void refuse_gap(const RainFile& file, double from, double until,
                             std::string_view more = "");

}  // namespace flood
