// What is spared. drawn_reads_test.cpp checks the values.
#include <gmock/gmock.h>

#include "hub.hpp"

namespace polder::testing {
namespace {

constexpr Index kSteps = 300;

// All read one cell of each worker in every step of the pod, and add to the cell `target` of rank
// 0.
std::unique_ptr<Hub> run_hot_cells(Index target) {
  auto hub = std::make_unique<Hub>("2x3");
  hub->save_every.clear();
  const auto program = [&](Job& job) {
    const auto cells = job.array<Index>("cells", {60}, {halo(1)});
    const std::vector<Point<1>> hot{5, 15, 25, 35, 45, 55};
    for (auto& epoch : job.once()) {
      for (auto& step : epoch.pod().supersteps(kSteps)) {
        const Index level = step.gather(cells, hot).front();
        EXPECT_EQ(level, target == 5 && job.rank() < 3 ? 3 * step.number() : 0);
        step.add(cells, target, 1);
      }
    }
  };
  EXPECT_EQ(hub->run(program), "");
  return hub;
}

std::size_t rounds_of_pod(const Hub& hub) {
  return std::ranges::count(hub.workers[1].sent, Level{1},
                            [](const auto& entry) { return entry.first.first; });
}

TEST(HotCells, TakeOneRoundAStepAndNoReads) {
  const auto hub = run_hot_cells(5);
  EXPECT_LT(rounds_of_pod(*hub), kSteps + 10);
  for (const Hub::Worker& worker : hub->workers) EXPECT_LE(worker.reads, 5);
}

TEST(HotCells, TakeTwoRoundsIfAHaloShowsThem) {
  const auto hub = run_hot_cells(9);
  EXPECT_GE(rounds_of_pod(*hub), 2 * kSteps);
  for (const Hub::Worker& worker : hub->workers) EXPECT_LE(worker.reads, 5);
}

}  // namespace
}  // namespace polder::testing
