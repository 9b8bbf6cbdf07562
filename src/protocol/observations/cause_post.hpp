// What all who handle the cause log share.
#pragma once

#include "protocol/context.hpp"

namespace polder {

// Values may be large, so all that carries them goes in the lane that its size calls for. One
// position's values are never parted, so this returns how long a repeat must wait for their size.
Duration send_cause(Context& context, const Contact& to, CauseMessage message);
void send_part(Context& context, const Contact& to, const PodCauses& causes, std::uint64_t from);

// Whether workers may still start from before some value that the last run has left.
inline bool replays_last_run(const Context& context) {
  const std::optional<CauseSource>& source = context.plan->causes;
  return source && context.decisions.recorded <= source->last;
}

// A machine repeats its Await far sooner, for as long as its worker waits.
inline constexpr Duration kWaiterGone = 3s;

// Repeats a question ever more slowly, since a large answer may be on its way.
class Reminder {
 public:
  // True for the first time that a question is asked, and whenever it is due again.
  bool is_due(Time now) {
    if (!asked_) asked_ = now;
    return repeating_.allows(now, std::clamp<Duration>(waited(now), kPatience, 1s));
  }
  Duration waited(Time now) const { return now - asked_.value_or(now); }
  bool is_waiting() const { return asked_.has_value(); }
  void put_off(Time now, Duration delay) {
    if (delay > Duration()) repeating_.hold_until(now + std::max(delay, waited(now)));
  }
  void note_answer() { *this = {}; }

 private:
  std::optional<Time> asked_;
  Throttle repeating_;
};

// Whether a line or a Zarr write need not wait for its causes. An unprotected job keeps none, so it
// marks a log that its resume will find missing.
bool shows_at_once(Context& context);

}  // namespace polder
