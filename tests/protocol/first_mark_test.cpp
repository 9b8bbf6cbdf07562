#include "protocol/lifecycle/first_mark.hpp"

#include <gtest/gtest.h>

#include "protocol/observations/trace_entries.hpp"

namespace polder {
namespace {

constexpr JobId kJob{5};
constexpr std::uint64_t kRun = 9;
constexpr std::size_t kSeats = 3;

Position after(std::uint64_t supersteps) {
  return {{{Round{supersteps}, Round{supersteps}, Superstep{supersteps}}}};
}

// A job of one pod, saved at 20, that observed in every superstep and printed up to 34.
class FirstMark : public testing::Test {
 protected:
  static CauseLog log_to(std::uint64_t round, std::uint64_t run = kRun) {
    CauseLog log{kJob, run, Round{round}, {}, run};
    log.pods[Pod{0}].until = after(round).ordinal();
    for (std::uint64_t step = 20; step < round; ++step) log.pods[Pod{0}].add({}, after(step), "x");
    return log.outline();
  }

  void offer(CauseLog log) {
    disks_.push_back({.member = {MachineId{disks_.size()}}});
    disks_.back().causes = {std::move(log)};
  }

  Plan choose(bool is_changed = false, std::size_t seats = kSeats) const {
    Plan plan{.job = kJob, .origins = {{{kJobLevel, Superstep{20}}, after(20)}}};
    plan.superstep = Superstep{20};
    plan.entries = last_.entries;
    plan.origin_run = origin_run_;
    choose_first_mark(last_, is_changed, seats, disks_, plan);
    return plan;
  }

  static void expect_to_begin_afresh(const Plan& plan) {
    EXPECT_TRUE(plan.may_differ && plan.prints_again && !plan.causes);
    EXPECT_EQ(plan.printed, Round{20});
  }

  DiskRecord last_{.job = kJob,
                   .run = kRun,
                   .job_save = Superstep{20},
                   .printed = Round{40},
                   .seat_count = kSeats,
                   .observes = true,
                   .needs_causes = true,
                   .last_line = Round{34},
                   .entries = {{kShownCausesEntry, log_to(34).extent().mark()}}};
  std::vector<Volunteer> disks_;
  std::uint64_t origin_run_ = 0;
};

TEST_F(FirstMark, ReplaysTheLongestLogAndSkipsNoRoundBeyondTheLastLine) {
  for (const std::uint64_t round : {34, 36, 30, 36}) offer(log_to(round));
  const Plan plan = choose();
  EXPECT_FALSE(plan.may_differ || plan.prints_again);
  EXPECT_EQ(plan.printed, Round{34});
  EXPECT_EQ(plan.causes.value().last, Superstep{35});
  EXPECT_EQ(plan.causes.value().holders, (std::vector{disks_[1].member, disks_[3].member}));
}

TEST_F(FirstMark, KeepsTheGreatestTraceOfEachNameFromALogThatItDrops) {
  CauseLog log = log_to(34);
  log.pods[Pod{0}].add({}, after(22), as_observed_value({{"out", "1"}, {"home", "1"}}));
  log.pods[Pod{0}].add({}, after(25), as_observed_value({{"out", "2"}}));
  offer(log.outline());
  const Plan plan = choose(true);
  expect_to_begin_afresh(plan);
  EXPECT_EQ(traces_among(plan.entries), (Traces{{"out", "2"}, {"home", "1"}}));
}

TEST_F(FirstMark, StaysOnItsTimelineAfterAHalt) {
  last_.needs_causes = false;
  for (const bool resumes_a_halt : {false, true}) {
    Plan plan = choose();
    plan.entries[kTimelineEntry] = {kRun};
    plan.resumes_a_halt = resumes_a_halt;
    choose_first_mark(last_, false, kSeats, disks_, plan);
    EXPECT_EQ(plan.entries.contains(kTimelineEntry), resumes_a_halt);
  }
}

TEST_F(FirstMark, MayDifferIfNoLogReachesTheLastLine) {
  expect_to_begin_afresh(choose());
  offer(log_to(33));
  expect_to_begin_afresh(choose());
}

TEST_F(FirstMark, TakesNoLogOfAnotherHistory) {
  last_.entries[kShownCausesEntry].version = kRun - 1;
  offer(log_to(36, kRun - 1));
  expect_to_begin_afresh(choose());
  last_.link.followed[kRun - 1] = {Superstep{20}, true};
  EXPECT_FALSE(choose().may_differ);
}

TEST_F(FirstMark, MayDifferIfNoLogReachesTheLastZarrWrite) {
  last_.printed = last_.last_line = Round{20};
  last_.link.followed[kRun - 1] = {Superstep{20}, true};
  for (const CauseLog& log : {log_to(20, kRun - 1), log_to(36, kRun - 1), log_to(33)}) {
    offer(log);
    expect_to_begin_afresh(choose());
  }
  offer(log_to(34));
  EXPECT_FALSE(choose().may_differ);
}

TEST_F(FirstMark, SaysOnceThatItDiffersFromAnotherHistoryWhateverItsNumber) {
  last_.printed = last_.last_line = Round{20};
  last_.was_stopped = true;
  last_.needs_causes = false;
  for (const std::uint64_t rival : {kRun - 1, run_after(kRun, 1)}) {
    offer(log_to(36, rival));
    expect_to_begin_afresh(choose());
    last_.entries = choose().entries;
    EXPECT_FALSE(choose().may_differ);
  }
}

TEST_F(FirstMark, JudgesTheLogOfAFailedStartByWhoObservedItsValues) {
  offer(log_to(36));
  CauseLog copy = log_to(36, run_after(kRun, 1));
  copy.author = kRun;
  offer(copy);
  EXPECT_FALSE(choose().may_differ);
  copy.author = kRun + 1;
  offer(copy);
  expect_to_begin_afresh(choose());
}

TEST_F(FirstMark, KeepsTheLogOfAResumeThatHaltedBeforeItHadItsOwn) {
  offer(log_to(36));
  last_.entries = choose().entries;
  last_.link.followed[kRun] = {Superstep{20}, true};
  origin_run_ = last_.run = run_after(kRun, 1);
  for (const std::uint64_t round : {36, 34}) {
    disks_.clear();
    offer(log_to(round));
    EXPECT_TRUE(choose().causes && !choose().may_differ) << round;
  }
  disks_.clear();
  offer(log_to(38));  // the resume may have observed others after 36
  expect_to_begin_afresh(choose());
}

TEST_F(FirstMark, TakesNoLogFromBeforeAChange) {
  offer(log_to(36));
  const Plan changed = choose(true);
  expect_to_begin_afresh(changed);
  last_ = {.job = kJob, .run = kRun + 1, .job_save = Superstep{20}, .entries = changed.entries};
  last_.link.followed[kRun] = {Superstep{20}, true};
  EXPECT_FALSE(choose().causes);
}

TEST_F(FirstMark, MayDifferOnOtherSeatsOnlyIfTheProgramHasSeenThem) {
  offer(log_to(36));
  EXPECT_FALSE(choose(false, kSeats + 1).may_differ);
  last_.entries[kSeesSeatsEntry] = {1};
  EXPECT_FALSE(choose().may_differ);
  expect_to_begin_afresh(choose(false, kSeats + 1));
}

TEST_F(FirstMark, SkipsAllThatAProgramWithoutObservationsHasPrinted) {
  last_.observes = last_.needs_causes = false;
  EXPECT_EQ(choose().printed, Round{40});
}

}  // namespace
}  // namespace polder
