#include <gtest/gtest.h>

#include <thread>

#include "schedule.hpp"

namespace polder::sim {
namespace {

// A slow link must cost no halt, and a broken one no hang.
TEST(Schedules, KeepThePromisesOverSlowAndBrokenLinks) {
  const Seeds seeds{.count = 300, .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) {
    return run_schedule(seed, Verbosity::kSilent, Plant::kNone,
                        {FaultKind::kSlowLinks, FaultKind::kBrokenLink});
  });
  EXPECT_EQ(score.passed, seeds.count);
  EXPECT_GT(score.coverage["fault: slow links"], 50);
  EXPECT_GT(score.coverage["fault: broken link"], 50);
}

// Within the promise, a halt fails the schedule.
TEST(Schedules, GoOnThroughAPartialCut) {
  const Seeds seeds{.count = 200, .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) {
    return run_schedule(seed, Verbosity::kSilent, Plant::kNone, {FaultKind::kPartialCut});
  });
  EXPECT_EQ(score.passed, seeds.count);
  EXPECT_GT(score.coverage["one end of a broken link gave way"], 40);
}

}  // namespace
}  // namespace polder::sim
