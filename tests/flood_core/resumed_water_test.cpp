#include "core/resumed_water.hpp"

#include <gtest/gtest.h>

#include "answer.hpp"

namespace flood {
namespace {

constexpr float kDry = 0.001F;

// The problem, from the end of its own run on.
Problem continued(Problem problem, const Answer& end, double more, bool has_velocities) {
  const auto layer = [&](float FinalCell::*member) {
    return field_of([&end, member, columns = problem.columns](Index row, Index column) {
      return end.cells[row * columns + column].*member;
    });
  };
  problem.initial_depth = layer(&FinalCell::depth);
  problem.earlier = {.east = layer(&FinalCell::east), .south = layer(&FinalCell::south)};
  if (has_velocities) {
    problem.earlier.east_velocity = layer(&FinalCell::east_velocity);
    problem.earlier.south_velocity = layer(&FinalCell::south_velocity);
  }
  problem.start_time = problem.duration;
  problem.duration += more;
  return problem;
}

TEST(ResumedWater, GoesOnBitForBitWithItsVelocities) {
  const Problem first = crowded_basin(60, 240);
  EXPECT_EQ(run_serial(continued(first, Answer(first), 15, true), nullptr).digest,
            run_serial(crowded_basin(60, 300), nullptr).digest);
}

TEST(ResumedWater, KeepsASteadyRiverFromItsFlowsAlone) {
  const Problem river = fed(slope_of(0.002, 5, 100, 3000), Series::constant(2));
  const Answer before(river);
  const Answer after(continued(river, before, 5, false));
  for (Index column = 10; column < river.columns; ++column) {
    ASSERT_NEAR(after.cells[column].depth, before.cells[column].depth, 1e-4) << column;
  }
}

TEST(ResumedWater, GivesNoWaterThatAnEditHasTakenAway) {
  const Problem river = fed(slope_of(0.002, 5, 100, 3000), Series::constant(2));
  const Answer before(river);
  for (const bool has_velocities : {true, false}) {
    Problem edited = continued(river, before, 20, has_velocities);
    edited.initial_depth = field_of([](Index, Index column) { return 0.01 * (column % 3); });
    edited.time_step = 0.25;
    edited.earlier.totals = before.reports.back().totals;
    EXPECT_NEAR(Answer(edited).imbalance(), 0, 1e-8);
  }
}

TEST(ResumedWater, HasNoFlowThroughAWallOrFromDryGround) {
  EXPECT_EQ(face_from_flow(1, {0, 2}, {kWall, 0}, kDry), FaceState());
  EXPECT_EQ(face_from_flow(-1, {0, 2}, {0, 0}, kDry), FaceState());
  EXPECT_EQ(face_from_flow(1, {0, 2}, {3, 0}, kDry), FaceState());
  EXPECT_EQ(face_from_flow(0, {0, 2}, {0, 2}, kDry), FaceState());
}

TEST(ResumedWater, RunsAtItsFlowOverTheDepthAboveTheHigherBed) {
  const FaceState face = face_from_flow(-3, {1, 1}, {0, 2.5}, kDry);
  EXPECT_EQ(face.velocity, -2);
  EXPECT_NEAR(face.flow, -3, 1e-4);
}

}  // namespace
}  // namespace flood
