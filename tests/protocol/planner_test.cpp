#include "protocol/lifecycle/planner.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "fixtures.hpp"
#include "protocol/lifecycle/ownership.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

using testing::HasSubstr;

constexpr JobId kOldJob{7};
constexpr JobId kNewJob{8};
constexpr JobId kOtherJob{9};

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
  static std::vector<MachineId> ids_of(std::initializer_list<int> numbers) {
    std::vector<MachineId> ids;
    for (const int number : numbers) ids.push_back(machine(number).id);
    return ids;
  }
  void add_blank(std::initializer_list<int> numbers) {
    for (const int number : numbers) {
      volunteers.push_back({.member = machine(number), .fingerprint = volunteers[0].fingerprint});
    }
  }
  // Every machine has its own seat's file and its neighbour's.
  void save_job_at(std::uint64_t superstep) {
    for (std::uint32_t seat = 0; seat < 6; ++seat) {
      Volunteer& disk = volunteers[seat];
      disk.record = {kOldJob, 3, disk.fingerprint, {Seat{seat}}, Superstep{superstep}};
      disk.record->seat_count = disk.record->first_seat_count = 6;
      disk.record->voters = {{3, 0, 1}, ids_of({0, 1, 2, 3, 4, 5})};
      disk.record->ids = {disk.member.id};
      for (const Seat held : {Seat{seat}, Seat{(seat + 1) % 6}}) {
        disk.files.push_back(
            {.job = kOldJob, .seat = held, .save = line_at(superstep), .run = 3, .seat_count = 6});
      }
    }
  }
  void halt_at(Pod pod, std::uint64_t superstep, std::uint64_t floor) {
    for (const Seat seat : Range<Seat>{static_cast<Seat>(3 * index(pod)), 3}) {
      Volunteer& disk = volunteers[index(seat)];
      disk.record->printed = Round{100};
      disk.files.push_back(
          {kOldJob, seat, detached(line_at(superstep)), 3, {Round{floor}, Round{}}, true, 6});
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
  std::variant<KeepWaiting, Plan, Ending> draw(Duration quiet = 61s) const {
    return draw_up_plan(settings, volunteers, quiet, index(kNewJob));
  }
  void start_over(bool is_asked = true) {
    for (Volunteer& volunteer : volunteers) volunteer.start_over = is_asked;
  }
  // With more runs and a later save.
  DiskRecord stranger(bool finished) const {
    return {kOtherJob, 9, volunteers[0].fingerprint,   {Seat{0}},       Superstep{99}, {}, finished,
            6,         6, {{9}, ids_of({20, 21, 22})}, {machine(20).id}};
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
  EXPECT_THAT(refusal(), HasSubstr("--without-majority")) << "the others may be running";
  settings.without_majority = true;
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

TEST_F(Planner, ResumesOnTheMachinesThatAreLeft) {
  save_job_at(10);
  volunteers.pop_back();
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(4s))) << "the user may be starting it";
  volunteers[1].own_run = 3;
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(1s)));
  const Plan plan = std::get<Plan>(draw(4s));
  EXPECT_EQ(plan.superstep, Superstep{10});
  EXPECT_FALSE(plan.former_seat_count);
  EXPECT_EQ(names(plan.views[0].seats), "m0 m1 m2");
  EXPECT_EQ(names(plan.views[1].seats), "m3 m4 m3");
}

TEST_F(Planner, StartsANewJobShortOnlyWithItsDomainsAndMostOfItsMachines) {
  for (std::size_t machines = 7; machines <= 12; ++machines) {
    settings.shape = Shape::parse("2x6");
    settings.machines = machines;
    EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(59s)));
    ASSERT_EQ(std::holds_alternative<Plan>(draw()), machines < 12) << machines;
  }
  settings.machines = 8;
  const Plan plan = std::get<Plan>(draw());
  for (const PodView& view : plan.views) {
    EXPECT_EQ(view.seats.size(), 4U);
    EXPECT_EQ(count_domains(view.seats), 3U);
  }
  settings.former_job = kOldJob;
  EXPECT_FALSE(std::holds_alternative<Plan>(draw())) << "the missing may have its save";
  settings.former_job.reset();
  for (const int number : {1, 2, 3, 4}) volunteers[number].member.domain = "rack";
  EXPECT_THAT(refusal(), HasSubstr("three failure domains"));
}

