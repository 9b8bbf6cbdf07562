// No answer may depend on the time step, on how forcing is lumped, or on the depth of the water.
#include <gmock/gmock.h>

#include <cmath>

#include "answer.hpp"
#include "core/clock.hpp"

namespace flood {
namespace {

constexpr double kMillimetresAnHour = 0.001 / 3600;

double normal_depth(double flow, double slope) {
  return std::pow(0.03 * flow / std::sqrt(slope), 0.6);
}

// An inflow arrives at rest. Its water takes so many cells to reach the normal speed.
Index run_up(double flow, double depth, double slope, double cell) {
  const double height = std::max(7 * depth, 1.5 * std::pow(flow / depth, 2) / 9.81);
  return 5 + static_cast<Index>(height / slope / cell);
}

// What a refusal names, for a problem whose step is too long.
double advised_step(const Problem& problem) {
  try {
    run_serial(problem, nullptr);
  } catch (const InputError& error) {
    const std::string message = error.what();
    EXPECT_THAT(message, testing::HasSubstr("is unstable"));
    return std::stod(message.substr(message.rfind('=') + 1));
  }
  ADD_FAILURE() << "the step was taken";
  return *problem.time_step;
}

RainGrid even_grid(const Problem& problem, double rate) {
  return {problem.grid(),
          [](Index, Index) { return Pixel(); },
          {0, problem.duration},
          [rate](std::size_t, std::span<const PixelRun> runs) {
            std::vector<double> rates;
            for (const PixelRun& run : runs) rates.insert(rates.end(), run.count, rate);
            return rates;
          }};
}

Problem drawn_problem(std::uint64_t seed) {
  std::uint64_t draws = mix(seed);
  const auto draw = [&](double least, double most) {
    return least * std::pow(most / least, static_cast<double>(mix(++draws) % 1000) / 1000);
  };
  const double cell = draw(2, 30);
  const double begins = draw(200, 4000);
  const double rises = draw(15, 60) * cell;
  Problem problem = slope_of(draw(3e-4, 0.04), cell, 45, begins + 4 * rises + 100 * cell);
  problem.manning = static_cast<float>(draw(0.025, 0.08));
  problem.gauge_every = problem.duration / 20;
  const double rain = draw(5, 100) * kMillimetresAnHour;
  if (seed % 3 == 0) problem.rains = {{problem.grid(), Series::constant(rain)}};
  if (seed % 3 == 1) problem.rain_grids = {even_grid(problem, rain)};
  if (seed % 2 == 0) problem.infiltration = static_cast<float>(rain * draw(0.1, 0.8));
  return fed(problem, {{begins, begins + rises, begins + 4 * rises}, {0, draw(0.1, 2), 0}});
}

// A front passes a line within a step or two. So each discharge is held against those that the
// finer run has in the `near` reports on either side, of which it has `more` for each.
void expect_like_discharges(const Answer& chosen, const Answer& fine, Index more, Index near) {
  std::vector<double> flows;
  for (const Report& report : fine.reports) flows.push_back(report.discharges[0]);
  const double slack = 0.03 * std::ranges::max(flows);
  for (Index report = 0; report < std::ssize(chosen.reports); ++report) {
    const auto [least, most] =
        std::minmax_element(flows.begin() + std::max<Index>(report * more - near, 0),
                            flows.begin() + std::min(report * more + near + 1, std::ssize(flows)));
    EXPECT_GE(chosen.reports[report].discharges[0], *least - slack) << report;
    EXPECT_LE(chosen.reports[report].discharges[0], *most + slack) << report;
  }
}

TEST(TimeStep, TheChosenOneAgreesWithOneTenTimesShorter) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Problem problem = drawn_problem(seed);
    const Answer chosen(problem);
    const auto steps_per_report =
        static_cast<Index>(std::ceil(problem.gauge_every / chosen.mean_step));
    problem.gauge_every /= static_cast<double>(steps_per_report);
    problem.time_step = problem.gauge_every / 10;
    const Answer fine(problem);
    EXPECT_NEAR(chosen.imbalance(), 0, 6e-8);  // so few cells do not average their rounding
    for (Index cell = 0; cell < problem.columns; ++cell) {
      ASSERT_NEAR(chosen.cells[cell].greatest_depth / fine.cells[cell].greatest_depth, 1, 0.03)
          << cell;
    }
    expect_like_discharges(chosen, fine, steps_per_report, 1);
  }
}

