// The clocks of the program in an image. Every reading is an observed value.
#pragma once

#include <chrono>
#include <ctime>

#include "image/job/observed_log.hpp"

namespace polder::image {

using Nanoseconds = std::chrono::nanoseconds;

timespec to_timespec(Nanoseconds time);
timeval to_timeval(Nanoseconds time);
timespec time_between(Nanoseconds now, const timespec& moment);  // 0 if that is past

// All but the time of day go on in a new process from where its save or its replay leaves them,
// whatever its host's say.
class Clocks {
 public:
  explicit Clocks(ObservedLog& log) : log_(log) {}

  Nanoseconds read(clockid_t clock);
  // How long it is until then. This is not observed, so the program must not learn it.
  timespec time_until(clockid_t clock, const timespec& moment);

  void prepare_save();
  void restore();

  POLDER_FIELDS(last_readings_)

 private:
  Nanoseconds read_afresh(clockid_t clock);

  ObservedLog& log_;
  std::map<clockid_t, Nanoseconds> last_readings_;
  std::map<clockid_t, Nanoseconds> leads_;  // over this host's
};

}  // namespace polder::image