TEST_F(Planner, SharesTooFewMachinesAmongThePods) {
  save_job_at(10);
  volunteers.erase(volunteers.begin() + 5);
  volunteers.erase(volunteers.begin() + 3);
  const Plan plan = std::get<Plan>(draw());
  for (const PodView& view : plan.views) EXPECT_EQ(count_domains(view.seats), 2U);
}

TEST_F(Planner, TooFewMachinesNeedTheVotersTheSaveAndTheMemory) {
  save_job_at(10);
  volunteers.resize(5);
  volunteers[0].record->seat_memory_bytes = 100;
  volunteers[3].memory_bytes = 500;
  EXPECT_EQ(refusal(), "only 5 of 6 machines came, and m3 lacks the memory for 2 seats");
  volunteers[3].memory_bytes = 600;
  EXPECT_TRUE(std::holds_alternative<Plan>(draw()));
  wipe({1, 3});
  EXPECT_THAT(refusal(), HasSubstr("--without-majority"));
  wipe({2});
  EXPECT_THAT(refusal(), HasSubstr("are on none of these disks"));
}

TEST_F(Planner, OnlyResumesWithoutTheJoinHosts) {
  volunteers[0].is_unchartered = true;
  EXPECT_THAT(refusal(), HasSubstr("--join hosts"));
  save_job_at(10);
  EXPECT_EQ(std::get<Plan>(draw()).elders.size(), 6U);
  start_over();
  EXPECT_THAT(refusal(), HasSubstr("--join hosts"));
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

TEST_F(Planner, ResumesOnTheTwoHostsThatAreLeft) {
  save_job_at(10);
  for (int number = 0; number < 6; ++number) {
    volunteers[number].member = machine(number, std::to_string(number % 2));
  }
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
}

TEST_F(Planner, SeatsMachinesWhereTheirFilesAre) {
  save_job_at(10);
  std::swap(volunteers[1].member, volunteers[4].member);
  for (const int number : {0, 1, 2}) volunteers[number].founder = true;
  const Plan plan = std::get<Plan>(draw());
  EXPECT_EQ(names(plan.views[0].seats), "m0 m4 m2");
  EXPECT_EQ(names(plan.views[1].seats), "m3 m1 m5");
}

TEST_F(Planner, LeavesARankThatWritesFilesOnTheSpareThatItHadMovedTo) {
  save_job_at(10);
  for (Volunteer& disk : volunteers) disk.record->entries["trace.home"] = {.value = "1"};
  for (const int number : {0, 1, 2}) volunteers[number].founder = true;
  Volunteer spare = volunteers[2];
  spare.member = machine(6);
  spare.founder = false;
  spare.standby = true;
  volunteers[2].record->job_save = Superstep{5};
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
  EXPECT_EQ(names(std::get<Plan>(draw(4s)).views[0].seats), "m0 m1 m2");
  volunteers.push_back(spare);
  EXPECT_EQ(names(std::get<Plan>(draw(0s)).views[0].seats), "m0 m1 m6");
}

TEST_F(Planner, WaitsForALateDiskBeforeItGivesUpObservedValues) {
  save_job_at(10);
  for (Volunteer& disk : volunteers) disk.record->needs_causes = true;
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
  EXPECT_TRUE(std::get<Plan>(draw(4s)).may_differ);
}

TEST_F(Planner, WaitsForTheJobSaveAndGoesBackOnlyWhenAsked) {
  save_job_at(10);
  save_job_at(20);
  volunteers[0].files.resize(2);
  volunteers[1].files.resize(2);
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(59s)));
  EXPECT_THAT(refusal(), HasSubstr("superstep 20 (seat 1)"));
  EXPECT_TRUE(std::get<Ending>(draw()).may_pass);
  settings.accept_older_save = true;
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
  const Plan plan = std::get<Plan>(draw());
  EXPECT_EQ(plan.superstep, Superstep{10});
  EXPECT_EQ(plan.job, kOldJob);
  EXPECT_EQ(run_number(plan.run), 4U);

  settings.accept_older_save = false;
  DiskRecord& later = *volunteers[3].record;
  later.run = plan.run;
  later.link = plan.link;
  later.job_save = plan.job_save;
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10}) << "it is asked only once";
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

