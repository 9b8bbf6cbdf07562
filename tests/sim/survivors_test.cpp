#include <gtest/gtest.h>

#include <thread>

#include "program/swapper.hpp"
#include "schedule.hpp"

namespace polder::sim {
namespace {

TEST(Schedules, KeepThePromisesWhileSurvivorsKeepTheirState) {
  const Seeds seeds{
      .first = kFirstSeedOfSwaps, .count = 400, .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) { return run_schedule(seed); });
  EXPECT_EQ(score.passed, seeds.count);
  EXPECT_GT(score.coverage["noted: kept"], 50);
}

}  // namespace
}  // namespace polder::sim
