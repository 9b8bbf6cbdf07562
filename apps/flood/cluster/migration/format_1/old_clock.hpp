#pragma once

#include <vector>

#include "core/clock.hpp"

namespace flood::migration::format_1 {

// A save holds the clock only as of the start of an epoch, the steps between two exchanges. So this
// chooses steps as that release did, to tell the time of a save from within one.
struct OldClock {
  static constexpr Index kPeriod = 500;

  bool starts_period() const { return steps % kPeriod == 0; }
  Clock::Moment moment() const { return {time, steps, next_report}; }

  Tick next(const Problem& problem);
  std::vector<Tick> epoch(const Problem& problem, Index most_steps) const;

  double time = 0;
  double longest_step = 0;
  Index steps = 0;
  Index steps_to_report = 0;
  std::size_t next_report = 1;
  double deepest = 0;
};

}  // namespace flood::migration::format_1