// m3 was evicted before its pod added the logs to that line.
TEST_F(Planner, PrefersASaveWithItsLogToTheSameLineWithout) {
  save_job_at(10);
  halt_at(Pod{0}, 20, 20);
  halt_at(Pod{1}, 21, 20);
  SaveFile& bare = volunteers[3].files.emplace_back(volunteers[4].files.back());
  bare.floors.front() = Round{21};
  EXPECT_THAT(origins(), testing::ElementsAre(20, 21));
  EXPECT_EQ(names(std::get<Plan>(draw()).origin_holders.at(Seat{4})), "m4");
}

TEST_F(Planner, TellsWhichOriginsCannotReplay) {
  save_job_at(10);
  for (const Pod pod : {Pod{0}, Pod{1}}) halt_at(pod, 18, 18);
  volunteers[4].files.back().can_replay = false;
  EXPECT_TRUE(std::get<Plan>(draw()).resumes_a_halt);
  EXPECT_EQ(std::get<Plan>(draw()).observers, std::set{Pod{1}});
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
    for (SaveFile& file : volunteers[number].files | std::views::drop(2)) file.run = 4;
  }
  settings.accept_older_save = true;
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
  start_over();
  EXPECT_EQ(std::get<Plan>(draw()).job, kNewJob);
}

TEST_F(Planner, NeedsNoFullSetOfMachinesToSayThatAJobHasFinished) {
  save_job_at(10);
  volunteers.resize(3);
  EXPECT_EQ(std::get<Ending>(draw()).outcome, Outcome::kHalted);
  for (Volunteer& disk : volunteers) disk.record->finished = true;
  EXPECT_EQ(std::get<Ending>(draw()).outcome, Outcome::kFinished);
  start_over();
  EXPECT_EQ(std::get<Ending>(draw()).outcome, Outcome::kHalted);
  start_over(false);
  for (Volunteer& disk : volunteers) disk.fingerprint = {{"program", "b"}};
  EXPECT_EQ(std::get<Ending>(draw()).outcome, Outcome::kHalted);
}

TEST_F(Planner, RunsNoFinishedJobAgainForADiskOnWhichAnotherProgramHasFinished) {
  save_job_at(10);
  for (Volunteer& disk : volunteers) disk.record->finished = true;
  wipe({2});
  DiskRecord& other = volunteers[2].record.emplace(stranger(true));
  other.fingerprint = {{"program", "b"}};
  other.voters.present = ids_of({20});
  ASSERT_TRUE(std::holds_alternative<Ending>(draw()));
  EXPECT_EQ(std::get<Ending>(draw()).outcome, Outcome::kFinished);
}

TEST_F(Planner, ResumesASaveBesideADiskThatSawTheJobFailBeforeIt) {
  save_job_at(10);
  DiskRecord& record = *volunteers[0].record;
  volunteers[0].files.clear();
  record.job_save = {};
  record.finished = true;
  record.fingerprint.clear();
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
}

TEST_F(Planner, BeginsANewJobAfterAnUnconfirmedFailureOnlyIfMostSawIt) {
  save_job_at(10);
  volunteers[0].record->has_failed = true;
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
  for (Volunteer& disk : volunteers) {
    disk.files.clear();
    disk.record->job_save = {};
  }
  EXPECT_EQ(std::get<Plan>(draw()).job, kOldJob);
  for (Volunteer& disk : volunteers) disk.record->has_failed = true;
  EXPECT_NE(std::get<Plan>(draw()).job, kOldJob);
}

