#pragma once

#include <vector>

#include "common/box.hpp"
#include "core/problem.hpp"

namespace bench {

// A guess at the time of a step, in wet cells, from where there is water or rain at the start.
class ExpectedWork {
 public:
  explicit ExpectedWork(const flood::Problem& problem);

  // For each of so many ranks that share the box.
  double operator()(const Box& box, int ranks) const;

 private:
  double north_west_of(Index row, Index column) const;

  Index spacing_;             // cells between samples
  Index corners_;             // between samples, on a side
  std::vector<double> sums_;  // for each corner, the work north-west of it
};

}  // namespace bench
