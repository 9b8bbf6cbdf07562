// For measuring another's silence. While this process is suspended, as by Slurm, it can hear
// nothing, so that time does not count.
#pragma once

#include <algorithm>
#include <utility>

#include "model/ids.hpp"

namespace polder::remote {

class AwakeClock {
 public:
  // Whoever reads it less often than this finds it slow.
  static constexpr Duration kLongestTick = std::chrono::seconds(1);

  Time now() const {
    const Time real = Time::clock::now();
    return awake_ += std::min<Duration>(real - std::exchange(read_, real), kLongestTick);
  }

 private:
  mutable Time read_ = Time::clock::now();
  mutable Time awake_ = read_;
};

}  // namespace polder::remote