TEST_F(Planner, SaysThatAJobHasFinishedBesideAnotherJobsSave) {
  for (Volunteer& disk : volunteers) disk.fingerprint["arguments"] = "mine";
  save_job_at(10);
  for (Volunteer& disk : volunteers) disk.record->finished = true;
  add_blank({6});
  volunteers[6].record.emplace(stranger(false)).fingerprint["arguments"] = "other";
  EXPECT_EQ(std::get<Ending>(draw()).outcome, Outcome::kFinished);
  EXPECT_THAT(refusal(), HasSubstr("keeps its save. Run 9 is at superstep 99 on m6"));
}

TEST_F(Planner, NeedsAMajorityOfTheLastRun) {
  save_job_at(10);
  wipe({0, 2, 4});
  EXPECT_THAT(refusal(), HasSubstr("--without-majority"));
  settings.without_majority = true;
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
}

// The disks of the first `count` machines have heard of a job's first plan, and of nothing since.
class FirstPlan : public Planner {
 protected:
  void record_on(int count) {
    for (Volunteer& disk : volunteers | std::views::take(count)) {
      disk.record = {.job = kOldJob,
                     .run = first.run,
                     .fingerprint = first.fingerprint,
                     .printed = Round{2},
                     .seat_count = 6,
                     .first_seat_count = 6,
                     .voters = first.voters,
                     .ids = {disk.member.id}};
    }
  }

  const Plan first = std::get<Plan>(draw());
};

TEST_F(FirstPlan, GoesOnWithMostOfItsVoters) {
  record_on(4);
  EXPECT_EQ(std::get<Plan>(draw()).job, kOldJob);
}

// The blank disks may be spares, in any domain, while the other voters run beyond a cut.
TEST_F(FirstPlan, DemandsMostOfThemHoweverFewHaveRecordedIt) {
  for (const int count : {1, 2, 3}) {
    record_on(count);
    EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
    ASSERT_TRUE(std::holds_alternative<Ending>(draw()));
    EXPECT_THAT(refusal(), HasSubstr("--without-majority"));
    volunteers[0].outdated = {kOldJob};
    EXPECT_THAT(refusal(), HasSubstr("--without-majority")) << "with an input that has changed";
    volunteers[0].outdated.clear();
  }
  settings.without_majority = true;
  EXPECT_EQ(std::get<Plan>(draw()).job, kOldJob);
  EXPECT_EQ(std::get<Plan>(draw()).printed, Round{2});
}

TEST_F(FirstPlan, IsNotBegunAgainByAgentsThatWereCutOffFromIt) {
  record_on(1);
  volunteers[0].own_job = kOldJob;
  ASSERT_TRUE(std::holds_alternative<Ending>(draw()));
  EXPECT_THAT(refusal(), HasSubstr("--without-majority"));
}

TEST_F(FirstPlan, IsNotResumedFromAHaltsSavesByHalfOfItsVoters) {
  save_job_at(10);
  record_on(6);
  for (Volunteer& disk : volunteers) {
    for (SaveFile& file : disk.files) file.run = first.run;
  }
  wipe({1, 3, 5});
  ASSERT_TRUE(std::holds_alternative<Ending>(draw()));
  EXPECT_THAT(refusal(), HasSubstr("--without-majority"));
}

TEST_F(Planner, NeedsAMajorityOfBothListsWhileTheVotersChange) {
  save_job_at(10);
  const auto resumes = [&](std::initializer_list<int> present, std::initializer_list<int> former) {
    volunteers[2].record->voters = {{3, 0, 2}, ids_of(present), ids_of(former)};
    return std::holds_alternative<Plan>(draw());
  };
  EXPECT_TRUE(resumes({0, 1, 7}, {0, 1, 8}));
  EXPECT_FALSE(resumes({0, 1, 7}, {0, 8, 9}));
  EXPECT_FALSE(resumes({0, 8, 9}, {0, 1, 7}));
  EXPECT_FALSE(resumes({0, 8, 9}, {})) << "one disk knows that the others were replaced";
}

