#pragma once

#include "input/dates.hpp"
#include "input/labelled_array.hpp"

namespace flood {

// Of the usual interval. A radar's times waver by less, and a missing grid makes it 2.
inline constexpr double kLongestInterval = 1.5;

// The times of an array's grids, in seconds from the start of the run.
struct TimeAxis {
  std::size_t dimension = 0;
  std::vector<double> times;                  // they rise
  std::vector<std::array<double, 2>> bounds;  // from and until, if the file gives them
  bool has_periods = false;  // the file says that its values are of periods, with or without bounds
  bool dated = false;
  bool was_misread = false;  // by 0.4.0
};

// By the CF conventions. Throws InputError.
TimeAxis read_time_axis(const LabelledArray& cube, const RasterFile& file,
                        std::optional<Instant> start);

}  // namespace flood
