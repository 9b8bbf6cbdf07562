// Picks a superstep to save at: far enough ahead that the order reaches every worker first.
#pragma once

#include "model/position.hpp"
#include "protocol/timer.hpp"

namespace polder {

class SavePointPicker {
 public:
  // `lead` covers the age of a reported position, and the time that an order takes to come back.
  explicit SavePointPicker(Duration lead) : lead_(lead) {}

  void observe(Time now, const Position& fastest);

  // When in a hurry it aims closer, at the risk of a miss.
  SavePoint ahead(Level level, bool hurry) const;
  SavePoint next(Level level) const { return {level, latest_[level].superstep + 1}; }
  void note_miss() { ++misses_; }
  void note_hit() { misses_ = 0; }

  // The innermost level that has been finishing supersteps.
  Level active_level() const { return active_level_; }

 private:
  struct Tempo {
    double per_second = 0;  // supersteps. It rises at once and fades, as steps are uneven
    Time sampled;           // the last sample that had any
    Time moved;

    double faded(Time now) const;
  };

  Duration lead_;
  Time now_;
  Position latest_;
  Position sampled_;
  std::vector<Tempo> tempos_;  // by level
  Throttle sampling_;
  Level active_level_{};
  std::size_t misses_ = 0;
};

}  // namespace polder