TEST_F(Planner, ResumesOnOtherSeatsOnlyWhereAllPodsHaveEndedOneSuperstep) {
  settings.shape = Shape::parse("2x4");
  settings.machines = 8;
  save_job_at(10);
  add_blank({6, 7});
  halt_at(Pod{0}, 25, 18);
  halt_at(Pod{1}, 18, 18);
  EXPECT_EQ(origins(), (std::vector<std::uint64_t>{10, 10}));
  EXPECT_EQ(std::get<Plan>(draw()).former_seat_count, 6);
  for (Volunteer& disk : volunteers | std::views::take(6)) disk.record->job_save = Superstep{18};
  EXPECT_THAT(refusal(), HasSubstr("fits only 6 machines"));
  halt_at(Pod{0}, 18, 10);
  EXPECT_EQ(origins(), (std::vector<std::uint64_t>{18, 18}));
}

TEST_F(Planner, RefusesMachinesThatWereToldOfDifferentNumbers) {
  volunteers[3].machines = 7;
  EXPECT_THAT(refusal(), HasSubstr("m3 was told of 7 machines"));
}

TEST_F(Planner, ALateDiskIsNotDiscardedByBlankMachines) {
  const Plan blank = std::get<Plan>(draw());
  save_job_at(10);
  const Volunteer late = volunteers[0];
  EXPECT_TRUE(reason_to_stay_out(blank, late));
  EXPECT_FALSE(reason_to_stay_out(std::get<Plan>(draw()), late));
  volunteers[4].record->finished = true;
  volunteers[4].record->fingerprint.clear();
  EXPECT_FALSE(reason_to_stay_out(std::get<Plan>(draw()), late));
}

TEST_F(Planner, ALateDiskStaysOutOfARunThatBeganBehindItsSave) {
  save_job_at(10);
  const Volunteer late = volunteers[1];
  wipe({1, 2, 3, 4, 5});
  volunteers[0].files.clear();
  volunteers[0].record = {kOldJob, 3, late.fingerprint, {}, {}, Round{2}};
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
  const Plan again = std::get<Plan>(draw());
  EXPECT_EQ(again.printed, Round{2});
  EXPECT_TRUE(reason_to_stay_out(again, late));
}

TEST_F(Planner, GivesEachResumeAnIdOfItsOwn) {
  save_job_at(10);
  const auto run = [&](std::uint64_t random) {
    return std::get<Plan>(draw_up_plan(settings, volunteers, 61s, random << 32)).run;
  };
  EXPECT_NE(run(1), run(2));
}

TEST_F(Planner, NeitherObeysNorTakesTheDiskOfAnotherJob) {
  save_job_at(10);
  wipe({2});
  volunteers[2].record = stranger(true);
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});

  volunteers[2].record = stranger(false);
  EXPECT_THAT(std::get<Ending>(draw(4s)).reason, HasSubstr("m2 holds another job's save"));
  add_blank({6});
  const Plan plan = std::get<Plan>(draw());
  EXPECT_EQ(plan.superstep, Superstep{10});
  for (const PodView& view : plan.views) EXPECT_FALSE(includes(view.seats, machine(2).id));
  volunteers[2].record->run = 1;
  EXPECT_TRUE(reason_to_stay_out(plan, volunteers[2]));

  volunteers[0].record->retired = {kOtherJob};
  EXPECT_FALSE(reason_to_stay_out(std::get<Plan>(draw()), volunteers[2]));
}

