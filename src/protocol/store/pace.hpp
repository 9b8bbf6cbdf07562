// How fast news and notices may flow. A keeper or an envoy also has a seat, so neither may keep it
// from its heartbeats. See journal/the-ledger-at-scale.md.
#pragma once

#include <algorithm>

#include "model/ids.hpp"

namespace polder::store {

// The most followers that a machine has: a keeper one for each block, and an envoy its block.
inline std::size_t most_followers(std::size_t machines, std::size_t blocks) {
  return std::max(blocks, machines / blocks);
}

// How long an answer may take to come round, where each machine serves that many in turn.
inline Duration time_for_a_turn(std::size_t followers) {
  return std::max<Duration>(std::chrono::milliseconds(500),
                            std::chrono::milliseconds(40) * followers);
}

// Lets a burst of work pass at once, and then holds it to a steady rate.
class Pace {
 public:
  explicit Pace(Duration burst) : burst_(burst) {}

  Time next() const { return next_; }  // when more may be done
  void spend(Time now, Duration cost) { next_ = std::max(next_, now - burst_) + cost; }

 private:
  Duration burst_;
  Time next_ = Time::min();
};

}  // namespace polder::store
