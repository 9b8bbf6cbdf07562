// Known answers, from the plain reference. The other tests tie every faster path to its bits.
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "core/clock.hpp"
#include "core/serial.hpp"
#include "kept_results.hpp"
#include "problems.hpp"

namespace flood {
namespace {

struct Outcome {
  explicit Outcome(const Problem& problem) {
    Kept kept = room_for(problem);
    KeptResults results(problem, kept);
    summary = run_serial(problem, &results);
    reports = kept.reports;
    for (const FinalCell& cell : kept.cells) {
      depth.push_back(cell.depth);
      greatest.push_back(cell.greatest_depth);
    }
  }

  double imbalance() const {
    const Balance& end = reports.back().balance;
    const double entered = end.initial + end.inflow + end.rain + std::max(end.level, 0.0);
    return (end.initial + end.inflow + end.rain + end.level - end.outflow - end.stored) / entered;
  }

  std::vector<Report> reports;
  std::vector<float> depth;
  std::vector<float> greatest;
  Summary summary;
};

double bumps(Index row, Index column) { return std::sin(0.4 * row) * std::cos(0.3 * column); }

double flat(Index, Index) { return 0; }

// Each runs with a step of its own, and with a chosen one.
class Analytic : public testing::TestWithParam<bool> {
 protected:
  static std::optional<double> step(double given) {
    return GetParam() ? std::optional(given) : std::nullopt;
  }
};

INSTANTIATE_TEST_SUITE_P(Step, Analytic, testing::Bool(),
                         [](const auto& given) { return given.param ? "Given" : "Chosen"; });

TEST_P(Analytic, ALakeAtRestStaysAtRest) {
  const Problem lake{.rows = 40,
                     .columns = 50,
                     .cell_size = 2,
                     .bed = field_of(bumps),
                     .initial_level = 0.3F,
                     .duration = 300,
                     .time_step = step(0.2)};
  const Outcome outcome(lake);
  for (Index cell = 0; cell < lake.rows * lake.columns; ++cell) {
    const double bed = bumps(cell / lake.columns, cell % lake.columns);
    ASSERT_NEAR(outcome.depth[cell], std::max(0.3 - bed, 0.0), 1e-5);
  }
}

TEST_P(Analytic, SteadyFlowOnASlopeHasManningsDepth) {
  constexpr double kSlope = 0.002;
  constexpr double kFlow = 0.5;
  const Outcome outcome({.rows = 3,
                         .columns = 200,
                         .cell_size = 5,
                         .bed = field_of([](Index, Index column) { return -kSlope * 5 * column; }),
                         .manning = 0.03F,
                         .duration = 6000,
                         .time_step = step(0.5),
                         .inflows = {{{{0, 0, 3, 1}}, Series::constant(kFlow * 15)}},
                         .outflows = {Edge::kEast}});
  const double expected = std::pow(0.03 * kFlow / std::sqrt(kSlope), 0.6);
  for (Index column = 20; column < 180; ++column) {
    ASSERT_NEAR(outcome.depth[200 + column], expected, 0.01 * expected) << column;
  }
  EXPECT_NEAR(outcome.imbalance(), 0, 1e-8);
}

TEST_P(Analytic, HuntersWaveAdvancesOverAPlain) {
  const auto exact = [](double x, double time) {
    return std::pow(7.0 / 3 * 0.03 * 0.03 * std::max(time - x, 0.0), 3.0 / 7);
  };
  Series level;
  for (double time = 0; time <= 3600; time += 5) {
    level.times.push_back(time);
    level.values.push_back(exact(0, time) + 1 / (2 * 9.81));  // still water has the whole head
  }
  const auto error_on = [&](double cell) {
    const auto columns = static_cast<Index>(5000 / cell);
    const Outcome outcome({.rows = 1,
                           .columns = columns,
                           .cell_size = cell,
                           .bed = field_of(flat),
                           .manning = 0.03F,
                           .duration = 3600,
                           .time_step = step(cell / 25),
                           .levels = {{.edge = Edge::kWest, .points = {{level}}}}});
    double squares = 0;
    for (Index column = 0; column < columns; ++column) {
      squares += std::pow(outcome.depth[column] - exact(cell * column, 3600), 2);
    }
    return std::sqrt(squares / columns);
  };
  EXPECT_LT(error_on(50), 0.05);
  EXPECT_LT(error_on(25), 0.05);
}

TEST_P(Analytic, FastFlowHasManningsDepth) {
  const Outcome outcome({.rows = 200,
                         .columns = 1,
                         .cell_size = 5,
                         .bed = field_of([](Index row, Index) { return 0.05 * row; }),
                         .duration = 3000,
                         .time_step = step(0.25),
                         .inflows = {{{{199, 0, 200, 1}}, Series::constant(2.5)}},
                         .outflows = {Edge::kNorth}});
  const double expected = std::pow(0.03 * 0.5 / std::sqrt(0.01), 0.6);  // Froude's number is 0.88
  for (Index row = 20; row < 180; ++row) ASSERT_NEAR(outcome.depth[row] / expected, 1, 0.01) << row;
}

// Friction that lags a step behind the flow swings by a quarter here.
TEST_P(Analytic, RainRunsSteadilyDownASteepHill) {
  constexpr double kRate = 0.05 / 3600;
  const Outcome outcome({.rows = 1,
                         .columns = 100,
                         .cell_size = 10,
                         .bed = field_of([](Index, Index column) { return -column; }),
                         .manning = 0.05F,
                         .duration = 20'000,
                         .time_step = step(3),
                         .outflows = {Edge::kEast},
                         .rains = {{{0, 0, 1, 100}, Series::constant(kRate)}}});
  for (Index column = 10; column < 90; ++column) {
    const double expected = std::pow(0.05 * kRate * 10 * (column + 1) / std::sqrt(0.1), 0.6);
    const double limit = column < 20 ? 0.013 : 0.01;  // the error is of first order
    ASSERT_NEAR(outcome.depth[column] / expected, 1, limit) << column;
    ASSERT_NEAR(outcome.greatest[column] / expected, 1, limit) << column;
  }
}

TEST_P(Analytic, AWaveThatEntersAtAHeldLevelKeepsItsHeight) {
  constexpr double kHeight = 0.05;
  constexpr Index kLength = 100;  // cells
  const double period = kLength * 10 / std::sqrt(9.81 * 5);
  Series level;
  for (double time = 0; time <= 4 * period; time += period / 200) {
    level.times.push_back(time);
    level.values.push_back(5 + kHeight * std::sin(2 * std::numbers::pi * time / period));
  }
  const Outcome outcome({.rows = 1,
                         .columns = 5 * kLength,
                         .cell_size = 10,
                         .bed = field_of(flat),
                         .manning = 0.01F,
                         .initial_level = 5.0F,
                         .duration = 4 * period,
                         .time_step = step(0.1),
                         .levels = {{.edge = Edge::kWest, .points = {{level}}}}});
  for (Index column = 0; column <= 3 * kLength; ++column) {
    ASSERT_NEAR((outcome.greatest[column] - 5) / kHeight, 1, 0.02) << column;
  }
}

// With no lead in the pressure, ripples stay all over this pond.
TEST_P(Analytic, LowFrictionBringsNoChequerboard) {
  constexpr Index kSide = 60;
  const Outcome outcome({.rows = kSide,
                         .columns = kSide,
                         .cell_size = 5,
                         .bed = field_of(flat),
                         .manning = 0.01F,
                         .initial_level = 1.0F,
                         .duration = 1000,
                         .time_step = step(0.5),
                         .inflows = {{{{20, 20, 21, 21}}, Series::constant(20)}}});
  for (Index row = 25; row < kSide; ++row) {
    for (Index column = 2; column + 2 < kSide; ++column) {
      const float* depth = &outcome.depth[row * kSide + column];
      // The height from cell to cell of what alternates. True waves add little to it.
      const double ripple =
          (depth[-2] + depth[2] - 4.0 * (depth[-1] + depth[1]) + 6.0 * depth[0]) / 8;
      ASSERT_NEAR(ripple, 0, 5e-4) << row << ", " << column;
    }
  }
}

// A short step adds little to a velocity, and moves little water.
TEST(Rounding, AShallowPondLevelsOutAtAShortStep) {
  const Outcome outcome(
      {.rows = 1,
       .columns = 100,
       .cell_size = 2,
       .bed = field_of(flat),
       .manning = 0.05F,
       .initial_depth = field_of([](Index, Index column) { return 0.016 + 8e-5 * column; }),
       .duration = 10'000,
       .time_step = 0.02});
  EXPECT_NEAR(outcome.depth.front(), outcome.depth.back(), 0.002);  // from 0.008
}

TEST(Balance, HoldsWithEveryKindOfForcing) {
  const Outcome outcome(crowded_basin(90, 2000));
  const Balance& end = outcome.reports.back().balance;
  EXPECT_GT(std::min({end.inflow, end.rain, end.outflow, std::abs(end.level)}), 0);
  EXPECT_NEAR(outcome.imbalance(), 0, 1e-8);
}

TEST(Balance, DrizzleOnDeepWaterIsNotRoundedAway) {
  constexpr double kRate = 0.001 / 3600;  // a step's rain is a twentieth of a float's spacing
  const Outcome outcome({.rows = 4,
                         .columns = 4,
                         .bed = field_of(flat),
                         .initial_level = 5.0F,
                         .duration = 3600,
                         .time_step = 0.05,
                         .rains = {{{0, 0, 4, 4}, Series::constant(kRate)}}});
  EXPECT_NEAR(outcome.depth[5], 5.001, 1e-6);
}

TEST(Clock, ChoosesStableStepsForRainOnDryHills) {
  const auto hills = [](Index row, Index column) {
    return 0.4 * std::abs(row - 30) + 0.2 * std::abs(column - 30) + bumps(row, column);
  };
  const Outcome outcome({.rows = 60,
                         .columns = 60,
                         .cell_size = 10,
                         .bed = field_of(hills),
                         .duration = 3600,
                         .gauge_every = 700,
                         .rains = {{{0, 0, 60, 60}, Series::constant(0.1 / 3600)}}});
  ASSERT_EQ(outcome.reports.size(), 7);
  EXPECT_EQ(outcome.reports[5].time, 3500);
  EXPECT_EQ(outcome.reports[6].time, 3600);
  EXPECT_NEAR(outcome.reports[6].balance.rain, 0.1 * 600 * 600, 1);
  EXPECT_NEAR(outcome.imbalance(), 0, 1e-8);
}

// No guess from the dry plain could foresee how deep the shaft gets.
TEST(Clock, TakesAPeriodAgainRatherThanFail) {
  const auto shaft = [](Index row, Index column) { return row == 5 && column == 9 ? -400 : 0; };
  const Outcome outcome({.rows = 10,
                         .columns = 12,
                         .cell_size = 2,
                         .bed = field_of(shaft),
                         .duration = 400,
                         .gauge_every = 10,
                         .inflows = {{{{5, 1, 6, 2}}, {{0, 200, 201}, {0, 0, 12}}}}});
  EXPECT_GT(outcome.summary.steps_taken_back, 0);
  EXPECT_LT(outcome.summary.steps_taken_back, outcome.summary.steps / 4);
  EXPECT_GT(outcome.depth[5 * 12 + 9], 400);
  EXPECT_NEAR(outcome.reports.back().balance.inflow, 12 * 199.5, 1e-3);
  EXPECT_NEAR(outcome.imbalance(), 0, 6e-8);  // the last bit of the one float that holds most
}

TEST(Clock, ReviewsSteadyWaterSeldomAndNearTheLimit) {
  const Problem sea{.cell_size = 10, .duration = 10'000};
  const Survey steady = survey_at_rest(10);
  Clock clock(sea, steady);
  Index reviews = 0;
  for (; !clock.finished(sea); ++reviews) {
    while (!clock.awaits_review())
      ASSERT_LT(clock.next(sea).length, 0.68 * 10 / std::sqrt(9.81 * 10));
    ASSERT_TRUE(clock.review(sea, steady));
  }
  EXPECT_LT(clock.steps(), 10'000 / (0.64 * 10 / std::sqrt(9.81 * 10)));
  EXPECT_GT(clock.steps() / reviews, 800);
}

}  // namespace
}  // namespace flood