TEST_F(Planner, LeavesAJobStoppedIfAllAgentsAreFromBeforeTheStop) {
  save_job_at(10);
  for (Volunteer& agent : volunteers) {
    agent.own_job = kOldJob;
    agent.own_run = 3;
  }
  EXPECT_TRUE(std::holds_alternative<Plan>(draw())) << "after a halt";
  volunteers[4].record->was_stopped = true;
  const Ending stop = std::get<Ending>(draw());
  EXPECT_TRUE(stop.outcome == Outcome::kHalted && stop.was_asked);
  EXPECT_EQ(stop.job_save, Superstep{10});

  volunteers[1].own_run.reset();
  EXPECT_TRUE(std::holds_alternative<Plan>(draw())) << "the user has started one";
  volunteers[1].own_run = run_after(3, 0);
  EXPECT_TRUE(std::holds_alternative<Plan>(draw())) << "a resume halted before it had a record";
  volunteers[1].own_run = 3;
  volunteers[2].record->run = run_after(3, 0);
  volunteers[2].record->link = {.sources = {{3, Superstep{10}}},
                                .followed = {{3, {Superstep{10}, true}}}};
  EXPECT_TRUE(std::holds_alternative<Plan>(draw())) << "a later run has halted";
}

TEST_F(Planner, StartsOverOnlyOnce) {
  save_job_at(10);
  start_over();
  EXPECT_EQ(std::get<Plan>(draw()).retired, std::vector{kOldJob});
  volunteers[1].own_job = kNewJob;
  EXPECT_EQ(std::get<Plan>(draw()).job, kNewJob) << "no disk has the new job yet";
  volunteers[1].own_job = kOldJob;
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
}

TEST_F(Planner, StartsOverWithoutTheArchiveOfAnotherJob) {
  save_job_at(10);
  start_over();
  volunteers[0].archived.record = stranger(false);
  EXPECT_THAT(refusal(), HasSubstr("holds another job's save"));
}

TEST_F(Planner, StartsOverFromBlankDisksOnlyIfTheLauncherHasRunTheArchivesJob) {
  save_job_at(10);
  volunteers[0].archived.record = volunteers[0].record;
  for (Volunteer& disk : volunteers) {
    disk.record.reset();
    disk.files.clear();
  }
  start_over();
  EXPECT_THAT(refusal(), HasSubstr("no disk here shows to be this job's"));
  volunteers[0].former_job = kOldJob;
  EXPECT_EQ(std::get<Plan>(draw()).retired, std::vector{kOldJob});
}

TEST_F(Planner, WaitsForTheJobThatTheLauncherHasSeen) {
  for (Volunteer& disk : volunteers) disk.former_job = kOldJob;
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(30s)));
  EXPECT_THAT(refusal(), HasSubstr("none of the hosts that have the job's save"));
  save_job_at(10);
  EXPECT_EQ(std::get<Plan>(draw(0s)).superstep, Superstep{10});
}

TEST_F(Planner, WaitsForMoreDisksIfTheseAreFromBeforeTheVoters) {
  save_job_at(10);
  EXPECT_TRUE(std::holds_alternative<Plan>(draw(0s)));
  for (Volunteer& disk : volunteers) disk.record->voters = {};
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
  EXPECT_TRUE(std::holds_alternative<Plan>(draw()));
}

TEST_F(Planner, WaitsForDisksBeforeItReliesOnTheArchiveAlone) {
  save_job_at(10);
  Volunteer& founder = volunteers[0];
  founder.archived.record = founder.record;
  founder.archived.record->ids = founder.record->voters.all();
  for (const Volunteer& disk : volunteers) founder.archived.files.push_back(disk.files.front());
  EXPECT_TRUE(std::holds_alternative<Plan>(draw(0s)));
  wipe({2, 3});
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
}

TEST_F(Planner, BeginsNoJobBeforeAllWhoCalledHaveCome) {
  volunteers[0].callers = {{machine(1).id, false}, {machine(6).id, false}};
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s)));
  EXPECT_TRUE(std::holds_alternative<Plan>(draw(4s))) << "it may have died";
  add_blank({6});
  EXPECT_TRUE(std::holds_alternative<Plan>(draw(0s)));
}

TEST_F(Planner, WaitsTheCutOffTimeForACallerThatHasAJobSave) {
  volunteers[0].callers = {{machine(6).id, true}};
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(59s)));
  EXPECT_TRUE(std::holds_alternative<Plan>(draw()));
  save_job_at(10);
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(0s))) << "it may have another history";
  EXPECT_TRUE(std::holds_alternative<Plan>(draw(4s))) << "a resume has its majority";
}

