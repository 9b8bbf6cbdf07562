// Keeps the layouts in the loops' journals, so that a program on its way back in is told the same
// tiles and owners as it was at first, and has the saved layouts when it arrives.
#pragma once

#include "worker/arrays/catalog.hpp"
#include "worker/loops/loop_stack.hpp"

namespace polder::worker {

// A superstep's layouts can differ from those before its loop at three moments. A job that changes
// no layout has no such entry.
class LayoutJournal {
 public:
  enum class Moment : std::uint8_t { kStart, kAfterInnerLoop, kAfterWait };

  LayoutJournal(Catalog& catalog, LoopStack& loops) : catalog_(catalog), loops_(loops) {}

  // If they have changed since the catalog had that count.
  void record(Moment moment, std::uint64_t count_before) {
    if (catalog_.relayout_count() == count_before) return;
    loops_.journal().record(source_of(moment), bytes_in(catalog_.save_layouts()));
  }

  void replay(Moment moment) {
    const std::optional<Bytes> saved = loops_.replay_if_next(source_of(moment));
    if (saved) catalog_.restore_layouts(chars_in(*saved));
  }

 private:
  std::uint64_t source_of(Moment moment) {
    return source_of_value(ValueKind::kLayouts, index(moment), loops_.loops_opened());
  }

  Catalog& catalog_;
  LoopStack& loops_;
};

}  // namespace polder::worker
