#include "protocol/membership/triage.hpp"

#include <gmock/gmock.h>

#include "fixtures.hpp"
#include "protocol/membership/casualties.hpp"
#include "protocol/membership/quarantine.hpp"
#include "protocol/messages/keys.hpp"

namespace polder {
namespace {

// Machine 4, in the second pod.
class SickMachine : public testing::Test {
 protected:
  SickMachine() {
    context_.plan = {.views = {view_of({0, 1, 2}), view_of({3, 4, 5})},
                     .origins = std::vector<Save>(2, save_at(kJobLevel, 0))};
    context_.directory.begin(*context_.plan);
  }

  void enter(PodView view) {
    view.number = context_.roster->view(Pod{1}).number + 1;
    context_.roster->install(Pod{1}, std::move(view));
    triage_.enter_view();
  }

  // The seats of the view that follows, if there is no spare.
  std::string judge() {
    ViewChanger view_changer(context_, Pod{1});
    view_changer.receive({keys::kSpares});
    const std::optional<Change> change = triage_.judge(view_changer);
    if (!change) return "";
    enter(next_view(context_.roster->view(Pod{1}), *change, {}));
    return names(context_.roster->view(Pod{1}).seats);
  }

  static Position after_round(std::uint64_t round) { return {{{.sent = Round{round}}, {}}}; }
  std::string die(std::uint64_t round, bool is_killed = false) {
    triage_.note_death({.rank = Rank{4}, .killed = is_killed}, after_round(round), base_);
    return judge();
  }
  std::string err(std::uint64_t round) {
    triage_.note_error(Rank{4}, {"no such file"}, "met an error", after_round(round), base_);
    return judge();
  }
  void follow(Symptom symptom, std::uint64_t place, const std::vector<int>& witnesses = {9},
              PodView view = view_of({3, 4, 5})) {
    Casualty& casualty = view.casualties.emplace_back(Casualty{symptom, place});
    for (const int number : witnesses) {
      casualty.times[machine(number).address] = 1;
      casualty.witnesses.insert(machine(number).domain);
    }
    enter(view);
  }

