// The tiles that views show in a reprise. What is written to them is dropped.
//
// Any superstep may turn out to leave its loop, so a small tile that it views is copied into its
// journal before it changes. For a large one that would cost too much, in each step and in saves.
// Its stand-in has the values of the save, which are at least of the kind that the program expects.
#pragma once

#include <deque>
#include <map>

#include "worker/arrays/catalog.hpp"
#include "worker/arrays/id_set.hpp"
#include "worker/loops/loop_stack.hpp"

namespace polder::worker {

class StandIns {
 public:
  StandIns(Catalog& catalog, LoopStack& loops, const Snapshot& save)
      : catalog_(catalog), loops_(loops), save_(save) {}

  // In the first execution.
  void note_view(core::ArrayId array, core::ViewMode mode);
  void keep_viewed();  // before a boundary, if the superstep may yet leave its loop

  Tile& tile(SharedArray& array);  // in a reprise

  void pass_boundary();  // in both, as is the next
  void end_superstep();

 private:
  void keep(core::ArrayId array);

  Catalog& catalog_;
  LoopStack& loops_;
  const Snapshot& save_;
  IdSet<core::ArrayId> viewed_;  // like the next two, since the last boundary
  IdSet<core::ArrayId> kept_;
  std::map<core::ArrayId, Tile*> shown_;
  std::deque<Tile> tiles_;
};

}  // namespace polder::worker
