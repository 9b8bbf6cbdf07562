#include <gtest/gtest.h>

#include <thread>

#include "schedule.hpp"

namespace polder::sim {
namespace {

TEST(Schedules, KeepThePromisesWithFetchesGhostsAndPeriodicHalos) {
  const Seeds seeds{.first = kFirstSeedWithFetches,
                    .count = 200,
                    .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) { return run_schedule(seed); });
  EXPECT_EQ(score.passed, seeds.count);
  EXPECT_GT(score.coverage["noted: rollback"], 20);
  EXPECT_GT(score.coverage["noted: halt"], 5);
}

TEST(Schedules, KeepThePromisesWithReadsOnDemand) {
  const Seeds seeds{
      .first = kFirstSeedOnDemand, .count = 200, .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) { return run_schedule(seed); });
  EXPECT_EQ(score.passed, seeds.count);
  EXPECT_GT(score.coverage["noted: rollback"], 20);
}

}  // namespace
}  // namespace polder::sim
