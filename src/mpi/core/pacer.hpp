// Tells which calls are followed by long work, from how long it took before.
//
// A boundary waits for all ranks. So a rank that sets to work while others still need a boundary or
// two makes them wait for that work, and then waits for theirs. With `if (even) Send, Recv else
// Recv, Send`, a step would take twice as long. A paced rank therefore sends off its messages
// before long work, and lets the others finish talking. image/job/pacing.hpp says why no result
// changes.
#pragma once

#include <cstdint>
#include <map>

namespace polder::mpi {

class Pacer {
 public:
  // A call is known by the last few things that the rank did: each a peer, or a call's name.
  void note(std::uint64_t event);
  bool is_long_work_next() const;

  void begin_work();
  void end_work();

 private:
  struct Work {
    std::uint64_t cycles = 0;  // since it was last judged
    unsigned count = 0;        // the same
    unsigned count_to_judge = 1;
    bool is_long = false;
  };

  std::uint64_t history_ = 0;
  std::map<std::uint64_t, Work> work_after_;  // by history
  Work* under_way_ = nullptr;
};

}  // namespace polder::mpi
