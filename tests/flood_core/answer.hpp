#pragma once

#include "core/serial.hpp"
#include "kept_results.hpp"
#include "problems.hpp"

namespace flood {

struct Answer : Kept {
  explicit Answer(const Problem& problem) : Kept(room_for(problem)) {
    KeptResults results(problem, *this);
    const auto steps = static_cast<double>(run_serial(problem, &results).steps);
    mean_step = problem.duration / steps;
  }

  double imbalance() const {
    const Balance& end = reports.back().balance;
    const double entered = end.initial + end.inflow + end.rain;
    return (entered - end.outflow - end.infiltration - end.stored) / entered;
  }

  double mean_step;
};

// One row of cells that falls to an outflow, with a line two thirds of the way down.
inline Problem slope_of(double slope, double cell, Index columns, double duration) {
  return {.rows = 1,
          .columns = columns,
          .cell_size = cell,
          .bed = field_of([=](Index, Index column) { return -slope * cell * column; }),
          .duration = duration,
          .outflows = {Edge::kEast},
          .lines = {{.faces = {{0, 2 * columns / 3}}, .bounds = {0, 0, 1, columns}}}};
}

// In m2/s.
inline Problem fed(Problem problem, Series flow) {
  for (double& value : flow.values) value *= problem.cell_size;
  problem.inflows = {{{{0, 0, 1, 1}}, flow}};
  return problem;
}

}  // namespace flood
