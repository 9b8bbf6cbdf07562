#include "plan/rehearsal.hpp"

#include <gtest/gtest.h>

#include "core/kernel.hpp"
#include "plan/partition.hpp"
#include "problems.hpp"

namespace flood {
namespace {

Problem guessed(const Problem& problem, int shares = 1) {
  std::vector<float> sample;
  for (int share = 0; share < shares; ++share) {
    std::ranges::copy(read_sample(problem, share, shares), std::back_inserter(sample));
  }
  return rehearsed(problem, sample);
}

std::vector<float> all_wetness(const Problem& problem) {
  std::vector<float> values(problem.grid().size());
  field_of(problem.wetness)(problem.grid(), values);
  return values;
}

// Dry and flat, with a river that ends in a pit a quarter as wide as the grid.
Problem pit(Index cells) {
  Problem problem{.rows = cells, .columns = cells, .cell_size = 2, .duration = 2000};
  problem.bed = field_of(
      [cells](Index row, Index column) { return std::max(row, column) < cells / 4 ? -5 : 0; });
  const double discharge = 1e-4 * static_cast<double>(problem.grid().size());
  problem.inflows = {{{{9, 9, 10, 10}}, Series::constant(discharge)}};
  return problem;
}

TEST(Rehearsal, FindsWaterThatIsNotThereAtTheStart) {
  const Problem problem = guessed(pit(800));
  EXPECT_GT(problem.wetness(100, 100), 0.8);
  EXPECT_LT(problem.wetness(100, 300), 0.1);
  EXPECT_LT(problem.wetness(799, 799), 0.1);
}

TEST(Rehearsal, KeepsARiverThatEntersAmongWalls) {
  Problem problem = pit(800);
  problem.bed = field_of([](Index row, Index column) {
    if (row < 14 && column < 14 && row != 9) return double{kWall};
    return std::max(row, column) < 200 ? -5.0 : 0.0;
  });
  EXPECT_GT(guessed(problem).wetness(100, 100), 0.8);
}

TEST(Rehearsal, IsTheSameForAnySharesAndVectors) {
  for (const Index cells : {9, 301}) {
    const Problem problem = crowded_basin(cells, 2000);
    const std::vector<float> expected = all_wetness(guessed(problem));
    int shares = 1;
    for (const std::string& vectors : kernel::instruction_sets()) {
      kernel::use_instruction_set(vectors);
      EXPECT_EQ(all_wetness(guessed(problem, shares += 5)), expected) << vectors;
    }
  }
}

TEST(Rehearsal, ReadsFewCellsOfAHugeTerrain) {
  Problem problem = pit(1'000'000);
  std::size_t read = 0;
  problem.bed = field_of([&read](Index, Index) { return ++read % 2; });
  guessed(problem, 7);
  EXPECT_EQ(read, 128 * 128);
}

TEST(Rehearsal, NobodyOwnsMuchMoreThanTwiceAnEvenShare) {
  const Problem problem = guessed(pit(4000));
  std::size_t most = 0;
  for (const PodPlan& pod : partition(problem, 8, 6, {20, 6})) {
    for (int worker = 0; worker < 6; ++worker) most = std::max(most, pod.owned_by(worker).size());
  }
  EXPECT_GT(most, 1.2 * 4000 * 4000 / 48);
  EXPECT_LT(most, 2.1 * 4000 * 4000 / 48);
}

TEST(Rehearsal, GivesUpOnAForecastOfCenturies) {
  Problem problem = pit(400);
  problem.duration = 1e10;
  problem.inflows.clear();
  EXPECT_GT(guessed(problem).wetness(399, 399), 0.99);
}

}  // namespace
}  // namespace flood
