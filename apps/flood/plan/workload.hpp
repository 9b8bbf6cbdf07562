#pragma once

#include <vector>

#include "core/problem.hpp"

namespace flood {

// A guess at the time that a step of any window takes, in wet cells.
class Workload {
 public:
  explicit Workload(const Problem& problem);

  double of(const Window& window) const;  // inside the grid

 private:
  struct Place {
    Index sample = 0;
    double beyond = 0;  // how far towards the next
  };

  Place place_of(Index cell) const;
  double north_west_of(const Place& row, const Place& column) const;

  Index spacing_;             // cells between samples
  Index columns_;             // of `sums_`
  std::vector<double> sums_;  // for each corner between samples, the work north-west of it
};

}  // namespace flood
