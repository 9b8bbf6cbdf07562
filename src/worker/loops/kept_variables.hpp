// The variables that a program has named in keep(). They go into the loops' journals wherever the
// way back in leaves code out: at the start of a superstep that is not its loop's first, and at the
// end of a loop. So the code that runs again sees the values that it saw at first.
#pragma once

#include "worker/loops/loop_stack.hpp"

namespace polder::worker {

// Its functions throw UsageError.
class KeptVariables {
 public:
  enum class Moment : std::uint8_t { kStart, kAfterInnerLoop };

  explicit KeptVariables(LoopStack& loops) : loops_(loops) {}

  void add(core::Variable variable);
  void remove(const void* address);
  void end_superstep();  // removes those that the innermost superstep has added

  // Finds most of those whose function has returned. An inlined function leaves no such trace.
  void refuse_dead_ones() const;

  void record(Moment moment);
  void replay(Moment moment);

 private:
  struct Kept {
    core::Variable variable;
    std::size_t depth = 0;        // of the loops around its keep()
    const void* stack = nullptr;  // the top of the stack during that call
  };

  std::uint64_t source_of(Moment moment) const;

  LoopStack& loops_;
  std::vector<Kept> kept_;
  std::string values_;  // kept for its capacity
};

}  // namespace polder::worker
