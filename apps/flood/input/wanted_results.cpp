#include "input/wanted_results.hpp"

namespace flood {

Records records_of(const Section& scenario) {
  constexpr std::array kFlags{&Records::greatest_level, &Records::peak_time, &Records::time_flooded,
                              &Records::gauge_speed};
  Records records;
  for (const std::size_t flag :
       scenario.choices("record", {"greatest_level", "peak_time", "time_flooded", "gauge_speed"}))
    records.*kFlags[flag] = true;
  return records;
}

}  // namespace flood
