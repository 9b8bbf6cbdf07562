#pragma once

#include <map>
#include <mutex>
#include <string>

#include "core/problem.hpp"

namespace flood {

// A step beyond a review may be taken again with other forcing. So what it refuses ends the job
// only once the step is certain. Any thread may call.
class PendingRefusal {
 public:
  // Throws the error if that step is certain.
  void note(Index step, const InputError& error) {
    const std::scoped_lock lock(mutex_);
    by_step_.try_emplace(step, error.what());
    throw_if_certain();
  }

  // No review is left before this step. Throws the first refusal of those before it.
  void confirm_before(Index end) {
    const std::scoped_lock lock(mutex_);
    certain_ = std::max(certain_, end);
    throw_if_certain();
  }

  // These steps are undone.
  void drop_from(Index first) {
    const std::scoped_lock lock(mutex_);
    by_step_.erase(by_step_.lower_bound(first), by_step_.end());
  }

 private:
  void throw_if_certain() const {
    if (!by_step_.empty() && by_step_.begin()->first < certain_)
      throw InputError(by_step_.begin()->second);
  }

  std::mutex mutex_;
  Index certain_ = 0;
  std::map<Index, std::string> by_step_;
};

}  // namespace flood
