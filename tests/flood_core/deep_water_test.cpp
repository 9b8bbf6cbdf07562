// A few deep cells do not set everybody's step.
#include <gtest/gtest.h>

#include <cmath>

#include "answer.hpp"
#include "core/first_evidence.hpp"
#include "core/reference.hpp"

namespace flood {
namespace {

Problem bay_with_bowl(double deepest) {
  return bay([=](Index row, Index column) {
    const double more = 500 * std::exp(-std::pow(column - 25, 2) / 15 - std::pow(row - 25, 2) / 8);
    return more > 0.01 ? std::min(5 + more, deepest) : 0;
  });
}

// Of 2 m/s, from north to south.
Problem with_current(Problem problem) {
  problem.levels = {{.edge = Edge::kNorth, .points = {{Series{{0, 300}, {0, 0.8}}}}},
                    {.edge = Edge::kSouth, .points = {{Series::constant(0)}}}};
  return problem;
}

double worst_of(const Answer& answer, const auto& error) {
  double worst = 0;
  for (std::size_t at = 0; at < answer.cells.size(); ++at) {
    if (answer.cells[at].bed < 0)
      worst = std::max<double>(worst, std::abs(error(answer.cells[at], at)));
  }
  return worst;
}

TEST(DeepWater, HasThePeaksOfOneStepForAllInFarFewerSteps) {
  const Problem trench =
      bay([](Index row, Index column) { return std::abs(row - column) < 2 && row < 30 ? 500 : 0; });
  for (Problem problem : {trench, bay_with_deeps(), with_current(bay_with_bowl(500))}) {
    const Answer local(problem);
    problem.time_step = 0.17;
    const Answer common(problem);
    EXPECT_GT(local.mean_step, 6 * common.mean_step);
    EXPECT_LT(worst_of(local,
                       [&](const FinalCell& cell, std::size_t at) {
                         return cell.greatest_depth - common.cells[at].greatest_depth;
                       }),
              0.014);
  }
}

TEST(DeepWater, OnlyTheGroundOfATrenchReadsFar) {
  const Problem problem = bay_with_bowl(500);
  const Window grid = problem.grid();
  Reference start(problem);
  const Plane<const float> depth = start.water().depth.part(grid);
  const scheme::DeepWater deep =
      Clock::from(problem, first_evidence(problem, depth), {}, {start.ground().bed, depth, grid})
          .deep_water(problem);
  ASSERT_GT(deep.short_steps, 1);
  const Model model(problem);
  for_each_cell(grid, [&](Index row, Index column) {
    const float share = *depth.at(row, column) / deep.common_depth;
    if (share > 0.95F && share < 1) return;
    EXPECT_EQ(model.may_be_deep(deep, start.ground(), {row, column, row + 1, column + 1}),
              share >= 1);
  });
}

TEST(DeepWater, AtAnOutflowTakesNoShortSteps) {
  Problem problem = bay_with_deeps();
  problem.levels = {};
  problem.duration = 100;
  problem.outflows = {Edge::kNorth};
  problem.outflows[0].slope = 1e-9F;
  EXPECT_GT(Answer(problem).mean_step, 1);
  problem.outflows[0].edge = Edge::kWest;
  EXPECT_LT(Answer(problem).mean_step, 0.2);
}

TEST(DeepWater, KeepsItsWaterAndGainsNoEnergyWithoutFriction) {
  Problem problem = bay_with_deeps();
  problem.levels = {};
  problem.manning = 1e-4F;
  problem.duration = 10'000;
  problem.inflows = {{{{5, 5, 25, 25}}, Series{{0, 50, 100}, {0, 500, 0}}}};
  const Answer answer(problem);
  EXPECT_GT(answer.mean_step, 1.5);
  EXPECT_NEAR(answer.imbalance(), 0, 1e-8);
  EXPECT_LT(
      worst_of(answer, [](const FinalCell& cell, std::size_t) { return cell.bed + cell.depth; }),
      0.08);
}

TEST(DeepWater, ASteadyCurrentIntoAHollowDoesNotSwing) {
  for (const double deepest : {9, 500}) {
    Problem problem = with_current(bay_with_bowl(deepest));
    problem.duration = 2500;
    const Answer answer(problem);
    problem.duration += 1;
    const Answer later(problem);
    EXPECT_LT(worst_of(answer, [&](const FinalCell& cell,
                                   std::size_t at) { return cell.depth - later.cells[at].depth; }),
              0.003)
        << deepest;
  }
}

}  // namespace
}  // namespace flood
