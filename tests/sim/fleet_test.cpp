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

void expect_within(const RoleCosts& costs, const std::map<std::string, Rate>& budgets) {
  for (const auto& [role, budget] : budgets) {
    EXPECT_LE(costs.at(role).all.messages, budget.messages) << role;
    EXPECT_LE(costs.at(role).all.bytes, budget.bytes) << role;
  }
}

TEST_P(Roles, KeepToTheirBudgets) {
  const RoleReport report = measure_roles(GetParam(), 1);
  expect_within(report.stepping, {{"root", {800, 800e3}},
                                  {"leader", {700, 750e3}},
                                  {"deputy", {300, 80e3}},
                                  {"keeper", {150, 40e3}},
                                  {"member", {200, 40e3}},
                                  {"spare", {15, 3e3}}});
  expect_within(report.waiting, {{"root", {450, 400e3}},
                                 {"leader", {420, 400e3}},
                                 {"deputy", {150, 40e3}},
                                 {"keeper", {100, 15e3}},
                                 {"member", {150, 20e3}},
                                 {"spare", {15, 3e3}}});
  expect_within(report.recovering, {{"root", {850, 850e3}},
                                    {"leader", {850, 850e3}},
                                    {"deputy", {450, 100e3}},
                                    {"keeper", {450, 60e3}},
                                    {"member", {450, 60e3}},
                                    {"spare", {25, 4e3}}});
}

}  // namespace
}  // namespace polder::sim
