// A dam breaks in a closed basin of random ground.
#include <gtest/gtest.h>

#include <cmath>

#include "answer.hpp"

namespace flood {
namespace {

constexpr Index kSide = 30;

using Heights = std::function<double(Index row, Index column)>;

double draw(std::uint64_t seed, Index row, Index column) {
  return static_cast<double>(mix(mix(mix(seed) + row) + column) % 1000) / 1000;
}

Heights pits(std::uint64_t seed) {
  return [=](Index row, Index column) { return 1 - 21 * draw(seed, row, column); };
}

Heights houses(std::uint64_t seed) {
  return [=](Index row, Index column) {
    return 0.3 * draw(seed, row, column) + (draw(~seed, row, column) < 0.2 ? 4 : 0);
  };
}

Heights lake_on(const Heights& bed, double high, double low) {
  return [=](Index row, Index column) { return (column >= 20 ? high : low) - bed(row, column); };
}

Problem basin(const Heights& bed, const Heights& depth, double duration) {
  return {.rows = kSide,
          .columns = kSide,
          .cell_size = 2,
          .bed = field_of(bed),
          .manning = 0.01F,
          .initial_depth = field_of(depth),
          .duration = duration,
          .hazard = Hazard::kProduct};
}

TEST(Basin, OfDeepPitsComesNearlyToRest) {
  for (std::uint64_t seed = 0; seed < 2; ++seed) {
    const Heights bed = pits(seed);
    const Answer first(basin(bed, lake_on(bed, -3.3, -13.7), 1000));
    const Answer later(basin(bed, lake_on(bed, -3.3, -13.7), 1003));
    for (Index cell = 0; cell < kSide * kSide; ++cell) {
      ASSERT_NEAR(first.cells[cell].depth, later.cells[cell].depth, 0.1) << seed << " " << cell;
    }
    EXPECT_NEAR(first.imbalance(), 0, 1e-8) << seed;
  }
}

TEST(Basin, OfHousesHasNoWaterFasterThanAFrontOnADryBed) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    const Heights bed = houses(seed);
    for (const FinalCell& cell : Answer(basin(bed, lake_on(bed, 2.3, 0.1), 60)).cells) {
      ASSERT_LT(cell.greatest_speed, 2 * std::sqrt(9.81 * 2.3)) << seed;
    }
  }
}

TEST(Basin, HasTheSameBitsWhenItIsTurned) {
  const auto turned = [](const Heights& heights) {
    return [=](Index row, Index column) { return heights(column, kSide - 1 - row); };
  };
  for (const Heights& bed : {houses(1), pits(1)}) {
    const Heights depth = lake_on(bed, 2.3, 0.1);
    const Answer plain(basin(bed, depth, 100));
    const Answer other(basin(turned(bed), turned(depth), 100));
    for_each_cell({0, 0, kSide, kSide}, [&](Index row, Index column) {
      ASSERT_EQ(other.cells[row * kSide + column].depth,
                plain.cells[column * kSide + kSide - 1 - row].depth);
    });
  }
}

}  // namespace
}  // namespace flood
