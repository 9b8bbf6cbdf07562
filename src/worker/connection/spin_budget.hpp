// How long a worker with a core of its own may spin before it sleeps.
#pragma once

#include <algorithm>

#include "model/table.hpp"

namespace polder::worker {

// A virtual core that sleeps in every step computes more slowly afterwards. But where steps are
// nearly empty, the agents need the cores more. So a worker earns its spinning by computing.
class SpinBudget {
 public:
  static constexpr Duration kLeastWork = std::chrono::microseconds(60);
  static constexpr Duration kMost = std::chrono::milliseconds(20);

  Duration left() const { return left_; }

  // `work` is the CPU time used between two waits.
  void earn(Duration work) {
    if (work >= kLeastWork) left_ = std::min(left_ + work, kMost);
  }

  void spend(Duration wait) { left_ -= std::min(wait, left_); }

 private:
  Duration left_{};
};

}  // namespace polder::worker
