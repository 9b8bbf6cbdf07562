#include "protocol/lifecycle/planner.hpp"

#include <gmock/gmock.h>

#include <ranges>

#include "fixtures.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

using testing::HasSubstr;

constexpr JobId kOldJob{7};
constexpr JobId kNewJob{8};

class Planner : public testing::Test {
 protected:
  Planner() {
    for (int number = 0; number < 6; ++number) {
      volunteers.push_back({.member = machine(number), .fingerprint = {{"program", "a"}}});
    }
  }

  // Each superstep takes one round.
  static Save line_at(std::uint64_t superstep) {
    Save line = save_at(kJobLevel, superstep);
    line.position[kJobLevel].sent = line.position[kJobLevel].passed = Round{superstep};
    return line;
  }
  // Every machine has its own seat's file and its neighbour's.
  void save_job_at(std::uint64_t superstep) {
    for (std::uint32_t seat = 0; seat < 6; ++seat) {
      Volunteer& disk = volunteers[seat];
      disk.record = {kOldJob, 3, disk.fingerprint, {Seat{seat}}, Superstep{superstep}};
      const Save save = line_at(superstep);
      disk.files.push_back({kOldJob, Seat{seat}, save});
      disk.files.push_back({kOldJob, Seat{(seat + 1) % 6}, save});
    }
  }
  void halt_at(Pod pod, std::uint64_t superstep, std::uint64_t floor) {
    for (const Seat seat : Range<Seat>{static_cast<Seat>(3 * index(pod)), 3}) {
      Volunteer& disk = volunteers[index(seat)];
      disk.record->printed = Round{100};
      disk.files.push_back(
          {kOldJob, seat, detached(line_at(superstep)), 0, {Round{floor}, Round{}}, true});
    }
  }
  std::vector<std::uint64_t> origins() const {
    const Plan plan = std::get<Plan>(draw());
    return {index(job_superstep(plan.origins[0])), index(job_superstep(plan.origins[1]))};
  }
  void wipe(std::initializer_list<int> numbers) {
    for (const int number : numbers) {
      volunteers[number].record.reset();
      volunteers[number].files.clear();
    }
  }
  std::variant<KeepWaiting, Plan, Ending> draw(Duration quiet = 10s) const {
    return draw_up_plan(settings, volunteers, quiet, kNewJob);
  }
  std::string refusal() const { return std::get<Ending>(draw()).reason; }

  Settings settings{.shape = Shape::parse("2x3"), .machines = 6};
  std::vector<Volunteer> volunteers;
};

TEST_F(Planner, NeedsAMajorityForAJobSaveThatNoRecordNamesYet) {
  save_job_at(10);
  for (Volunteer& disk : volunteers) disk.record->job_save = {};
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
  wipe({1, 3, 5});
  EXPECT_THAT(refusal(), HasSubstr("--without-majority"));
  wipe({2});  // and so no save is whole
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{});
}

TEST_F(Planner, KeepsSuchASaveFromAChangedProgram) {
  save_job_at(10);
  for (Volunteer& disk : volunteers) {
    disk.record->job_save = {};
    disk.fingerprint = {{"program", "b"}};
  }
  EXPECT_THAT(refusal(), HasSubstr("--start-over"));
}

TEST_F(Planner, SpreadsEachPodOverTheHosts) {
  for (int number = 0; number < 6; ++number) {
    volunteers[number].member = machine(number, std::to_string(number / 2));
  }
  const Plan plan = std::get<Plan>(draw(0s));
  for (const PodView& view : plan.views) EXPECT_EQ(count_domains(view.seats), 3U);
}

TEST_F(Planner, RefusesAProtectedPodOnTwoHosts) {
  for (int number = 0; number < 6; ++number) {
    volunteers[number].member = machine(number, std::to_string(number / 3));
  }
  EXPECT_THAT(refusal(), HasSubstr("three failure domains"));
}

TEST_F(Planner, LeavesNoneOfTheLastRunsMachinesOutForABlankFounder) {
  save_job_at(10);
  wipe({1});
  for (const int number : {6, 7, 8}) {
    volunteers.push_back({machine(number), true, false, volunteers[0].fingerprint});
  }
  const Plan plan = std::get<Plan>(draw());
  EXPECT_EQ(names(plan.views[0].seats), "m6 m0 m2");
  EXPECT_EQ(names(plan.views[1].seats), "m3 m4 m5");
}