TEST(TimeStep, FastFlowKeepsItsNormalDepth) {
  for (const double slope : {0.009, 0.012, 0.02, 0.03}) {  // Froude's number is 0.84 to 1.44
    for (const std::optional<double> step : {std::optional<double>(), std::optional(0.04)}) {
      Problem problem = fed(slope_of(slope, 2, 300, 1200), {{0, 600}, {0, 0.5}});
      problem.time_step = step;
      const Answer answer(problem);
      const double depth = normal_depth(0.5, slope);
      for (const FinalCell& cell : std::span(answer.cells).subspan(run_up(0.5, depth, slope, 2))) {
        ASSERT_NEAR(cell.greatest_depth / depth, 1, 0.02) << slope;
      }
    }
  }
}

// Froude's number is 0.6 to 12, and the depth from a 500th of a cell's fall to 130 times it.
TEST(SteepSlope, ASuddenFlowSettlesAtItsNormalDepth) {
  for (const double cell : {1, 30}) {
    for (const double slope : {0.01, 0.03, 0.12, 0.3}) {
      for (const auto& [flow, manning] :
           {std::pair(0.05, 0.04), {0.5, 0.02}, {8, 0.012}, {8, 0.02}}) {
        const double depth = normal_depth(flow * manning / 0.03, slope);
        const Index before = run_up(flow, depth, slope, cell);
        const double duration = (400 + 3 * before) * cell * depth / flow;
        Problem problem = fed(slope_of(slope, cell, before + 55, duration), Series::constant(flow));
        problem.manning = static_cast<float>(manning);
        const Answer answer(problem);
        // Beyond a Froude number of 1.5 the equations themselves make a front grow into a surge.
        const bool surges = flow / depth > 1.5 * std::sqrt(9.81 * depth);
        for (const FinalCell& one : std::span(answer.cells).subspan(before, 50)) {
          ASSERT_NEAR(one.depth / depth, 1, 0.02) << cell << " " << slope << " " << flow;
          ASSERT_LT(one.greatest_depth / depth, surges ? 1.2 : 1.02)
              << cell << " " << slope << " " << flow;
        }
      }
    }
  }
}

TEST(SteepSlope, AWeirIsNone) {
  Problem problem = fed(slope_of(0, 2, 60, 3000), Series::constant(2));
  problem.bed = field_of([](Index, Index column) { return 3 * (column == 30) - 0.002 * column; });
  const double head = Answer(problem).cells[29].depth - 3;
  EXPECT_NEAR(2 / (1.705 * std::pow(head, 1.5)), 1, 0.02);
}

TEST(SteepSlope, HasItsNormalDepthInEveryDirection) {
  constexpr Index kCells = 100;
  for (const Edge edge : {Edge::kEast, Edge::kSouth, Edge::kWest, Edge::kNorth}) {
    const bool is_row = edge == Edge::kEast || edge == Edge::kWest;
    const bool is_forward = edge == Edge::kEast || edge == Edge::kSouth;
    const Index row = is_row || is_forward ? 0 : kCells - 1;
    const Index column = !is_row || is_forward ? 0 : kCells - 1;
    const Answer answer(
        {.rows = is_row ? 1 : kCells,
         .columns = is_row ? kCells : 1,
         .cell_size = 1,
         .bed = field_of([=](Index y, Index x) { return (is_forward ? -0.1 : 0.1) * (y + x); }),
         .duration = 100,
         .inflows = {{{{row, column, row + 1, column + 1}}, Series::constant(2)}},
         .outflows = {edge}});
    const Index before = run_up(2, normal_depth(2, 0.1), 0.1, 1);
    for (const FinalCell& one :
         std::span(answer.cells).subspan(is_forward ? before : 5, kCells - before - 5)) {
      ASSERT_NEAR(one.greatest_depth / normal_depth(2, 0.1), 1, 0.01);
    }
  }
}

TEST(SteepSlope, BelowACrestDrawsNoMoreOverIt) {
  const auto pond_behind = [](double back_slope) {
    Problem problem = fed(slope_of(0, 2, 40, 1500), Series::constant(1));
    problem.bed = field_of(
        [=](Index, Index column) { return column < 20 ? -2 : -2 * back_slope * (column - 20); });
    return Answer(problem).cells[10].depth;
  };
  EXPECT_NEAR(pond_behind(0.5), pond_behind(0.05), 0.002);
}

