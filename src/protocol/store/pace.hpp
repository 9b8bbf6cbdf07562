// Lets a burst of work pass at once, and then holds it to a steady rate.
#pragma once

#include <algorithm>

#include "model/ids.hpp"

namespace polder::store {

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
