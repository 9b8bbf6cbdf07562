// Picks a superstep to save at: far enough ahead that the order reaches every worker first.
#pragma once

#include <optional>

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

  // A stencil spreads its rounds over a superstep, so they tell how much of that is left.
  class Legs {
   public:
    void observe(Time now, const Progress& before, const Progress& seen);
    // How many supersteps may end within `lead`. None unless a recent one had such rounds.
    std::optional<double> supersteps_within(Duration lead, Time now, Round sent) const;

   private:
    Round before_superstep_{};  // the last round that was seen in an earlier one
    Time entered_;
    std::size_t sightings_ = 0;  // of new rounds in this superstep
    std::uint64_t rounds_ = 0;   // these three are of the last superstep that had enough sightings
    Duration took_{};
    Time ended_;
  };

  Duration lead_;
  Legs legs_;  // of the job
  Time now_;
  Position latest_;
  Position sampled_;
  std::vector<Tempo> tempos_;  // by level
  Throttle sampling_;
  Level active_level_{};
  std::size_t misses_ = 0;
};

}  // namespace polder
