#include "cli/status/job_status.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cli/status/laggards.hpp"
#include "cli/status/status_json.hpp"
#include "cli/status/status_text.hpp"
#include "cli/status/time_account.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

Member member(unsigned number) { return {MachineId{number + 1}, fmt::format("m{}", number)}; }

Position position(std::uint64_t sent, std::uint64_t passed, std::uint64_t pod_superstep) {
  return {{{Round{sent}, Round{passed}, Superstep{passed}}, {{}, {}, Superstep{pod_superstep}}}};
}

// Two pods on m0 to m2 and m3 to m5, and the spare m6. All agree, until a test changes that.
class Merging : public testing::Test {
 protected:
  Merging() {
    Status status{.started = true};
    for (unsigned first : {0, 3}) {
      const PodView view{ViewNumber{1}, {member(first), member(first + 1), member(first + 2)}};
      status.pods.push_back({view, position(2, 2, 25), position(2, 2, 20), true});
    }
    for (unsigned number = 0; number < 7; ++number) {
      status.pod = number < 6 ? std::optional(Pod{number / 3}) : std::nullopt;
      const AgentReport report{.shape = Shape::parse("2x3"),
                               .member = member(number),
                               .written = std::chrono::system_clock::now(),
                               .status = status};
      machines_.push_back({.report = report, .present = true});
    }
  }

  JobStatus job() const { return merge(machines_, true, false); }
  PodStatus& opinion(unsigned machine, unsigned pod) {
    return machines_[machine].report.status.pods[pod];
  }
  void leave(unsigned machine, Outcome outcome) {
    machines_[machine].present = false;
    machines_[machine].report.ending = {outcome, "why"};
  }
  void replace_m3() {
    machines_[3].paused = true;
    opinion(4, 1).view = {ViewNumber{2}, {member(4), member(6), member(5)}, {}, 1};
  }

  std::vector<MachineStatus> machines_;
};

TEST_F(Merging, SaysNothingOfAPodThatItDoesNotKnow) {
  opinion(3, 0) = {};
  opinion(3, 1).position = position(3, 2, 30);
  machines_[3].report.workers.push_back({.rank = Rank{3}, .quiet = 1min});
  const JobStatus seen = merge({machines_[3]}, false, true);
  const Json json = status_json(seen);
  ASSERT_EQ(json["pods"].size(), 1);
  EXPECT_EQ(json["pods"][0]["id"], 1);
  EXPECT_THAT(laggards_of(seen).pods, ElementsAre());
  EXPECT_THAT(status_metrics(seen), testing::Not(HasSubstr("pod=\"0\"")));
}

TEST_F(Merging, TakesEachPodFromItsLeader) {
  opinion(3, 1).position = position(2, 2, 30);
  opinion(0, 1).is_protected = false;
  EXPECT_EQ(job().pods[1].position, position(2, 2, 30));
  EXPECT_TRUE(job().pods[1].is_protected);
}

TEST_F(Merging, AFrozenLeaderIsLiveUntilANewerViewLeavesItOut) {
  machines_[3].paused = true;
  EXPECT_TRUE(job().machines[3].live);
  EXPECT_EQ(describe_waiting(job()), "waiting for paused machine m3");
  replace_m3();
  EXPECT_FALSE(job().machines[3].live);
  EXPECT_EQ(job().pods[1].view.rollbacks, 1);
}

TEST_F(Merging, APodIsUnprotectedAsSoonAsAMemberIsGone) {
  machines_.erase(machines_.begin() + 4);
  EXPECT_TRUE(job().pods[0].is_protected);
  EXPECT_FALSE(job().pods[1].is_protected);
}

TEST_F(Merging, OneMachineThatHaltsDoesNotEndTheJob) {
  leave(4, Outcome::kHalted);
  EXPECT_EQ(job().state, JobState::kRunning);
  for (unsigned machine = 0; machine < 6; ++machine) leave(machine, Outcome::kHalted);
  EXPECT_EQ(job().state, JobState::kHalted);
  leave(0, Outcome::kFinished);
  EXPECT_EQ(job().state, JobState::kFinished);
}

TEST_F(Merging, AFrozenMachineDoesNotKeepAJobRunningThatItsPeersHaveHalted) {
  for (MachineStatus& machine : machines_) machine.paused = true;
  leave(6, Outcome::kHalted);
  EXPECT_EQ(job().state, JobState::kRunning) << "only the spare has given up";
  for (unsigned machine = 1; machine < 6; ++machine) leave(machine, Outcome::kHalted);
  EXPECT_EQ(job().state, JobState::kHalted);
}

TEST_F(Merging, AJobWhoseMachinesAllVanishedIsHalted) {
  for (MachineStatus& machine : machines_) machine.present = false;
  EXPECT_EQ(job().state, JobState::kHalted);
  EXPECT_EQ(job().superstep, Superstep{2});
}

