// For how long a sick machine is kept out. It is all that a machine remembers of its health from
// one id to the next.
#pragma once

#include "protocol/messages/records.hpp"

namespace polder {

// Adds a mishap, and returns how many there have been in the last few minutes.
std::size_t strike(std::vector<Time>& mishaps, Time now);

class Quarantine {
 public:
  // `sickness` is as in effect::Exit. One that is evicted again and again is sick too.
  void note_exit(std::string sickness, bool was_evicted, Time now);

  // It has had no seat since its last exit, which is no sign that it is well.
  void note_idleness(Time now) { until_ = std::max(until_, now); }

  // None once it has long been well.
  std::optional<Exclusion> exclusion(Time now) const;

  // For an agent that takes this one's place, and whose clock may be another.
  struct Legacy {
    Exclusion exclusion;
    Duration term{};
    POLDER_FIELDS(exclusion, term)
  };
  std::optional<Legacy> legacy(Time now) const;
  void inherit(Legacy legacy, Time now);

 private:
  std::string reason_;
  Duration term_{};
  Time until_;
  std::vector<Time> evictions_;
};

}  // namespace polder
