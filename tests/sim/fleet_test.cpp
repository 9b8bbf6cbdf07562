// Pods of up to 64 machines, on hosts where messages take time.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <thread>

#include "model/codec.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/messages/keys.hpp"
#include "scale/fleet.hpp"
#include "scale/ring_worker.hpp"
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
  const StormReport report = run_storm({.machines = 256, .has_slow_cores = false, .crashes = 4});
  EXPECT_EQ(report.evicted_alive, 0);
  EXPECT_TRUE(report.all_step);
  EXPECT_EQ(report.ending, "");
  EXPECT_THAT(report.evictions, testing::AllOf(testing::SizeIs(7), testing::Each(testing::Lt(1s))));
  EXPECT_THAT(report.restarts, testing::SizeIs(4));
}

TEST(CrowdedHosts, AreProtectedSoonAfterACrashInEveryPod) {
  const StormReport report =
      run_storm({.machines = 256, .has_slow_cores = false, .hits_every_pod = true});
  EXPECT_EQ(report.evicted_alive, 0);
  EXPECT_THAT(report.restarts, testing::SizeIs(4));
  EXPECT_THAT(report.all_protected, testing::Optional(testing::Lt(10s)));
}

// Some members of a pod of 64 crash at once, a pair of partners among them.
class CrashesInARing : public testing::TestWithParam<std::uint64_t>, protected Observer {
 protected:
  void on_commit(const StoreEntry& entry) override {
    if (!keys::is_view(entry.key)) return;
    for (const Member& member : decode<PodView>(entry.value).evicted) evicted_.insert(member.id);
  }

  std::set<MachineId> evicted_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, CrashesInARing, testing::Range<std::uint64_t>(0, 16));

TEST_P(CrashesInARing, AreAllNoticedWithinASecond) {
  const bool is_starting = GetParam() % 2 == 0;
  World world(GetParam(), {.shape = {{1, 64}}, .machines = 64},
              {.worker_start = is_starting ? 60s : 10ms, .round = 500ms},
              [](Port& port) { run_ring_worker(port, Audience::kNeighbours); });
  world.observers = {this};
  for (std::size_t host = 0; host < 64; ++host) world.add_host(fmt::format("d{}", host));
  boot_all(world);
  const auto run_for = [&](Duration span) {
    world.clock.after(span, [] {});
    for (const Time end = world.clock.now() + span; world.clock.now() < end;) world.clock.step();
  };
  run_for(world.random.between(2s, 3s));

  const std::vector<Member> seats = pods_of(world).at(0).view.seats;
  const std::size_t first = 3 + world.random.below(24);  // so it is no officer and no keeper
  std::set<std::size_t> places{first, first + 32};
  for (std::size_t more = GetParam() / 2 % 4; more > 0; --more) {
    const std::size_t place = 3 + world.random.below(56);
    if (place % 32 != first + 1) places.insert(place);
  }
  std::set<MachineId> victims;
  for (const std::size_t place : places) {
    victims.insert(seats.at(place).id);
    world.crash(world.agent(seats.at(place).id).host(), false);
  }
  run_for(1s);
  EXPECT_EQ(evicted_, victims);
}

// Two pods of 24 with no spare, whose steps take about 4 ms.
class TwoRings : public testing::Test, Observer {
 protected:
  TwoRings() {
    world_.observers = {this};
    for (std::size_t host = 0; host < 48; ++host) world_.add_host(fmt::format("d{}", host));
    boot_all(world_);
    run_for(1s);
  }

  void run_for(Duration span) {
    for (const Time end = world_.clock.now() + span; world_.clock.now() < end;) world_.clock.step();
  }
  PodView view(std::size_t pod) { return pods_of(world_).at(pod).view; }
  Host& host_of(const Member& member) { return world_.agent(member.id).host(); }

  void on_effect(Agent&, Effect& effect) override {
    if (const auto* note = std::get_if<effect::Note>(&effect)) ++notes_[note->kind];
  }

  std::map<std::string, int> notes_;
  World world_{1,
               {.shape = {{2, 24}}, .machines = 48, .expected_crash_gap = 10s},
               {.round = 5ms},
               [](Port& port) { run_ring_worker(port, Audience::kNeighbours); }};
};

TEST_F(TwoRings, SaveAlthoughMostPositionsAreFiftyStepsOld) {
  // A save is due twice a second, so one that was missed would leave such a span without any.
  run_for(1s);
  for (int span = 0; span < 6; ++span) {
    const std::vector<PodStatus> before = pods_of(world_);
    run_for(750ms);
    for (const std::size_t pod : {0, 1}) {
      EXPECT_GT(pods_of(world_).at(pod).saved[kJobLevel].superstep,
                before.at(pod).saved[kJobLevel].superstep);
    }
  }
  EXPECT_GE(notes_["save"], 16);
  for (const PodStatus& pod : pods_of(world_)) {
    EXPECT_GT(index(pod.saved[kJobLevel].superstep), 1080);
  }
  EXPECT_EQ(notes_["view"], 2);
}

TEST_F(TwoRings, TakeTheLeadFromLeadersThatFallBehindWithNoRollback) {
  world_.weather.round = 100ms;
  const std::array before{view(0), view(1)};
  for (const PodView& first : before) host_of(leader_of(first)).backlog = 200ms;
  run_for(30s);
  for (const std::size_t pod : {0, 1}) {
    EXPECT_EQ(leader_of(view(pod)), machines_by_office(before.at(pod)).at(1));
    EXPECT_TRUE(std::ranges::is_permutation(view(pod).seats, before.at(pod).seats));
  }
  EXPECT_EQ(notes_["view"], 4);
  EXPECT_EQ(notes_["restart"], 2);
  EXPECT_EQ(notes_["rollback"], 0);
}

TEST_F(TwoRings, LeaveTheLeadAloneWhenManyMembersLag) {
  world_.weather.round = 100ms;
  const PodView first = view(1);
  for (std::size_t seat = 8; seat < 24; ++seat) host_of(first.seats.at(seat)).backlog = 200ms;
  run_for(30s);
  EXPECT_EQ(notes_["view"], 2);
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
  expect_within(report.loading, {{"root", {400, 550e3}},
                                 {"leader", {400, 550e3}},
                                 {"deputy", {600, 2000e3}},
                                 {"keeper", {400, 1000e3}},
                                 {"member", {600, 2000e3}},
                                 {"spare", {30, 100e3}}});
  expect_within(report.stepping, {{"root", {550, 650e3}},
                                  {"leader", {550, 650e3}},
                                  {"deputy", {160, 70e3}},
                                  {"keeper", {100, 30e3}},
                                  {"member", {160, 30e3}},
                                  {"spare", {15, 3e3}}});
  expect_within(report.waiting, {{"root", {330, 400e3}},
                                 {"leader", {330, 400e3}},
                                 {"deputy", {100, 40e3}},
                                 {"keeper", {60, 15e3}},
                                 {"member", {100, 20e3}},
                                 {"spare", {15, 3e3}}});
  expect_within(report.recovering, {{"root", {700, 800e3}},
                                    {"leader", {800, 850e3}},
                                    {"deputy", {300, 100e3}},
                                    {"keeper", {150, 50e3}},
                                    {"member", {300, 60e3}},
                                    {"spare", {25, 4e3}}});
}

}  // namespace
}  // namespace polder::sim
