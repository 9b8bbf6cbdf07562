// What the planner makes of disks that have been through runs, restores and absences.
#include <gmock/gmock.h>

#include <random>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "protocol/lifecycle/ownership.hpp"
#include "protocol/lifecycle/planner.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

using testing::HasSubstr;
using Disks = std::vector<Volunteer>;

constexpr std::uint32_t kSeats = 3;

Disks operator+(Disks some, const Disks& others) {
  some.insert(some.end(), others.begin(), others.end());
  return some;
}

// Each superstep takes one round.
Save line_at(std::uint64_t superstep) {
  Save line = save_at(kJobLevel, superstep);
  line.position[kJobLevel].sent = line.position[kJobLevel].passed = Round{superstep};
  return line;
}

// A job that has saved superstep 10 on `disks`. Each disk gets the files of all seats.
class Chains : public testing::Test {
 protected:
  struct Work {
    std::uint64_t job_save = 0;
    std::uint64_t printed = 0;
    std::uint64_t halt_save = 0;
  };

  Chains() { run(disks, {10}); }

  std::variant<KeepWaiting, Plan, Ending> draw(Disks offered) {
    for (int number = 0; Volunteer & disk : offered) {
      disk.member = machine(number++);
      disk.fingerprint = {{"program", program}, {"arguments", arguments}};
      disk.start_over = settings.start_over;
      disk.resume_from = resume_from;
      disk = abridged(disk);
    }
    return draw_up_plan(settings, offered, 61s, random());
  }
  Plan plan(const Disks& offered) {
    auto drawn = draw(offered);
    if (const auto* ending = std::get_if<Ending>(&drawn)) throw std::runtime_error(ending->reason);
    return std::get<Plan>(drawn);
  }
  std::uint64_t start(const Disks& offered) { return index(plan(offered).superstep); }
  std::string refusal(const Disks& offered) { return std::get<Ending>(draw(offered)).reason; }

  // Returns the run's name.
  std::string run(Disks& on, const Work& work) {
    const Plan drawn = plan(on);
    for (int number = 0; Volunteer & disk : on) {
      disk.record = {
          .job = drawn.job,
          .run = drawn.run,
          .fingerprint = drawn.fingerprint,
          .job_save = std::max(drawn.job_save, Superstep{work.job_save}),
          .printed = std::max(drawn.printed, Round{std::max(work.printed, work.halt_save)}),
          .seat_count = kSeats,
          .first_seat_count = kSeats,
          .voters = drawn.voters,
          .ids = {machine(number++).id},
          .retired = drawn.retired,
          .link = drawn.link};
      disk.record->retired_at = drawn.retired_at;
      disk.record->given_up = drawn.given_up;
      disk.record->entries = drawn.entries;
      if (work.job_save > 0) disk.files.clear();
      for (const Seat seat : Range<Seat>{{}, kSeats}) {
        const std::uint64_t parent = drawn.link.accepts_a_change ? 0 : drawn.link.parent;
        const auto write = [&](const Save& save) {
          disk.files.push_back({drawn.job,
                                seat,
                                save,
                                drawn.run,
                                {save.position[kJobLevel].passed, {}},
                                true,
                                kSeats,
                                parent});
        };
        if (work.job_save > 0) write(line_at(work.job_save));
        if (work.halt_save > 0) write(detached(line_at(work.halt_save)));
      }
    }
    return name_of_run(drawn.run);
  }
  std::string run_patched(Disks& on, const Work& work) {
    program = "patched";
    settings.accept_changed_program = true;
    std::string name = run(on, work);
    settings.accept_changed_program = false;
    return name;
  }

  std::mt19937_64 random{1};
  Settings settings{.shape = Shape::parse("1x3"), .machines = kSeats};
  std::string program = "first";
  std::string arguments = "long";
  std::string resume_from;
  Disks disks{kSeats};
};

TEST_F(Chains, ARunNamesItsParentAndEndsInTheDigestOfItsLink) {
  const Plan next = plan(disks);
  EXPECT_EQ(next.link.parent, disks[0].record->run);
  ChainLink other = next.link;
  other.parent += 1;
  EXPECT_NE(name_run(next.link, 0, 0), name_run(other, 0, 0));
}

TEST_F(Chains, DisksFromAnyEarlierMomentAreOfTheSameHistory) {
  Disks earlier = disks;
  for (std::uint64_t superstep = 20; superstep <= 400; superstep += 10) {
    run(disks, {superstep});
    EXPECT_EQ(start(earlier + disks), superstep);
    EXPECT_FALSE(reason_to_stay_out(plan(disks), earlier.front()));
    earlier.push_back(disks.front());
  }
}

