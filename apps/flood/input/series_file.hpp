#pragma once

#include <optional>
#include <string>
#include <variant>

#include "core/series.hpp"
#include "input/dates.hpp"
#include "input/units.hpp"

namespace flood {

// What a series measures.
struct Quantity {
  const char* name;
  const char* key;  // in a scenario
  const Measure& measure;
  Series::Between between = Series::Between::kLinear;
};

inline constexpr Quantity kDischarge{"discharge", "discharge", kFlows};
inline constexpr Quantity kLevel{"level", "level", kHeights};
inline constexpr Quantity kRainRate{"rain rate", "rate", kRainRates, Series::Between::kHeld};

// A file, and what a scenario states about it. That counts above what the file says.
struct SeriesFile {
  std::string path;
  std::variant<std::monostate, std::string, std::size_t> column;  // a label, or counted from 1
  std::optional<double> unit;                                     // sizes, as unit_size() gives
  std::optional<double> time_unit;
  std::optional<Instant> start;
  std::string time_zone;
  std::string date_format;
  std::string as_written;  // the path, relative to the scenario
  bool is_live = false;
  bool has_own_zone = false;  // or else `time_zone` is the scenario's, below what the file says
};

// Reads a series in seconds and in its measure's unit. The rows must cover the time from `from` to
// `duration`. Throws InputError rather than guess.
Series read_series(const SeriesFile& file, const Quantity& quantity, double duration,
                   double from = 0);

}  // namespace flood
