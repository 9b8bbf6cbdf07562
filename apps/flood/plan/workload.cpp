#include "plan/workload.hpp"

namespace flood {
namespace {

constexpr Index kSamples = 128;        // along the longer side
constexpr double kDryCellWork = 0.04;  // skipping is cheap, but saves and rings are not free

}  // namespace

Workload::Workload(const Problem& problem)
    : spacing_(std::max(problem.rows, problem.columns) / kSamples + 1),
      columns_(problem.columns / spacing_ + 2) {
  const Index rows = problem.rows / spacing_ + 2;
  sums_.resize(rows * columns_);
  const auto middle = [&](Index sample, Index cells) {
    return std::min(sample * spacing_ - (spacing_ + 1) / 2, cells - 1);
  };
  for (Index row = 1; row < rows; ++row) {
    double in_row = 0;
    for (Index column = 1; column < columns_; ++column) {
      const double wetness = problem.wetness ? problem.wetness(middle(row, problem.rows),
                                                               middle(column, problem.columns))
                                             : 1;
      in_row += (kDryCellWork + (1 - kDryCellWork) * wetness) * spacing_ * spacing_;
      sums_[row * columns_ + column] = sums_[(row - 1) * columns_ + column] + in_row;
    }
  }
}

Workload::Place Workload::place_of(Index cell) const {
  return {cell / spacing_, static_cast<double>(cell % spacing_) / spacing_};
}

double Workload::north_west_of(const Place& row, const Place& column) const {
  const double* above = &sums_[row.sample * columns_ + column.sample];
  const double* below = above + columns_;
  return (1 - row.beyond) * (above[0] + column.beyond * (above[1] - above[0])) +
         row.beyond * (below[0] + column.beyond * (below[1] - below[0]));
}

double Workload::of(const Window& window) const {
  if (window.empty()) return 0;
  const Place top = place_of(window.top);
  const Place left = place_of(window.left);
  const Place bottom = place_of(window.bottom);
  const Place right = place_of(window.right);
  return north_west_of(bottom, right) - north_west_of(top, right) - north_west_of(bottom, left) +
         north_west_of(top, left);
}

}  // namespace flood