TEST_F(Chains, TwoTipsAreRefusedHoweverManyRunsEachHasHad) {
  for (const int given_up_runs : {1, 3}) {
    for (const int restored_runs : {1, 2, 4}) {
      Disks given_up = disks;
      Disks restored = disks;
      std::string one;
      std::string other;
      resume_from.clear();
      for (int count = 0; count < given_up_runs; ++count) one = run(given_up, {60});
      for (int count = 0; count < restored_runs; ++count) other = run(restored, {36});
      const Disks all = restored + Disks{given_up[2]};
      EXPECT_THAT(refusal(all), HasSubstr("Run " + one + " is at superstep 60 on m3"));
      EXPECT_THAT(refusal(all), HasSubstr("Run " + other + " is at superstep 36 on m0, m1, m2"));
      EXPECT_TRUE(reason_to_stay_out(plan(restored), given_up[2]));
      resume_from = other;
      EXPECT_EQ(start(all), 36);
      EXPECT_FALSE(reason_to_stay_out(plan(all), given_up[2]));
      resume_from = one;
      EXPECT_EQ(start(all), 60);
    }
  }
}

TEST_F(Chains, NoOtherFlagChoosesBetweenThem) {
  Disks given_up = disks;
  run(given_up, {60});
  run(disks, {36});
  settings.accept_older_save = settings.accept_changed_program = settings.without_majority = true;
  EXPECT_THAT(refusal(disks + given_up), HasSubstr("--resume-from"));
}

TEST_F(Chains, AChoiceIsAskedForOnce) {
  Disks given_up = disks;
  run(given_up, {50});
  const Disks stale = given_up;
  run(given_up, {60});
  resume_from = run(disks, {36});
  Disks all = disks + given_up;
  run(all, {});
  EXPECT_EQ(start(all), 36) << "the flag may stay";
  resume_from.clear();
  EXPECT_EQ(start(all + given_up + stale), 36);
  EXPECT_FALSE(plan(all).link.descends_from(given_up[0].record->run));
  EXPECT_TRUE(plan(all).link.descends_from(disks[0].record->run));
  run(given_up, {70});
  EXPECT_THAT(refusal(all + given_up), HasSubstr("2 histories")) << "it has gone on since";
}

TEST_F(Chains, ARunThatNoDiskHasIsRefused) {
  resume_from = "7-0123456789";
  EXPECT_THAT(refusal(disks), HasSubstr("no history on these disks has run 7-0123456789"));
  EXPECT_THAT(refusal(Disks(kSeats)), HasSubstr("no history"));
}

TEST_F(Chains, ARunThatWentOnBeyondItsBackupIsASecondTip) {
  Disks live = disks;
  for (Volunteer& disk : live) {
    disk.record->job_save = Superstep{60};
    for (SaveFile& file : disk.files) file.save = line_at(60);
  }
  run(disks, {});
  EXPECT_EQ(start(disks + live), 60) << "the restored run has done nothing";
  run(disks, {.printed = 12});
  EXPECT_THAT(refusal(disks + live), HasSubstr("2 histories"));
}

TEST_F(Chains, StartsThatNeitherPrintedNorSavedMakeNoTip) {
  Disks failed = disks;
  run_patched(disks, {45});
  for (int tries = 0; tries < 40; ++tries) {
    program = "first";
    run(failed, {});
    EXPECT_THAT(refusal(failed + disks), HasSubstr("--accept-changed-program"));
    program = "patched";
    EXPECT_EQ(start(failed + disks), 45);
    EXPECT_FALSE(reason_to_stay_out(plan(disks), failed.front()));
  }
}

TEST_F(Chains, ButTheyStandForTheSaveThatTheyBeganWith) {
  Disks given_up = disks;
  run(given_up, {60});
  run(given_up, {});
  run(disks, {36});
  EXPECT_THAT(refusal(disks + given_up), HasSubstr("is at superstep 60"));
}

TEST_F(Chains, AndTheirVotersStillCount) {
  Disks moved = disks;
  run(moved, {});
  moved[0].record->voters = {{moved[0].record->run, 0, 3},
                             {MachineId{70}, MachineId{71}, MachineId{72}}};
  run(disks, {20});
  EXPECT_THAT(refusal(disks + Disks{moved[0]}), HasSubstr("--without-majority"));
}

