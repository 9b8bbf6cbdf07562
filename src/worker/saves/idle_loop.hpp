// After a take-over, 0.2.0 let the rounds pass idle that the predecessor had had beyond its save.
// That loop is in the journal of every later save of such a job, so the way back in must open it
// too.
#pragma once

#include "model/codec.hpp"
#include "worker/rounds/boundaries.hpp"

namespace polder::worker {

class IdleLoop {
 public:
  // A journal has the loop's count after each predecessor.
  core::Predecessor decode_predecessor(std::string_view saved) {
    core::Predecessor predecessor;
    std::tie(predecessor, count_) = decode<std::pair<core::Predecessor, Index>>(saved);
    return predecessor;
  }
  static std::string encode_predecessor(const core::Predecessor& predecessor) {
    return encode(std::pair(predecessor, Index{})).header;
  }

  // Before the program's first loop. It does nothing in any other job, nor a second time.
  void pass(auto& supersteps, Boundaries& boundaries) {
    if (count_ == 0) return;
    boundaries.hold_transfers(true);
    core::Iteration at =
        supersteps.open_loop(kJobLevel, std::exchange(count_, 0), {"take_over", 0});
    while (at.step != core::StepId{}) at = supersteps.end_superstep(at.step, core::Ending::kNext);
    boundaries.hold_transfers(false);
  }

 private:
  Index count_ = 0;
};

}  // namespace polder::worker
