#include "mpi/flood/expected_work.hpp"

#include <cmath>

namespace bench {
namespace {

constexpr Index kSamples = 192;  // on a side
constexpr double kDryCellWork = 0.02;
constexpr double kSentCellWork = 10;

bool is_wet(const flood::Problem& problem, Index row, Index column) {
  float depth = 0;
  problem.initial_depth({row, column, row + 1, column + 1}, {&depth, 1});
  const auto rains_here = [&](const flood::Rain& rain) { return rain.cells.contains(row, column); };
  return depth > 0 || std::ranges::any_of(problem.rains, rains_here);
}

}  // namespace

ExpectedWork::ExpectedWork(const flood::Problem& problem)
    : spacing_(problem.rows / kSamples + 1),
      corners_(problem.rows / spacing_ + 2),
      sums_(corners_ * corners_) {
  const auto middle = [&](Index corner) {
    return std::min(corner * spacing_ - (spacing_ + 1) / 2, problem.rows - 1);
  };
  const auto cells = static_cast<double>(spacing_ * spacing_);
  for (Index row = 1; row < corners_; ++row) {
    double in_row = 0;
    for (Index column = 1; column < corners_; ++column) {
      in_row += cells * (is_wet(problem, middle(row), middle(column)) ? 1 : kDryCellWork);
      sums_[row * corners_ + column] = sums_[(row - 1) * corners_ + column] + in_row;
    }
  }
}

double ExpectedWork::north_west_of(Index row, Index column) const {
  const auto beyond = [&](Index cell) {
    return static_cast<double>(cell % spacing_) / static_cast<double>(spacing_);
  };
  const double* above = &sums_[row / spacing_ * corners_ + column / spacing_];
  const double* below = above + corners_;
  return std::lerp(std::lerp(above[0], above[1], beyond(column)),
                   std::lerp(below[0], below[1], beyond(column)), beyond(row));
}

double ExpectedWork::operator()(const Box& box, int ranks) const {
  const double stepping =
      north_west_of(box.end[1], box.end[2]) - north_west_of(box.begin[1], box.end[2]) -
      north_west_of(box.end[1], box.begin[2]) + north_west_of(box.begin[1], box.begin[2]);
  const double edge = 4 * std::sqrt(static_cast<double>(box.size()) / ranks);
  return stepping / ranks + kSentCellWork * edge;
}

}  // namespace bench