TEST_F(Chains, AResumeTakesOnlyTheFilesThatItsTipNames) {
  Disks elsewhere = disks;
  const std::uint64_t first = disks[0].record->run;
  for (Volunteer& disk : disks) {
    disk.record->printed = Round{100};
    for (SaveFile file : std::vector(disk.files)) {
      file.save = detached(line_at(18));
      file.floors = {Round{18}, {}};
      disk.files.push_back(file);
      file.save = line_at(20);
      disk.files.push_back(file);
    }
  }
  EXPECT_EQ(start(disks), 20);
  run_patched(elsewhere, {.printed = 100});
  for (int runs = 0; runs < 40; ++runs) {
    EXPECT_EQ(start(disks + elsewhere), 10);
    EXPECT_EQ(plan(disks + elsewhere).origin_run, first);
    run(elsewhere, {});
  }
}

TEST_F(Chains, ATipNamesTheHaltsSavesThatItBeganWithAndTheJobSaveBehindThem) {
  for (std::uint64_t superstep = 18; superstep < 24; ++superstep) {
    run(disks, {.halt_save = superstep});
    run(disks, {});
    EXPECT_EQ(start(disks), superstep);
  }
  settings.accept_changed_program = true;
  EXPECT_EQ(start(disks), 10);
}

TEST_F(Chains, TheFinishOfAnotherHistoryEndsNothing) {
  Disks given_up = disks;
  run(given_up, {60});
  given_up[0].record->finished = true;
  const std::string restored = run(disks, {36});
  Disks all = disks + given_up;
  EXPECT_THAT(refusal(all), HasSubstr("is over"));
  resume_from = restored;
  run(all, {});
  resume_from.clear();
  EXPECT_EQ(start(all + given_up), 36);
}

// Or the archive that has its record would pass for taken over.
TEST_F(Chains, ARunThatFailedWithoutKnowingOfTheSaveIsFollowedToo) {
  Volunteer failed{
      .record = DiskRecord{.job = disks[0].record->job, .run = run_after(5, 0), .finished = true}};
  const Plan next = plan(disks + Disks{failed});
  EXPECT_EQ(next.superstep, Superstep{10});
  EXPECT_TRUE(next.link.follows(failed.record->run, {}));
}

TEST_F(Chains, FilesWhoseRecordsAreLostGoOnIfTheirRunAcceptedNothing) {
  const Disks earlier = disks;
  run(disks, {20});
  const std::uint64_t lost = disks[0].record->run;
  for (Volunteer& disk : disks) disk.record.reset();
  const Plan next = plan(earlier + disks);
  EXPECT_EQ(next.superstep, Superstep{20});
  EXPECT_EQ(next.link.parent, lost);
  EXPECT_GT(run_number(next.run), run_number(lost));
}

TEST_F(Chains, OtherwiseTheyAreASecondTipWithAnUnknownProgram) {
  const Disks earlier = disks;
  settings.accept_changed_program = true;  // as for a module, which no fingerprint shows
  const std::string later = run(disks, {20});
  settings.accept_changed_program = false;
  for (Volunteer& disk : disks) disk.record.reset();
  EXPECT_THAT(refusal(earlier + disks), HasSubstr("a later run than any record"));
  resume_from = name_of_run(earlier[0].record->run);
  EXPECT_EQ(start(earlier + disks), 10);
  resume_from = later;
  EXPECT_THAT(refusal(earlier + disks), HasSubstr("--accept-changed-program"));
  settings.accept_changed_program = true;
  EXPECT_EQ(start(earlier + disks), 20);
}

TEST_F(Chains, SoAreTheyBesideARecordThatWasPutBack) {
  const Disks backup = disks;
  run(disks, {20});
  for (std::size_t at = 0; at < disks.size(); ++at) disks[at].record = backup[at].record;
  EXPECT_THAT(refusal(disks), HasSubstr("a later run than any record"));
}

// 0.2.0 could leave records with no voters, and any disks are a majority of none.
TEST_F(Chains, ASaveThatComesVeryLateIsKeptAndOffered) {
  Disks late = disks;
  run(late, {20});
  for (Volunteer& disk : disks) disk.record->voters = {};
  EXPECT_THAT(reason_to_stay_out(plan(disks), late[0]).value(), HasSubstr("superstep 20"));
  run(disks, {12});
  EXPECT_THAT(refusal(disks + late), HasSubstr("is at superstep 20"));
}

