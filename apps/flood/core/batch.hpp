#pragma once

#include <span>
#include <vector>

#include "core/sweep.hpp"

namespace flood {

// One step of some cells.
struct Task {
  Tick tick;
  Region region;
  Seam seam;  // with the rest of that step, if another task takes it
};

// How a block takes several tasks while its rows are in cache, although its neighbours need its
// edge rows after each one.
//
// A batch of N tasks has N turns. In turn n the block's top and bottom edges take task n, and band
// n of the rows between them takes all N tasks. Each task cuts the block a little differently, so
// that no part ever needs a step that its neighbour has yet to take. Here N is 3, and each part is
// marked with its turn:
//
//            top edge     band 0        band 1         band 2     bottom edge
//   task 2   22222|00000000000|111111111111111|22222222222222222222|22
//   task 1   111|00000000000000|111111111111111|22222222222222222|1111
//   task 0   0|00000000000000000|111111111111111|22222222222222|000000
//
// The cuts and their seams are in `store`. Between turns, it and the water hold the whole state.
// After the last turn the water alone does, just as if the tasks had been taken one by one.
class Batch {
 public:
  // The most tasks that pay in one batch. It depends on nothing but the block, because a batch may
  // be saved on one machine and finished on another.
  static Index most_tasks(const Window& block);
  static Index store_size(const Window& block);

  Batch(const Window& block, std::vector<Task> tasks, float* store);

  Index size() const { return std::ssize(tasks_); }

  // Shares out the work among the bands, by where the water is. Call it before the first band.
  void cut_bands(const Water& water) const;

  // In the order in which they must be taken, the edges first.
  std::vector<Pass> edges(Index turn) const;
  std::vector<Pass> band(Index turn) const;

 private:
  Index cut(Index task, Index number) const;
  void join(Pass& pass, Index task, Index number, bool is_upper) const;
  Pass pass(Index task, Index part) const;

  Window block_;
  std::vector<Task> tasks_;
  float* band_tops_;  // in the store: rows from the block's top, for the first task
  float* seams_;
};

}  // namespace flood