TEST_F(Planner, NeverTakesARecordThatCannotBeReadForNoSave) {
  const Plan blank = std::get<Plan>(draw());
  volunteers[2].lost_record = "m2/record is corrupt";
  EXPECT_THAT(refusal(), HasSubstr("m2/record is corrupt"));
  start_over();
  EXPECT_EQ(std::get<Plan>(draw()).job, kNewJob);

  start_over(false);
  save_job_at(10);
  volunteers[2].record.reset();
  const Plan resumed = std::get<Plan>(draw());
  EXPECT_EQ(resumed.superstep, Superstep{10});
  EXPECT_FALSE(reason_to_stay_out(resumed, volunteers[2]));
  EXPECT_TRUE(reason_to_stay_out(blank, volunteers[2]));
}

TEST_F(Planner, HandsOnTheNewestVersionOfEachEntry) {
  save_job_at(10);
  volunteers[1].record->entries = {{"a", {2, "new"}}, {"b", {1, "only"}}};
  volunteers[4].record->entries = {{"a", {1, "old"}}};
  const Plan plan = std::get<Plan>(draw());
  auto expected = volunteers[1].record->entries;
  expected["output.timeline"] = {plan.run};
  EXPECT_EQ(plan.entries, expected);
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

TEST_F(Planner, StartsOverOnlyIfAllWhoHoldTheSaveWereToldTo) {
  save_job_at(10);
  add_blank({6});
  volunteers[6].start_over = true;
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10}) << "that spare has waited since";
  volunteers[0].start_over = true;
  EXPECT_THAT(refusal(), HasSubstr("m0 was given --start-over, but m1 was not"));
}

TEST_F(Planner, DemandsAMajorityOnOneRecordBesideTheDisksOfAFinishedJob) {
  save_job_at(0);
  wipe({1, 2, 3, 4, 5});
  volunteers[0].files.clear();
  DiskRecord& other = volunteers[2].record.emplace(stranger(true));
  other.fingerprint = {{"program", "b"}};
  other.voters.present = ids_of({20});
  EXPECT_THAT(refusal(), HasSubstr("--without-majority"));
  other.retired = {kOldJob};
  other.retired_at[kOldJob] = {2};
  EXPECT_THAT(refusal(), HasSubstr("--without-majority")) << "it has run since";
  other.retired_at[kOldJob] = {3};
  EXPECT_EQ(std::get<Plan>(draw()).job, kNewJob);
}

// An open bug. Blank disks may also be spares on the smaller side of a cut.
TEST_F(Planner, LetsTheSameHostsBeginAgainAfterAPowerCutInTheFirstMoment) {
  save_job_at(0);
  wipe({1, 2, 3, 4, 5});
  volunteers[0].files.clear();
  volunteers[0].record->voters.edition = {3};
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(std::holds_alternative<Plan>(draw())), "");
}

TEST_F(Planner, WaitsForAHaltsSavesAlthoughSparesHaveCome) {
  save_job_at(10);
  volunteers[0].files.push_back(volunteers[5].files.front());
  for (const Pod pod : {Pod{0}, Pod{1}}) halt_at(pod, 18, 18);
  EXPECT_EQ(std::get<Plan>(draw(0s)).superstep, Superstep{18});
  wipe({5});
  EXPECT_TRUE(std::holds_alternative<KeepWaiting>(draw(30s)));
  EXPECT_EQ(std::get<Plan>(draw()).superstep, Superstep{10});
  settings.resumes_by_itself = true;
  EXPECT_EQ(std::get<Plan>(draw(4s)).superstep, Superstep{10});
}

TEST_F(Planner, KeepsAHaltsSavesFromAnotherJob) {
  const Plan blank = std::get<Plan>(draw());
  save_job_at(0);
  volunteers[0].files.clear();
  EXPECT_FALSE(reason_to_stay_out(blank, volunteers[0]));
  halt_at(Pod{0}, 18, 18);
  EXPECT_TRUE(reason_to_stay_out(blank, volunteers[0]));
}

}  // namespace
}  // namespace polder