TEST_F(Chains, ARecordIsBoundedAndAnOfferIsBrief) {
  const Disks earliest = disks;
  for (std::uint64_t superstep = 11; superstep < 1100; ++superstep) run(disks, {superstep});
  const auto size_of = [](const Volunteer& disk) { return encode(disk.record).header.size(); };
  EXPECT_LT(size_of(disks[0]), 20'000);
  disks[0].record->ids = {MachineId{99}};
  EXPECT_LT(size_of(abridged(disks[0])), 1000);
  EXPECT_THAT(refusal(disks + earliest), HasSubstr("2 histories")) << "nothing is guessed";
}

TEST_F(Chains, AHistoryThatForkedWithinTheNamedRunDoesNotStandForIt) {
  Disks restored = disks;
  run(restored, {20});
  resume_from = name_of_run(disks[0].record->run);
  EXPECT_THAT(refusal(restored), HasSubstr("no history on these disks has run"));
}

TEST_F(Chains, AChoiceIsNotMadeAgainForALaterSaveOfTheSameRun) {
  Disks late = disks;
  for (Volunteer& disk : late) {
    disk.record->job_save = Superstep{30};
    for (SaveFile& file : disk.files) file.save = line_at(30);
  }
  resume_from = name_of_run(disks[0].record->run);
  run(disks, {70});
  EXPECT_THAT(refusal(disks + late), HasSubstr("Run " + resume_from + "-30 is at superstep 30"));
  resume_from += "-30";
  EXPECT_EQ(start(disks + late), 30);
}

TEST_F(Chains, AChoiceCanBeTakenBackUntilTheNextJobSave) {
  Disks all = disks;
  const std::string far = run(all, {50});
  const std::string near = run(disks, {20});
  all = disks + all;
  for (const std::string& name : {near, far, near}) {
    resume_from = name;
    EXPECT_EQ(start(all), name == far ? 50 : 20);
    run(all, {});
  }
  run(all, {25});
  resume_from = far;
  EXPECT_THAT(refusal(all), HasSubstr("no history on these disks has run"));
}

TEST_F(Chains, ATornSaveBesideALostRecordKeepsAnOldDiskFromPassingForTheNewest) {
  Disks old = disks;
  run(disks, {28});
  old[0].archived.files = {disks[0].files.front()};
  EXPECT_THAT(refusal(old), HasSubstr("--accept-older-save to go back to superstep 10"));
  settings.accept_older_save = true;
  EXPECT_EQ(start(old), 10);
}

class LentDisks : public Chains, public testing::WithParamInterface<const char*> {
 protected:
  // Returns the first disk, once a job with those arguments has taken it and finished.
  Disks lend(const std::string& to) {
    Disks theirs = Disks{disks[0]} + Disks(2);
    const std::string own = std::exchange(arguments, to);
    settings.start_over = true;
    run(theirs, {});
    settings.start_over = false;
    arguments = own;
    theirs[0].record->finished = true;
    theirs[0].files.clear();
    disks[0] = {};
    return {theirs[0]};
  }
};

TEST_P(LentDisks, EndNoJobThatHasSavedSince) {
  const Disks lent = lend(GetParam());
  const std::string name = run(disks, {20});
  disks[1] = disks[2] = {};  // so that its voters do not speak for it
  settings.without_majority = true;
  if (GetParam() == arguments) {
    EXPECT_THAT(refusal(disks + lent), HasSubstr(name));
    resume_from = name;
  }
  EXPECT_EQ(start(disks + lent), 20);
}

TEST_P(LentDisks, NorOneThatStillHasItsVoters) {
  const Disks lent = lend(GetParam());
  if (GetParam() == arguments) resume_from = name_of_run(disks[1].record->run);
  EXPECT_EQ(start(disks + lent), 10);
}

TEST_P(LentDisks, FreeNoLateDiskWithALaterSave) {
  const Disks lent = lend(GetParam());
  run(disks, {20});
  arguments = "third";
  EXPECT_TRUE(reason_to_stay_out(plan(lent + Disks(2)), disks[1]));
}

INSTANTIATE_TEST_SUITE_P(To, LentDisks, testing::Values("short", "long"));

TEST_F(Chains, AFailedResumeKeepsTheHaltsSavesThatItBeganWith) {
  disks = Disks(kSeats);
  run(disks, {.halt_save = 41});
  run(disks, {});
  for (Volunteer& disk : disks) disk.record->has_failed = true;
  EXPECT_EQ(start(disks), 41);
}

TEST_F(Chains, AnyNumberOfHaltsLeavesTheJobSaveNamed) {
  for (std::uint64_t save = 11; save < 30; ++save) run(disks, {save});
  for (std::uint64_t halt = 30; halt < 70; ++halt) run(disks, {.halt_save = halt});
  program = "patched";
  settings.accept_changed_program = true;
  EXPECT_EQ(start(disks), 29);
}

}  // namespace
}  // namespace polder
