// What is spared. drawn_reads_test.cpp checks the values.
#include <gmock/gmock.h>

#include <bit>
#include <cfenv>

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

// Rank 1 adds to a cell of rank 0 in every step, and reads it both ways. A box is never pushed.
void expect_the_owners_bits(double first, double added, int rank_that_rounds_up = -1) {
  Hub hub("1x2");
  hub.save_every.clear();
  const auto program = [&](Job& job) {
    std::fesetround(job.rank() == rank_that_rounds_up ? FE_UPWARD : FE_TONEAREST);
    const auto cells = job.array<double>("cells", {20});
    for (auto& epoch : job.once()) {
      for (auto& step : epoch.pod().supersteps(40)) {
        if (job.rank() != 1) continue;
        const auto pushed = std::bit_cast<std::uint64_t>(step.get(cells, 5));
        EXPECT_EQ(pushed, std::bit_cast<std::uint64_t>(step.get_box(cells, {5, 6}).at(0)));
        step.number() % 2 == 0 ? step.put(cells, 5, first) : step.add(cells, 5, added);
      }
    }
    std::fesetround(FE_TONEAREST);
  };
  EXPECT_EQ(hub.run(program), "");
}

TEST(HotCells, HaveTheOwnersNaN) { expect_the_owners_bits(-std::nan(""), std::nan("")); }

TEST(HotCells, AreRoundedAsByTheirOwner) {
  expect_the_owners_bits(1, 1e-30, 0);
  expect_the_owners_bits(1, 1e-30, 1);
}

}  // namespace
}  // namespace polder::testing
