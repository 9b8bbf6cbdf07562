// Pods of up to 64 machines, on hosts where messages take time.
#include <gmock/gmock.h>

#include <thread>

#include "scale/roles.hpp"
#include "scale/storm.hpp"
#include "schedule.hpp"

namespace polder::sim {
namespace {

TEST(LargePods, KeepThePromises) {
  const Seeds seeds{.first = kFirstSeedOfLargePods,
                    .count = 48,
                    .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) { return run_schedule(seed); });
  EXPECT_EQ(score.passed, seeds.count);
  EXPECT_GT(score.coverage["noted: rollback"], 20);
  EXPECT_GT(score.coverage["noted: kept"], 20);
}

// Before pods had rings, such a fleet evicted 75 live machines, and never stepped.
TEST(CrowdedHosts, EvictOnlyWhoHasCrashedAndThatWithinASecond) {
  const StormReport report = run_storm({.machines = 256, .has_slow_cores = false, .crashes = 3});
  EXPECT_EQ(report.evicted_alive, 0);
  EXPECT_TRUE(report.all_step);
  EXPECT_EQ(report.ending, "");
  EXPECT_THAT(report.evictions, testing::AllOf(testing::SizeIs(4), testing::Each(testing::Lt(1s))));
  EXPECT_THAT(report.restarts, testing::SizeIs(3));
}

class Roles : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(Machines, Roles, testing::Values(256, 1024));

TEST_P(Roles, KeepToTheirBudgets) {
  const std::map<std::string, Rate> budgets{{"root", {850, 1300e3}}, {"leader", {750, 1300e3}},
                                            {"deputy", {300, 80e3}}, {"keeper", {200, 50e3}},
                                            {"member", {300, 50e3}}, {"spare", {20, 3e3}}};
  const RoleReport report = measure_roles(GetParam(), 1);
  for (const RoleCosts& phase : {report.stepping, report.waiting, report.recovering}) {
    for (const auto& [role, budget] : budgets) {
      EXPECT_LE(phase.at(role).all.messages, budget.messages) << role;
      EXPECT_LE(phase.at(role).all.bytes, budget.bytes) << role;
    }
  }
}

}  // namespace
}  // namespace polder::sim
