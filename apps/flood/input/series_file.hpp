#pragma once

#include <limits>
#include <map>
#include <optional>
#include <string>
#include <variant>

#include "core/series.hpp"
#include "input/dates.hpp"
#include "input/plain_words.hpp"
#include "input/units.hpp"

namespace flood {

// What a series measures.
struct Quantity {
  const char* name;
  const char* key;  // in a scenario
  const Measure& measure;
  Subject subject;
  Series::Between between = Series::Between::kLinear;
  double least = 0;
  double most = std::numeric_limits<double>::infinity();

  bool can_be(double value) const { return value >= least && value <= most; }
  std::string objection_to(double value) const;  // that it cannot be
};

inline constexpr Quantity kDischarge{"discharge", "discharge", kFlows, Subject::kDischarge};
inline constexpr Quantity kLevel{"level",
                                 "level",
                                 kHeights,
                                 Subject::kLevel,
                                 Series::Between::kLinear,
                                 -std::numeric_limits<double>::infinity()};
inline constexpr Quantity kCrest{"crest",         "crest",        kHeights,
                                 Subject::kLevel, kLevel.between, kLevel.least};
inline constexpr Quantity kRainRate{"rain rate", "rate", kRainRates, Subject::kRain,
                                    Series::Between::kHeld};
// These reach a little beyond the records.
inline constexpr Quantity kWindSpeed{
    "wind speed", "speed", kSpeeds, Subject::kWind, Series::Between::kLinear, 0, 98};
inline constexpr Quantity kEastWind{"eastward wind",          "east", kSpeeds, Subject::kWind,
                                    Series::Between::kLinear, -98,    98};
inline constexpr Quantity kNorthWind{"northward wind",         "north", kSpeeds, Subject::kWind,
                                     Series::Between::kLinear, -98,     98};
inline constexpr Quantity kWindDirection{
    "wind direction",          "direction", kDirections, Subject::kDirection,
    Series::Between::kTurning, 0,           360};
inline constexpr Quantity kPressure{
    "pressure at sea level",  "pressure", kPressures, Subject::kPressure,
    Series::Between::kLinear, 850,        1100};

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
  std::string key;            // that names the file in the scenario
  std::map<std::string, std::string> statements;  // of its table there, in TOML

  // That line of the scenario, with one statement more.
  std::string stating(const std::string& name, const std::string& text) const;
};

// What the readers of units and zones throw where the scenario must state one.
struct Doubt {
  std::string place;
  std::string reason;
  std::string key;      // to be stated
  std::string example;  // of its value
};

// Reads a series in seconds and in its measure's unit. The rows must cover the time from `from` to
// `duration`. Throws InputError rather than guess.
Series read_series(const SeriesFile& file, const Quantity& quantity, double duration,
                   double from = 0);

}  // namespace flood
