#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace flood {

// A kind of quantity. UDUNITS reads "am" as attometres and "dam" as decametres, so a unit counts
// only if its size is one that people use.
struct Measure {
  const char* unit;  // sizes are in this
  double least;
  double most;
};

inline constexpr Measure kTimes{"s", 1e-3, 1e6};
inline constexpr Measure kHeights{"m", 1e-3, 2};
inline constexpr Measure kDistances{"m", 1e-3, 2000};
inline constexpr Measure kFlows{"m3/s", 1e-8, 1e6};
inline constexpr Measure kRainRates{"mm/h", 1e-3, 1e7};
inline constexpr Measure kSpeeds{"m/s", 0.01, 1.01};
inline constexpr Measure kDirections{"degrees", 1, 60};
inline constexpr Measure kPressures{"hPa", 0.01, 1100};

// Of what a series may hold.
inline constexpr std::array kValueMeasures{&kFlows,  &kRainRates,  &kHeights,
                                           &kSpeeds, &kDirections, &kPressures};

inline constexpr double kLightestRain = 0.01;     // mm/h: the heaviest rain in m/s is less
inline constexpr double kHeaviestRain = 2500;     // mm/h: more than in any minute on record
inline constexpr double kLeastMarkInRates = 250;  // mm/h: packed rain is often 99 or 999 below that
inline constexpr double kRateInMetresPerSecond = 1000 * 3600;  // mm/h

// The size of the unit that is all of `text`, such as "cfs", "mm per day" or "ft above NAVD88".
std::optional<double> unit_size(std::string_view text, const Measure& measure);

// Why values in a unit that a file states cannot be taken as they are. Empty if they can.
std::string doubt_about(const std::string& unit, const Measure& measure);

// The moment that UDUNITS reads from what follows "since" in a unit of time, in seconds since 1970
// began. Its date is taken for one of the Gregorian calendar, however early.
std::optional<double> epoch_of(const std::string& text);

struct Mention {
  std::string text;
  double size;
};

// Whatever reads as such a unit anywhere in `text`. It may be a mere word, as in "Foot Bridge".
std::vector<Mention> units_in(std::string_view text, const Measure& measure);

// Cuts "flow_l/s" and "levelFt" into their words.
std::vector<std::string> words_of(std::string_view text);

// The two kinds of foot differ by two in a million, and count as one unit here.
bool same_size(double one, double other);

}  // namespace flood
