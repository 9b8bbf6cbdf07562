#include <gmock/gmock.h>
#include <unistd.h>

#include "cluster/loading_notice.hpp"
#include "core/parallel.hpp"
#include "core/rehearsal.hpp"

namespace flood {
namespace {

Problem plain(Index rows, Index columns) {
  return {.rows = rows,
          .columns = columns,
          .cell_size = 10,
          .bed = [](const Window&, std::span<float> beds) { std::ranges::fill(beds, 0); },
          .duration = 4000};
}

// In windows that cut through the patches.
Rehearsal rehearsed(const Problem& problem, Index side) {
  std::vector<Patch> patches;
  for (const Window& part : tiles_of(problem.grid(), 50, 33)) {
    const Ground ground(problem, part);
    const WaterBuffer water(part);
    ground.fill_initial(problem, water.water());
    std::ranges::copy(sample_patches(problem, side, ground.view(), water.water().depth),
                      std::back_inserter(patches));
  }
  return rehearse({problem, side, patches}).value();
}

double share_by_half_time(const Problem& problem) {
  return Workload(problem, rehearsed(problem, 7), 1).share_by(problem, problem.duration / 2);
}

TEST(Rehearsal, ALakesWorkIsEvenAndThatOfASpreadingFloodComesLate) {
  Problem problem = plain(300, 300);
  problem.inflows = {{{{0, 0, 5, 5}}, Series::constant(200)}};
  EXPECT_LT(share_by_half_time(problem), 0.4);
  problem.inflows.clear();
  problem.initial_level = 2;
  EXPECT_NEAR(share_by_half_time(problem), 0.5, 0.01);
}

TEST(Rehearsal, TakesNoFaceOfTheFineGridFromABreach) {
  Problem problem = plain(300, 300);
  problem.breaches = {{.cells = {28, 20, 33, 45}, .level = 2.5F, .flanks = {{{30, 20}, 5}}}};
  EXPECT_TRUE(CoarseProblem(problem, 7, {}).problem.breaches[0].flanks.empty());
}

TEST(Rehearsal, ALeveeHoldsWhateverThePatches) {
  Problem problem = plain(101, 121);
  problem.levels = {{.edge = Edge::kEast, .points = {{Series::constant(1)}}}};
  Levee& levee = problem.levees.emplace_back();
  for (Index row = 0; row < problem.rows; ++row) {
    levee.crests.push_back({{row, 40 + row / 3}, 5});
    if (row % 3 == 2) levee.crests.push_back({{row, 41 + row / 3, true}, 5});
  }
  for (const Index side : {7, 10, 17, 20}) {
    const auto covered = [&](Index cells) {
      return static_cast<double>(cells + side - 1 - (cells - 1) % side);
    };
    EXPECT_NEAR(rehearsed(problem, side).spans.back().wet_cells / (covered(101) * covered(121)),
                0.55, 0.1)
        << side;
  }
}

TEST(LoadingNotice, TellsHowMuchHasBeenRead) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const int errors = dup(STDERR_FILENO);
  dup2(ends[1], STDERR_FILENO);
  std::array<char, 100> line{};
  {
    const LoadingNotice notice;
    notice.set_own_cells(400);
    std::vector<float> beds(100);
    notice.watched(plain(20, 20)).bed({0, 0, 5, 20}, beds);
    while (!std::string_view(line.data()).ends_with("terrain\n")) {
      line = {};
      ASSERT_GT(read(ends[0], line.data(), line.size() - 1), 0);
    }
  }
  dup2(errors, STDERR_FILENO);
  for (const int descriptor : {errors, ends[0], ends[1]}) close(descriptor);
  EXPECT_THAT(line.data(), testing::EndsWith(" s: 25% of the terrain\n"));
}

}  // namespace
}  // namespace flood