TEST(SteepSlope, RaisesNoFalseWavesInTheLakeAtItsFoot) {
  for (const double slope : {0.03, 0.1, 0.3}) {
    Problem problem = fed(slope_of(slope, 1, 60, 100), Series::constant(2));
    problem.outflows.clear();
    problem.initial_level = static_cast<float>(-30 * slope);
    const Answer answer(problem);
    for (Index column = 40; column < 59; ++column) {
      ASSERT_NEAR(answer.cells[column].depth + slope * (59 - column), answer.cells[59].depth, 0.05)
          << slope;
    }
  }
}

TEST(SteepSlope, RefusesALongStepWithOneThatDoes) {
  Problem problem = fed(slope_of(0.3, 2, 60, 60), Series::constant(1));
  problem.manning = 0.012F;
  problem.time_step = 0.2;
  problem.time_step = advised_step(problem);
  EXPECT_NEAR(Answer(problem).cells[50].depth / normal_depth(0.012 / 0.03, 0.3), 1, 0.01);
}

TEST(TimeStep, TheChosenOneDoesNotBackUpAWeir) {
  Problem problem = fed(slope_of(0, 10, 60, 8000), Series::constant(2));
  problem.bed = field_of([](Index, Index column) { return (column == 30) - 0.01 * column; });
  const float chosen = Answer(problem).cells[28].depth;
  problem.time_step = 0.1;
  EXPECT_NEAR(chosen / Answer(problem).cells[28].depth, 1, 0.01);
}

TEST(TimeStep, AGivenOneThatACurrentMakesUnstableIsRefusedWithOneThatDoes) {
  Problem problem = fed(slope_of(0.005, 10, 100, 6000), {{0, 2000}, {0, 2.357}});
  problem.time_step = 1.5;
  problem.time_step = advised_step(problem);
  EXPECT_NEAR(Answer(problem).cells[50].depth, 1, 0.01);
}

TEST(TimeStep, GivenOnesDoNotDependOnTheDuration) {
  for (const double gauge_every : {0, 100}) {
    const Problem shorter{.duration = 250, .time_step = 0.7, .gauge_every = gauge_every};
    Problem longer = shorter;
    longer.duration = 333;
    Clock one(shorter);
    Clock other(longer);
    while (one.time() < 249) ASSERT_EQ(one.next(shorter).length, other.next(longer).length);
    while (!one.finished(shorter)) one.next(shorter);
    EXPECT_EQ(one.steps(), fixed_step_count(shorter));
  }
}

TEST(Outflow, KeepsAGentleRiverAtItsNormalDepth) {
  for (const double slope : {1e-4, 3e-4}) {
    const Answer answer(fed(slope_of(slope, 20, 50, 60'000), Series::constant(1)));
    for (const FinalCell& cell : std::span(answer.cells).subspan(1)) {
      ASSERT_NEAR(cell.depth / normal_depth(1, slope), 1, 0.005) << slope;
    }
  }
}

TEST(Forcing, LosesNothingOnDeepWater) {
  for (const float depth : {10.0F, 20.0F, 70.0F}) {
    Problem lake = fed(slope_of(0, 10, 8, 36'000), Series::constant(80 * kMillimetresAnHour));
    lake.outflows.clear();
    lake.initial_level = depth;
    lake.rains = {{lake.grid(), Series::constant(5 * kMillimetresAnHour)}};
    lake.rain_grids = {even_grid(lake, 3 * kMillimetresAnHour)};
    lake.infiltration = 2 * kMillimetresAnHour;
    const Answer answer(lake);
    EXPECT_NEAR(answer.cells[4].depth - depth, 0.07, 5e-4) << depth;
    EXPECT_NEAR(answer.imbalance(), 0, 1e-9) << depth;
  }
}

TEST(Forcing, GroundThatTakesAllTheRainStaysDry) {
  Problem problem = slope_of(0.01, 30, 20, 7200);
  problem.rains = {{problem.grid(), Series::constant(50 * kMillimetresAnHour)}};
  problem.infiltration = 60 * kMillimetresAnHour;
  for (const FinalCell& cell : Answer(problem).cells) ASSERT_LT(cell.greatest_depth, 1e-5);
}

TEST(Forcing, SteadyRunoffIsWhatFallsAndDoesNotSoakAway) {
  for (const double soaks : {0, 30}) {
    Problem problem = slope_of(0.02, 30, 5, 18'000);
    problem.rain_grids = {even_grid(problem, 50 * kMillimetresAnHour)};
    problem.infiltration = static_cast<float>(soaks * kMillimetresAnHour);
    const double due = (50 - soaks) * kMillimetresAnHour * 4 * 30 * 30;
    EXPECT_NEAR(Answer(problem).reports.back().discharges[0] / due, 1, 0.01) << soaks;
  }
}

}  // namespace
}  // namespace flood
