// Keeps each worker's save from the protocol until the worker has added the footprint of what it
// does next. To the protocol, that worker is merely slow to save.
#pragma once

#include <map>

#include "model/worker_messages.hpp"

namespace polder {

class HeldSaves {
 public:
  void hold(Rank rank, from_worker::Saved saved, Time now);

  // The worker's save, if one is held. An addendum that comes too late is dropped.
  std::optional<from_worker::Saved> release(Rank rank, from_worker::Addendum addendum = {});

  // Whether a drain waits for a save. Its time limits then shorten the wait here.
  void set_hurried(bool is_hurried, Time now);
  std::optional<Rank> find_overdue(Time now) const;

 private:
  struct Held {
    from_worker::Saved saved;
    Time since;
  };

  std::map<Rank, Held> held_;
  std::optional<Time> hurried_since_;
};

}  // namespace polder
