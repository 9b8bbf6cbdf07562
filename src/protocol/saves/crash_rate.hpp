// How often crashes make the job wait for a replay, going by the last few times.
#pragma once

#include <deque>

#include "protocol/timer.hpp"

namespace polder {

class CrashRate {
 public:
  // Starts as if the last crash had been the expected gap ago.
  CrashRate(Time now, Duration expected_gap) : replays_{now - expected_gap} {}

  void note_crash(Time now);
  Duration gap(Time now) const;

 private:
  std::deque<Time> replays_;  // when each began, oldest first
  Throttle beginning_;
};

}  // namespace polder
