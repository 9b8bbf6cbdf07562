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

TEST(Basin, OfDeepPitsKeepsItsWater) {
  const Heights bed = pits(0);
  EXPECT_NEAR(Answer(basin(bed, lake_on(bed, -3.3, -13.7), 200)).imbalance(), 0, 1e-8);
}

// Such films kept the water in pits swinging for good.
TEST(Basin, IsNotDrivenByAFilmThatFallsIntoIt) {
  const auto speed_in_pond = [](double film_speed) {
    const std::array depths{0.01, 10.0, 10.0};
    const std::array speeds{film_speed, 0.5, 0.0};
    const Field none = field_of([](Index, Index) { return 0; });
    const Problem pond{
        .rows = 1,
        .columns = 3,
        .cell_size = 2,
        .bed = field_of([&](Index, Index column) { return -depths[column]; }),
        .initial_depth = field_of([&](Index, Index column) { return depths[column]; }),
        .earlier = {.east = field_of([&](Index, Index at) { return depths[at] * speeds[at]; }),
                    .south = none,
                    .east_velocity = field_of([&](Index, Index at) { return speeds[at]; }),
                    .south_velocity = none},
        .duration = 0.01,
        .time_step = 0.01};
    return Answer(pond).cells[1].east_velocity;
  };
  const double whole_momentum = 0.01 * 10 * 10 * 0.01 / (10 * 2);  // of the film, on the pond
  EXPECT_LT(speed_in_pond(10) - speed_in_pond(0.5), 2 * whole_momentum);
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