TEST_F(Planner, ResumesFromTheNewestSaveThatIsWhole) {
  save_job_at(10);
  save_job_at(20);
  volunteers[0].files.resize(2);
  volunteers[1].files.resize(2);
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
  const Plan plan = std::get<Plan>(draw());
  EXPECT_EQ(plan.superstep, Superstep{10});
  EXPECT_EQ(plan.job, kOldJob);
  EXPECT_EQ(plan.run, 4U);
}

TEST_F(Planner, ResumesEachPodFromWhatItsHaltWrote) {
  save_job_at(10);
  halt_at(Pod{0}, 25, 18);
  halt_at(Pod{1}, 18, 18);
  EXPECT_EQ(origins(), (std::vector<std::uint64_t>{25, 18}));
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{18});
}

TEST_F(Planner, StartsNoPodBeyondWhatItsLogCanGiveTheOthers) {
  save_job_at(10);
  halt_at(Pod{0}, 25, 19);
  halt_at(Pod{1}, 18, 18);
  EXPECT_EQ(origins(), (std::vector<std::uint64_t>{10, 10}));
  halt_at(Pod{0}, 20, 15);
  EXPECT_EQ(origins(), (std::vector<std::uint64_t>{20, 18}));
}

TEST_F(Planner, StartsNoPodAheadOfOneThatCannotReplay) {
  save_job_at(10);
  halt_at(Pod{0}, 25, 10);
  EXPECT_EQ(origins(), (std::vector<std::uint64_t>{10, 10}));
  halt_at(Pod{1}, 18, 10);
  volunteers[4].files.back().can_replay = false;
  EXPECT_EQ(origins(), (std::vector<std::uint64_t>{10, 10}));
}

TEST_F(Planner, SkipsNoOutputThatAHaltHadNotPrinted) {
  save_job_at(10);
  for (const Pod pod : {Pod{0}, Pod{1}}) halt_at(pod, 18, 18);
  for (Volunteer& disk : volunteers) disk.record->printed = Round{17};
  EXPECT_EQ(origins(), (std::vector<std::uint64_t>{10, 10}));
}

TEST_F(Planner, GivesAChangedProgramOnlyAJobSave) {
  save_job_at(10);
  for (const Pod pod : {Pod{0}, Pod{1}}) halt_at(pod, 18, 18);
  for (Volunteer& disk : volunteers) disk.fingerprint = {{"program", "b"}};
  settings.accept_changed_program = true;
  EXPECT_EQ(origins(), (std::vector<std::uint64_t>{10, 10}));
}

TEST_F(Planner, TakesAllFilesFromOneRun) {
  save_job_at(10);
  save_job_at(20);
  for (const int number : {0, 1}) {
    for (SaveFile& file : volunteers[number].files | std::views::drop(2)) file.run = 2;
  }
  EXPECT_EQ(origins(), (std::vector<std::uint64_t>{10, 10}));
}

TEST_F(Planner, WaitsForStragglersBeforeItResumesWithoutAMajority) {
  save_job_at(10);
  wipe({1, 3, 5});
  settings.without_majority = true;
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
}

TEST_F(Planner, NeverStartsFromScratchOverAJobSave) {
  save_job_at(10);
  wipe({0, 1});
  EXPECT_THAT(refusal(), HasSubstr("--start-over"));
  settings.start_over = true;
  EXPECT_EQ(std::get<Plan>(draw()).job, kNewJob);
}

TEST_F(Planner, NeedsAMajorityOfTheLastRun) {
  save_job_at(10);
  wipe({0, 2, 4});
  EXPECT_THAT(refusal(), HasSubstr("only 3 of the last run's 6"));
  settings.without_majority = true;
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
}

TEST_F(Planner, CountsASeatThatWasMovingBetweenTwoOfTheseDisks) {
  save_job_at(10);
  for (const std::uint32_t seat : {0, 2, 4}) volunteers[seat].record->seats.clear();
  EXPECT_THAT(refusal(), HasSubstr("only 3 of"));
  volunteers[0].bequest = {kOldJob, Superstep{10}, {{Seat{0}, machine(2).address}}};
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
}