TEST_F(Merging, AJobRunsOnlyOnceEveryMachineIsListedWithItsPod) {
  for (MachineStatus& machine : machines_) {
    for (PodStatus& pod : machine.report.status.pods) pod.view.number = {};
  }
  const std::vector<MachineStatus> seated = machines_;
  for (MachineStatus& machine : machines_) machine.report.status = {};

  machines_[6].report.status.started = true;
  EXPECT_EQ(job().state, JobState::kStarting) << "only the spare has reported";
  for (unsigned machine = 0; machine < 3; ++machine) {
    machines_[machine] = seated[machine];
    opinion(machine, 1) = {};
  }
  EXPECT_EQ(job().state, JobState::kStarting) << "pod 0 has no news of pod 1";
  machines_[3] = seated[3];
  EXPECT_EQ(job().state, JobState::kStarting) << "m4 and m5 would be listed as spares";
  machines_[4] = seated[4];
  machines_[5] = seated[5];
  EXPECT_EQ(job().state, JobState::kRunning);
}

TEST_F(Merging, OneMachineAloneNeedNotKnowEveryPod) {
  machines_[6].report.status.pods.clear();
  EXPECT_EQ(merge({machines_[6]}, false, true).state, JobState::kRunning);
}

TEST_F(Merging, NamesThePodAndTheRankThatOthersWaitFor) {
  opinion(0, 0).position = position(3, 2, 30);
  EXPECT_EQ(describe_waiting(job()), "");
  machines_[3].report.workers = {{Rank{3}, 0, 41, 5s}};
  machines_[4].report.workers = {{Rank{4}, 0, 40, 5s}};
  EXPECT_THAT(laggards_of(job()).pods, ElementsAre(Pod{1}));
  EXPECT_EQ(describe_waiting(job()), "waiting for pod 1; rank 4");
}

TEST_F(Merging, NamesAPodThatStoppedBeforeItTookItsDelivery) {
  opinion(0, 0).position = position(3, 2, 30);
  opinion(3, 1).position = position(2, 1, 20);
  machines_[3].report.workers = {{Rank{3}, 0, 41, 5s}};
  EXPECT_THAT(laggards_of(job()).pods, ElementsAre(Pod{1}));
}

TEST_F(Merging, TheAccountSplitsAnOutageIntoItsPhases) {
  const WallTime start{1000s};
  TimeAccount account(start, 6);
  account.observe(job(), start + 1s);
  replace_m3();
  opinion(4, 1).recovering = true;
  account.observe(job(), start + 1700ms);
  opinion(4, 1).recovering = false;
  account.observe(job(), start + 2s);
  opinion(4, 1).position = position(2, 2, 26);
  machines_[4].report.spent = {.waiting = {1s, 2s}, .saving = 1s, .total = 10s};
  account.observe(job(), start + 4s);

  const std::string summary = account.summary();
  EXPECT_THAT(summary, testing::ContainsRegex("computing +1.0 s +25.0%"));
  EXPECT_THAT(summary, testing::ContainsRegex("detection +0.7 s.*restore +0.3 s.*replay +2.0 s"));
  EXPECT_THAT(to_text(account.trace({})), HasSubstr(R"("name":"replay","pid":3)"));
}

// Of two workers that hold cells with two threads each, in a run of 10 s.
AgentReport stencil_report(unsigned machine, Duration packing) {
  AgentReport report{.spent = {.saving = 600ms,
                               .restoring = 200ms,
                               .total = 18s,
                               .effort = {.useful_cells = 24'000'000'000,
                                          .repeated_cells = 8'000'000'000,
                                          .stepping = 10s,
                                          .stepping_cores = 20s,
                                          .stepping_cpu = 16s,
                                          .packing = packing,
                                          .planning = 400ms,
                                          .waiting = 4s - packing}},
                     .cell_holders = 2,
                     .agent_cpu = 250ms,
                     .bytes_sent = 7'000'000};
  report.member.id = MachineId{machine};
  report.member.name = "m" + std::to_string(machine);
  return report;
}

TEST(StencilAccount, SplitsEachMachinesTime) {
  StencilAccount account;
  account.observe({.spent = {.total = 10s}});
  EXPECT_TRUE(account.empty());
  account.observe(stencil_report(3, 1s));
  EXPECT_THAT(account.table(10s),
              testing::ContainsRegex(
                  "m3 +30.0 +10.0 +10.0 +5.0 +2.0 +15.0 +3.0 +1.0 +14.0 +10.0 +0.25 +7.0 +0.500"));
}

TEST(StencilAccount, GivesTheMedianAndTheSlowestOfMany) {
  StencilAccount account;
  for (unsigned machine = 0; machine < 21; ++machine) {
    account.observe(stencil_report(machine, machine * 100ms));
  }
  const std::string table = account.table(10s);
  EXPECT_THAT(table, testing::ContainsRegex("median of 21 +30.0 +10.0 +10.0 +5.0 .*m20 .*m16 "));
  EXPECT_THAT(table, testing::Not(HasSubstr("m15 ")));
}

}  // namespace
}  // namespace polder
