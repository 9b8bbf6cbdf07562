#pragma once

#include <optional>
#include <utility>

#include "model/ids.hpp"

namespace polder {

using namespace std::chrono_literals;  // NOLINT: all of the protocol speaks in these

// Lets something happen at most once in a period. The first time is always allowed.
class Throttle {
 public:
  bool allows(Time now, Duration period) {
    if (now < next_) return false;
    next_ = now + period;
    return true;
  }
  void hold_until(Time time) { next_ = time; }
  void release() { next_ = Time::min(); }

 private:
  Time next_ = Time::min();
};

// Measures how long a condition has held without a break.
class ConditionTimer {
 public:
  Duration held(Time now, bool condition) {
    if (!condition || since_ == Time::max()) since_ = condition ? now : Time::max();
    return condition ? now - since_ : Duration::zero();
  }

 private:
  Time since_ = Time::max();
};

// Measures how long a value has stayed the same.
template <class Value>
class ChangeTimer {
 public:
  Duration age(const Value& value, Time now) {
    if (std::exchange(value_, value) != value) since_ = now;
    return now - since_;
  }

 private:
  std::optional<Value> value_;
  Time since_;
};

// How often standing messages are repeated.
inline constexpr Duration kHeartbeat = 100ms;

// How long a machine sleeps when only heartbeats are due. Each wake-up takes a worker's core, and
// finds its caches cold (journal/agent-cpu.md).
inline constexpr Duration kTurnAtEase = kHeartbeat / 2;

// How long a missing part of a round is waited for before it is first asked for.
inline constexpr Duration kPatience = 50ms;

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace polder
