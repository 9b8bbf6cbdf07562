#pragma once

#include "plan/partition.hpp"
#include "plan/workload.hpp"

namespace flood {

// What a pod would make of owning a window. Times are in steps of one wet cell.
class Estimate {
 public:
  Estimate(const Problem& problem, int workers, const Rhythm& rhythm);

  const Window& grid() const { return grid_; }

  // Strips with equal work over an epoch.
  PodPlan cut_into_strips(const Window& owned) const;

  struct EpochTime {
    double total = 0;
    double stepping = 0;  // without halos and the ring's transfer
  };
  EpochTime epoch_time(const Window& owned) const;

  // Of a step, on average over an epoch. Both are far quicker to work out than the epoch's time.
  double mean_work(const Window& owned) const;
  double work_to_north_and_south(const Window& owned) const;  // a part of the above

 private:
  Window grid_;
  Workload work_;
  int workers_;
  Rhythm rhythm_;
};

}  // namespace flood
