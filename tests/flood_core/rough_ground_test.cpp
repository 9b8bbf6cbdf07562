// Weirs pass what the closed form does, and hollows fill with no overshoot.
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "answer.hpp"

namespace flood {
namespace {

// In m2/s, over a broad crest, with the speed of approach.
double weir_flow(double head, double height) {
  double flow = 0;
  for (int round = 0; round < 100; ++round) {
    flow = 1.705 * std::pow(head + std::pow(flow / (head + height), 2) / (2 * 9.81), 1.5);
  }
  return flow;
}

// Cells along and across a line at this angle to the rows, which passes the given cell.
std::pair<double, double> turned(double degrees, double row, double column) {
  const double angle = degrees * std::numbers::pi / 180;
  return {column * std::cos(angle) + row * std::sin(angle),
          row * std::cos(angle) - column * std::sin(angle)};
}

TEST(Weir, HasTheHeadOfTheClosedFormAtAnyHeightAndRamp) {
  for (const auto& [height, rise] : {std::pair(2.0, 0.3), {2, 0.1}, {0.5, 0.5}, {0.2, 0.2}}) {
    for (const double head : {0.3, 1.0}) {
      Problem problem = fed(slope_of(0, 2, 50, 1500), Series::constant(weir_flow(head, height)));
      problem.manning = 0.005F;  // the closed form has no friction
      problem.bed = field_of([height = height, rise = rise](Index, Index column) {
        return column > 33 ? -0.1 * column
                           : std::max(0.0, height - rise * std::max<Index>(30 - column, 0));
      });
      EXPECT_NEAR((Answer(problem).cells[9].depth - height) / head, 1, 0.04)
          << height << " " << rise << " " << head;
    }
  }
}

// The flow in m2/s under a held level, in the middle `length` cells of a crest that crosses the
// grid. `height` goes by the cells beyond the crest's near edge, and along it.
double flow_over(double degrees, double length, double level,
                 const std::function<double(double beyond, double along)>& height) {
  constexpr Index kSide = 50;
  const auto place = [=](Index row, Index column) {
    return turned(degrees, row - 24.7, column - 24.7);
  };
  const Field river =
      field_of([=](Index row, Index column) { return place(row, column).first < -8; });
  Problem problem{.rows = kSide, .columns = kSide, .cell_size = 2, .manning = 0.02F};
  problem.bed =
      field_of([&](Index row, Index column) { return std::apply(height, place(row, column)); });
  problem.duration = 100;
  problem.levels = {{.mask = river, .points = {{Series::constant(level)}}}};
  problem.outflows = {Edge::kEast, Edge::kSouth};
  const Answer answer(problem);
  double flow = 0;
  for_each_cell({1, 1, kSide, kSide}, [&](Index row, Index column) {
    const auto [beyond, along] = place(row, column);
    if (beyond <= 0 || std::abs(along) >= length / 2) return;
    const Index cell = row * kSide + column;
    if (place(row, column - 1).first <= 0) flow += answer.cells[cell - 1].east;
    if (place(row - 1, column).first <= 0) flow += answer.cells[cell - kSide].south;
  });
  return flow / length;
}

TEST(Weir, AtAnAngleToTheGridPassesByItsTrueLength) {
  for (const double degrees : {10, 25, 45}) {
    for (const double rise : {9.0, 0.5}) {
      const double flow = flow_over(degrees, 30, 2.6, [=](double beyond, double) {
        return std::max(0.0, 2 - rise * std::max(std::abs(beyond) - 1, 0.0)) -
               0.1 * std::max(beyond, 0.0);
      });
      EXPECT_NEAR(flow / weir_flow(0.6, 2), 1, 0.1) << degrees << " " << rise;
    }
  }
}

TEST(Weir, PassesNoLessForAFallBehindIt) {
  const double flow = flow_over(20, 30, 1, [](double beyond, double) {
    return beyond <= 0 ? 0 : beyond < 1.5 ? 0.5 : -3 - 0.1 * beyond;
  });
  EXPECT_NEAR(flow / weir_flow(0.5, 0.5), 0.89, 0.09);  // as a second-order solver has it
}

// The grid may give it a face more or less.
TEST(Weir, HoldsBesideTheBanksOfANarrowChannel) {
  for (const double degrees : {20, 45}) {
    for (const double shift : {0.0, 0.3, 0.6}) {
      const double flow = flow_over(degrees, 6, 2, [=](double beyond, double along) {
        if (std::abs(along) >= 3) return 5.0;
        return beyond + shift <= 0 ? 0 : beyond + shift < 2 ? 1 : -0.3 * beyond;
      });
      EXPECT_NEAR(flow / weir_flow(1, 1), 1, 0.2) << degrees << " " << shift;
    }
  }
}

TEST(Weir, HoldsARiverOfOneCell) {
  Problem problem = slope_of(0, 5, 20, 200);
  problem.bed = field_of([](Index, Index column) { return column == 1 ? 1 : -0.3 * column; });
  problem.levels = {{.edge = Edge::kWest, .points = {{Series::constant(2)}}}};
  EXPECT_NEAR(Answer(problem).cells[1].east / 1.705, 1, 0.04);  // held water is still
}

// The share of critical flow that a breach passes, as its jet contracts. This and the next are the
// results of a second-order Godunov solver on finer cells.
constexpr double kContracted = 0.84;
constexpr double kBeforeAVan = 0.66;

// A levee of 3 m, sheer or with sides of about 1 in 3, on ground that is rough by 3 cm.
TEST(Breach, PassesAContractedJetAtAnAngleToTheGrid) {
  constexpr double kWidth = 12;
  for (const auto& [degrees, rise] : {std::pair(10.0, 0.7), {25, 9}, {45, 0.7}}) {
    const double flow =
        flow_over(degrees, 2 * kWidth, 1.5, [rise = rise](double beyond, double along) {
          const double levee = std::max(0.0, 3 - rise * std::max(std::abs(beyond) - 1, 0.0));
          return (std::abs(along) < kWidth / 2 ? 0 : levee) - 0.04 * std::max(beyond, 0.0) +
                 0.03 * std::sin(1000 * beyond * along);
        });
    EXPECT_NEAR(2 * flow / (1.705 * std::pow(1.5, 1.5)), kContracted, 0.06) << degrees;
  }
}

TEST(Breach, PassesTheSameBehindAPostAndInADip) {
  for (const auto& [post, sides] : {std::pair(3.0, 0.0), {0, 0.08}}) {
    const double flow =
        flow_over(0, 20, 1, [post = post, sides = sides](double beyond, double along) {
          const bool is_aside = std::abs(along) > 5;
          if (std::abs(beyond) < 2) return is_aside ? 3.0 : 0;
          if (beyond > 0) return -0.04 * beyond;
          return std::hypot(beyond + 13, along) < 1.2 ? post : is_aside ? sides : 0;
        });
    EXPECT_NEAR(2 * flow / 1.705, kContracted, 0.12) << post;
  }
}

TEST(Breach, PassesTheSameWithAHoleInTheTerrainBehindIt) {
  for (const double levee : {3.0, double{kWall}}) {
    const double flow = flow_over(0, 20, 1, [=](double beyond, double along) -> double {
      if (std::abs(beyond) < 2) return std::abs(along) > 5 ? levee : 0;
      if (std::abs(beyond - 8) < 1 && std::abs(along) < 3) return kWall;
      return -0.04 * std::max(beyond, 0.0);
    });
    EXPECT_NEAR(2 * flow / 1.705, kContracted, 0.06) << levee;
  }
}

TEST(Breach, PassesLessWithAVanInTheStreetBehindIt) {
  Problem problem{.rows = 50, .columns = 50, .cell_size = 2, .manning = 0.02F};
  problem.bed = field_of([](Index row, Index column) -> double {
    const double aside = std::abs(row - 24.5);
    if (aside > 5 && column >= 16 && column < 20) return kWall;
    const bool is_house = aside > 5 && column >= 22;
    const bool is_van = aside < 2 && (column == 25 || column == 26);
    return -0.04 * std::max<Index>(column - 19, 0) + (is_house ? 5 : 0) + (is_van ? 1.5 : 0);
  });
  problem.duration = 200;
  problem.levels = {{.mask = field_of([](Index, Index column) { return column < 10; }),
                     .points = {{Series::constant(1)}}}};
  problem.outflows = {Edge::kEast};
  const Answer answer(problem);
  double flow = 0;
  for (Index row = 20; row < 30; ++row) flow += answer.cells[row * 50 + 17].east / 10;
  EXPECT_NEAR(flow / 1.705, kBeforeAVan, 0.12);
}

TEST(Breach, IsCriticalBeforeAnOpenEdge) {
  for (const Index columns : {22, 28}) {
    Problem problem{.rows = 50, .columns = columns, .cell_size = 2, .manning = 0.02F};
    problem.bed = field_of([](Index row, Index column) {
      const bool is_levee = column >= 16 && column < 20 && std::abs(row - 24.5) > 5;
      return is_levee ? 3 : -0.04 * std::max<Index>(column - 19, 0);
    });
    problem.duration = 100;
    problem.levels = {{.mask = field_of([](Index, Index column) { return column < 10; }),
                       .points = {{Series::constant(1)}}}};
    problem.outflows = {Edge::kEast};
    EXPECT_NEAR(Answer(problem).cells[25 * columns + 17].east / 1.705, 1, 0.12) << columns;
  }
}

// The river's bank and the open edge make a corner.
TEST(Obstacles, DoNotHoldARiverWhereItLeavesTheGrid) {
  Problem problem = slope_of(0, 2, 40, 300);
  problem.rows = 60;
  problem.manning = 0.03F;
  problem.bed = field_of(
      [](Index row, Index column) { return -0.02 * column + (row < 15 || row >= 45 ? 3 : 0); });
  problem.inflows = {{{{15, 0, 45, 1}}, Series::constant(60)}};
  const Answer answer(problem);
  for (Index column = 30; column < 39; ++column)
    EXPECT_NEAR(answer.cells[15 * 40 + column].east, 1, 0.01) << column;
}

TEST(Obstacles, DoNotHoldAStreamWithinItsBanks) {
  const auto depth_with = [](double embankment) {
    Problem problem = slope_of(0, 2, 40, 100);
    problem.rows = 31;
    problem.bed = field_of([=](Index row, Index column) {
      const Index aside = std::abs(row - 15);
      return -0.04 * column + (aside < 2 ? -0.6 : column == 20 && aside > 2 ? embankment : 0);
    });
    problem.inflows = {{{{14, 0, 17, 1}}, Series::constant(4)}};
    return Answer(problem).cells[15 * 40 + 19].depth;
  };
  EXPECT_NEAR(depth_with(3) / depth_with(0), 1, 0.01);
}

TEST(Obstacles, DoNotHoldWaterThatNeverTouchesThem) {
  const auto depth_with = [](double cell, double houses) {
    Problem problem = slope_of(0, cell, 60, 150 * cell);
    problem.rows = 60;
    problem.manning = 0.02F;
    problem.bed = field_of([=](Index row, Index column) {
      const double aside = std::abs(row - 29.5);
      const bool is_house = aside > 5 && aside < 19 && column >= 30 && column < 40;
      return -0.01 * cell * column + (aside > 3 ? 0.125 : 0) + (is_house ? houses : 0);
    });
    problem.inflows = {{{{27, 0, 33, 1}}, Series::constant(0.65 * cell)}};
    return Answer(problem).cells[30 * 60 + 29].depth;
  };
  for (const double cell : {2.0, 0.25})
    EXPECT_NEAR(depth_with(cell, 5) / depth_with(cell, 0), 1, 0.01) << cell;
}

TEST(Obstacles, DoNotHoldWaterOnASmoothAndGentleRoad) {
  for (const auto& [cell, is_mapped] : {std::pair(5.0, false), {2, true}}) {
    Problem problem = slope_of(0, cell, 60, 500 * cell);
    problem.rows = 60;
    problem.manning = is_mapped ? 0.03F : 0.012F;
    if (is_mapped) problem.manning_field = field_of([](Index, Index) { return 0.012; });
    problem.bed = field_of([cell = cell](Index row, Index column) {
      const double aside = std::abs(row - 29.5);
      const bool is_house = aside > 5 && aside < 19 && column >= 30 && column < 40;
      return -0.0014 * cell * column + (aside > 3 ? 0.14 : 0) + (is_house ? 5 : 0);
    });
    const double flow = std::pow(0.12, 5.0 / 3) * std::sqrt(0.0014) / 0.012;
    problem.inflows = {{{{27, 0, 33, 1}}, Series::constant(6 * cell * flow)}};
    EXPECT_NEAR(Answer(problem).cells[30 * 60 + 29].depth, 0.12, 0.002) << cell;
  }
}

TEST(Obstacles, DoNotHoldWaterAtAJunctionOfStreetsOffTheGrid) {
  for (const double degrees : {20, 33}) {
    // The side street leads so many cells to the left, and to the right.
    const auto flow_with = [=](double left, double right) {
      return flow_over(degrees, 10, 0.6, [=](double beyond, double along) {
        const bool is_side_street = std::abs(beyond - 6) < 5 && along > -left && along < right;
        return -0.01 * beyond + (std::abs(along) < 5 || is_side_street ? 0 : 5);
      });
    };
    const double straight = flow_with(0, 0);
    EXPECT_GT(flow_with(40, 0) / straight, 0.97) << degrees;
    EXPECT_GT(flow_with(40, 14) / straight, 0.97) << degrees;
  }
}

// The greatest peak above a final depth, and the greatest difference between two final depths a few
// seconds apart. Both are shares of the deepest water, away from the inflow and the edges.
std::pair<float, float> overshoot_and_swing(Problem problem) {
  const Answer first(problem);
  problem.duration += 3;
  const Answer second(problem);
  float deepest = 0;
  float overshoot = 0;
  float swing = 0;
  for_each_cell({0, 9, problem.rows - 4, problem.columns - 4}, [&](Index row, Index column) {
    const FinalCell& cell = first.cells[row * problem.columns + column];
    const FinalCell& later = second.cells[row * problem.columns + column];
    deepest = std::max(deepest, cell.depth);
    overshoot = std::max(overshoot, cell.greatest_depth - cell.depth);
    swing = std::max(swing, std::abs(cell.depth - later.depth));
  });
  return {overshoot / deepest, swing / deepest};
}

// With sides of 1 in 1, its floor is a chain of pits on the grid.
TEST(Hollows, OfAValleyAtAnAngleFillAndSettle) {
  for (const double degrees : {20, 45}) {
    for (const double side : {0.2, 1.0}) {
      const auto [overshoot, swing] =
          overshoot_and_swing({.rows = 36,
                               .columns = 36,
                               .cell_size = 2,
                               .bed = field_of([=](Index row, Index column) {
                                 const auto [down, across] =
                                     turned(degrees, row - 2.5, column - 1.5);
                                 return 2 * (side * std::abs(across) - 0.1 * down);
                               }),
                               .duration = 150,
                               .inflows = {{{{2, 1, 4, 3}}, Series::constant(40)}},
                               .outflows = {Edge::kEast, Edge::kSouth}});
      EXPECT_LT(overshoot, 0.05) << degrees << " " << side;
      // There the water sways from side to side, by 3.6% in a second-order solver.
      const bool sways = degrees == 45 && side < 1;
      EXPECT_LT(swing, sways ? 0.02 : 0.002) << degrees << " " << side;
    }
  }
}

TEST(Hollows, OfAJaggedSlopeFillAndSettle) {
  for (const double bumps : {0.1, 0.5}) {
    Problem problem = slope_of(0, 2, 50, 300);
    problem.rows = 12;
    problem.bed = field_of([=](Index row, Index column) {
      const auto draw = static_cast<double>(mix(mix(row) + column) % 1000) / 500 - 1;
      return -0.1 * column + (column < 47 ? bumps * draw : -bumps);
    });
    problem.inflows = {{{{0, 0, 12, 1}}, Series::constant(60)}};
    const auto [overshoot, swing] = overshoot_and_swing(problem);
    EXPECT_LT(overshoot, 0.05) << bumps;
    EXPECT_LT(swing, 0.002) << bumps;
  }
}

TEST(Bore, RaisesNoPeakAboveItsPlateau) {
  for (const std::optional<double> step : {std::optional<double>(), std::optional(0.02)}) {
    Problem problem = slope_of(0, 2, 300, 30);
    problem.outflows.clear();
    problem.initial_depth = field_of([](Index, Index column) { return column < 100 ? 4 : 2; });
    problem.time_step = step;
    const Answer answer(problem);
    for (const FinalCell& cell : std::span(answer.cells).subspan(120, 40)) {
      ASSERT_NEAR(cell.greatest_depth / 2.91, 1, 0.07);  // as Stoker has it
    }
  }
}

}  // namespace
}  // namespace flood
