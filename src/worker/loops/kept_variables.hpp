// The variables that a program has named in keep(). They go into the loops' journals wherever the
// way back in leaves code out: at the start of a superstep that is not its loop's first, and at the
// end of a loop. So the code that runs again sees the values that it saw at first.
#pragma once

#include <map>

#include "worker/loops/loop_stack.hpp"

namespace polder::worker {

// Its functions throw UsageError.
class KeptVariables {
 public:
  enum class Moment : std::uint8_t { kStart, kAfterInnerLoop };

  explicit KeptVariables(LoopStack& loops) : loops_(loops) {}

  void add(core::Variable variable);
  void remove(const void* address);  // undoes one add()
  void remove_wholly(const void* address);
  void end_superstep();  // removes those that the innermost superstep has added

  // Finds most of those whose function has returned. An inlined function leaves no such trace.
  void refuse_dead_ones() const;

  void record(Moment moment);
  void replay(Moment moment);

 private:
  struct Kept {
    core::Variable variable;
    std::map<std::size_t, std::size_t> calls;  // of keep() that still hold, by the depth of loops
    const void* stack = nullptr;               // the top of the stack during that call
  };

  std::vector<Kept>::iterator find(const void* address);
  std::uint64_t source_of(Moment moment) const;

  LoopStack& loops_;
  std::vector<Kept> kept_;
  std::string values_;  // kept for its capacity
};

}  // namespace polder::worker