TEST_F(Planner, CountsNoSeatThatMayBeOnAnotherSideOfACut) {
  save_job_at(10);
  for (const std::uint32_t seat : {0, 2, 4}) volunteers[seat].record->seats.clear();
  const auto bequeath = [&](int from, int to, std::uint64_t until) {
    volunteers[from].bequest = {kOldJob, Superstep{until}, {{Seat{0}, machine(to).address}}};
    return refusal();
  };
  EXPECT_THAT(bequeath(0, 2, 9), HasSubstr("only 3 of"));
  EXPECT_THAT(bequeath(2, 7, 10), HasSubstr("only 3 of"));
  EXPECT_THAT(bequeath(0, 2, 10), HasSubstr("only 3 of"));
}

TEST_F(Planner, ALateDiskIsNotDiscardedByBlankMachines) {
  const Plan blank = std::get<Plan>(draw());
  save_job_at(10);
  const Volunteer late = volunteers[0];
  EXPECT_TRUE(would_discard(blank, late, settings));
  EXPECT_FALSE(would_discard(std::get<Plan>(draw()), late, settings));
  volunteers[4].record->finished = true;
  volunteers[4].record->fingerprint.clear();
  EXPECT_FALSE(would_discard(std::get<Plan>(draw()), late, settings));
}

TEST_F(Planner, NeverTakesARecordThatCannotBeReadForNoSave) {
  const Plan blank = std::get<Plan>(draw());
  volunteers[2].lost_record = "m2/record is corrupt";
  EXPECT_THAT(refusal(), HasSubstr("m2/record is corrupt"));
  settings.start_over = true;
  EXPECT_EQ(std::get<Plan>(draw()).job, kNewJob);

  settings.start_over = false;
  save_job_at(10);
  volunteers[2].record.reset();
  const Plan resumed = std::get<Plan>(draw());
  EXPECT_EQ(resumed.superstep, Superstep{10});
  EXPECT_FALSE(would_discard(resumed, volunteers[2], settings));
  EXPECT_TRUE(would_discard(blank, volunteers[2], settings));
}

TEST_F(Planner, SaysWhatChanged) {
  save_job_at(10);
  for (Volunteer& volunteer : volunteers) volunteer.fingerprint["program"] = std::string("b");
  EXPECT_THAT(refusal(), HasSubstr("program changed from 'a' to 'b'"));
}

TEST_F(Planner, AcceptsChangedCodeOnlyWhenAskedAndNoOtherChange) {
  save_job_at(10);
  for (Volunteer& volunteer : volunteers) volunteer.fingerprint["script a.py"] = std::string("b");
  EXPECT_THAT(refusal(), HasSubstr("--accept-changed-program"));
  settings.accept_changed_program = true;
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
  for (Volunteer& volunteer : volunteers) volunteer.fingerprint["file a.toml"] = std::string("b");
  EXPECT_THAT(refusal(), HasSubstr("file a.toml changed"));
}

TEST_F(Planner, AcceptsChangedSettingsOnlyWhenAskedAndNoOtherChange) {
  save_job_at(10);
  for (Volunteer& volunteer : volunteers) volunteer.fingerprint["file a.toml"] = std::string("b");
  EXPECT_THAT(refusal(), HasSubstr("--accept-changed-inputs"));
  settings.accept_changed_inputs = true;
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
  for (Volunteer& volunteer : volunteers) volunteer.fingerprint["program"] = std::string("b");
  EXPECT_THAT(refusal(), HasSubstr("--accept-changed-program"));
  settings.accept_changed_program = true;
  for (Volunteer& volunteer : volunteers) volunteer.fingerprint["arguments"] = std::string("b");
  EXPECT_THAT(refusal(), HasSubstr("arguments changed"));
}

TEST_F(Planner, StartsAnewAfterAFinishedJobOnlyIfItIsAnother) {
  save_job_at(10);
  volunteers[4].record->finished = true;
  EXPECT_EQ(std::get<Ending>(draw()).outcome, Outcome::kFinished);
  for (Volunteer& disk : volunteers) disk.fingerprint["arguments"] = "other";
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{});
}

}  // namespace
}  // namespace polder