  Save base_;
  Context context_{{.shape = Shape::parse("2x3"), .machines = 6}, machine(4), Time{}, heap()};
  Triage triage_{context_, Pod{1}, [this](Rank, const from_worker::Fail& failure) {
                   context_.conclude_failed(failure);
                 }};
};

TEST_F(SickMachine, GivesUpItsSeatAtTheSecondDeathInAShortTime) {
  EXPECT_EQ(die(7), "m3 m4 m5");
  context_.now += 1h;
  EXPECT_EQ(die(900), "m3 m4 m5");
  EXPECT_EQ(die(890), "m3 m5 m5");
  EXPECT_NE(context_.sickness, "");
}

TEST_F(SickMachine, FailsTheJobIfTwoOthersDiedAtTheSamePlace) {
  follow(Symptom::kDeath, 7, {8, 9});
  EXPECT_EQ(die(7), "");
  EXPECT_EQ(context_.verdict.value().outcome, Outcome::kFailed);
}

TEST_F(SickMachine, GivesUpItsSeatForAnErrorThatNoOtherMeets) {
  EXPECT_EQ(err(7), "");
  context_.now += 2s;
  EXPECT_EQ(judge(), "m3 m5 m5");
  EXPECT_EQ(context_.sickness, "no such file");
  EXPECT_FALSE(context_.verdict);
}

TEST_F(SickMachine, KeepsItsSeatAndFailsTheJobIfItsPodSharesTheError) {
  EXPECT_EQ(err(7), "");
  triage_.note_error_is_shared();
  EXPECT_EQ(judge(), "");
  EXPECT_EQ(context_.verdict.value().reason, "no such file");
  EXPECT_EQ(context_.sickness, "");
}

TEST_F(SickMachine, FailsTheJobWithItsErrorIfTwoOthersEndedThere) {
  follow(Symptom::kDeath, 7, {9});
  EXPECT_EQ(err(7), "m3 m5 m5");
  follow(Symptom::kDeath, 7, {8, 9});
  EXPECT_EQ(err(7), "");
  EXPECT_EQ(context_.verdict.value().reason, "no such file");
}

TEST_F(SickMachine, LeavesTheVerdictToAThirdMachine) {
  for (const std::vector<int>& witnesses : {std::vector{9}, std::vector{4, 9}}) {
    follow(Symptom::kDeath, 7, witnesses);
    EXPECT_EQ(die(7), "m3 m5 m5");
  }
  follow(Symptom::kBadDisk, 0);
  context_.disk_failure = "it is full";
  EXPECT_EQ(judge(), "m3 m5 m5");
  EXPECT_FALSE(context_.verdict);
}

TEST_F(SickMachine, FailsTheJobAfterOneOtherIfItsPodCannotDoWithoutIt) {
  follow(Symptom::kDeath, 7, {9}, view_of({3, 4, 4}));
  EXPECT_EQ(die(7), "");
  EXPECT_EQ(context_.verdict.value().outcome, Outcome::kFailed);
}

TEST_F(SickMachine, BlamesNoRelapseOnTheJob) {
  context_.was_sick = true;
  follow(Symptom::kDeath, 7, {8, 9});
  EXPECT_EQ(die(7), "m3 m5 m5");
}

TEST_F(SickMachine, HaltsTheJobInTheEndIfItsPodCannotDoWithoutIt) {
  enter(view_of({3, 4, 4}));
  for (int kills = 1; kills < 5; ++kills) EXPECT_EQ(die(7, true), "m3 m4 m4");
  EXPECT_EQ(die(7, true), "");
  EXPECT_EQ(context_.verdict.value().outcome, Outcome::kHalted);
}

TEST_F(SickMachine, FailsTheJobIfItsWorkersDieAnywhereWithNoSaveBetween) {
  enter(view_of({3, 4, 4}));
  for (const std::uint64_t round : {9, 7, 8, 10}) EXPECT_EQ(die(round), "m3 m4 m4");
  base_ = save_at(kJobLevel, 1);
  for (const std::uint64_t round : {19, 17, 18, 20}) EXPECT_EQ(die(round), "m3 m4 m4");
  EXPECT_EQ(die(16), "");
  EXPECT_EQ(context_.verdict.value().outcome, Outcome::kFailed);
}

TEST_F(SickMachine, GivesUpTheSeatThatHungIfItsPodCannotDoWithoutIt) {
  for (const auto& [before, after] :
       {std::pair(view_of({3, 4, 4}), "m3 m3 m4"), std::pair(view_of({3, 4, 3}), "m3 m3 m4")}) {
    enter(before);
    triage_.note_hang(Rank{4}, after_round(7), 1h);
    EXPECT_EQ(judge(), after);
  }
}

TEST_F(SickMachine, HaltsTheJobIfItsDiskIsTheThirdToFailSinceAJobSave) {
  follow(Symptom::kBadDisk, 0, {8, 9});
  context_.disk_failure = "it is full";
  EXPECT_EQ(judge(), "");
  EXPECT_EQ(context_.verdict.value().reason, "it is full");
}

TEST_F(SickMachine, LetsASuperstepRunThatWasEndedOnce) {
  follow(Symptom::kHang, 7);
  triage_.note_hang(Rank{4}, after_round(7), 1h);
  EXPECT_FALSE(triage_.has_a_symptom());
  triage_.note_hang(Rank{4}, after_round(8), 1h);
  EXPECT_EQ(judge(), "m3 m5 m5");
}

TEST_F(SickMachine, RemembersAHangThroughOtherSymptoms) {
  enter(view_of({3, 4, 4}));
  for (const std::uint64_t round : {7, 8}) {
    triage_.note_hang(Rank{4}, after_round(round), 1h);
    judge();
  }
  die(7);
  for (const std::uint64_t round : {7, 8}) triage_.note_hang(Rank{4}, after_round(round), 1h);
  EXPECT_FALSE(triage_.has_a_symptom());
}

TEST_F(SickMachine, RemembersAWitnessThroughADeathAtAnEarlierPlace) {
  follow(Symptom::kDeath, 8, {8, 9});
  EXPECT_EQ(die(7), "m3 m4 m5");
  EXPECT_EQ(die(8), "");
  EXPECT_EQ(context_.verdict.value().outcome, Outcome::kFailed);
}

TEST_F(SickMachine, BlamesTheJobForNoPlaceThatItHasPassedSince) {
  follow(Symptom::kDeath, 7, {8, 9});
  EXPECT_EQ(die(90), "m3 m4 m5");
  EXPECT_EQ(die(7), "m3 m5 m5");
}

TEST_F(SickMachine, TakesAKillFurtherOnAsProofToo) {
  follow(Symptom::kDeath, 7, {8, 9});
  EXPECT_EQ(die(90, true), "m3 m4 m5");
  EXPECT_EQ(die(7), "m3 m4 m5");
}

TEST_F(SickMachine, GivesUpItsSeatAtTheSecondDeathAtOnePlaceHoweverLate) {
  EXPECT_EQ(die(7), "m3 m4 m5");
  context_.now += 1h;
  EXPECT_EQ(die(7), "m3 m5 m5");
}

TEST_F(SickMachine, IsOneWitnessWithTheOtherAgentsOfItsHost) {
  PodView view = view_of({3, 4, 5});
  view.casualties = {{Symptom::kDeath, 7, {{"another port", 1}}, {machine(4).domain}}};
  enter(view);
  EXPECT_EQ(die(7), "m3 m4 m5");
  EXPECT_FALSE(context_.verdict);
}

TEST_F(SickMachine, IsForgottenOnceItsPodHasSavedBeyondThePlace) {
  PodView view;
  for (const std::uint64_t place : {6, 7}) remember({Symptom::kHang, place}, view);
  remember({Symptom::kBadDisk, 0}, view);
  forget_casualties_before({.position = after_round(7)}, view);
  EXPECT_EQ(view.casualties.size(), 2);
  EXPECT_TRUE(has_hung_since({.position = after_round(7)}, view));
  EXPECT_FALSE(has_hung_since({.position = after_round(8)}, view));
}

TEST_F(SickMachine, IsSeatedOnlyByAPodThatStandsStill) {
  const std::vector<Spare> spares{{machine(9), 1h, true}};
  const Change crash{.evicted = {machine(5)}};
  EXPECT_EQ(names(next_view(view_of({3, 4, 5}), crash, spares).seats), "m3 m4 m3");
  EXPECT_EQ(names(next_view(view_of({3, 3, 5}), crash, spares).seats), "m3 m3 m9");
}

TEST(Quarantine, GrowsWithEachRelapseAndIsForgotten) {
  Quarantine quarantine;
  Time now;
  for (const Duration term : {30s, 120s, 480s}) {
    quarantine.note_exit("its workers die", true, now);
    EXPECT_EQ(quarantine.exclusion(now).value().left, term);
    now += term + 1s;
    EXPECT_EQ(quarantine.exclusion(now).value().left, 0s);
  }
  now += 2h;
  for (int evictions = 0; evictions < 3; ++evictions) {
    EXPECT_FALSE(quarantine.exclusion(now));
    quarantine.note_exit("", true, now);
  }
  EXPECT_EQ(quarantine.exclusion(now).value().left, 30s);
}

TEST(Quarantine, OutlastsIdlenessAndItsAgent) {
  Quarantine quarantine;
  const Time now = Time() + 5h;
  quarantine.note_exit("its workers die", true, Time());
  quarantine.note_idleness(now);
  Quarantine heir;
  heir.inherit(quarantine.legacy(now).value(), Time());
  EXPECT_EQ(heir.exclusion(Time()).value().left, 0s);
  heir.note_exit("its workers die", true, Time());
  EXPECT_EQ(heir.exclusion(Time()).value().left, 120s);
}

}  // namespace
}  // namespace polder
