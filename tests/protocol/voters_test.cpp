#include "protocol/lifecycle/voters.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "fixtures.hpp"
#include "protocol/lifecycle/voter_watch.hpp"
#include "protocol/membership/roster.hpp"

namespace polder {
namespace {

TEST(Voters, ChangeInTwoStepsAndOneChangeAtATime) {
  Roster roster(Seating(Shape::parse("3"), 3), {view_of({0, 1, 2})});
  const auto step = [&](const Voters& voters) { return next_voters(voters, roster, 1, 1); };
  const auto replace = [&](PodView view) {
    view.number = roster.view(Pod{0}).number + 1;
    roster.install(Pod{0}, std::move(view));
  };
  const Voters first = step({});
  EXPECT_EQ(step(first), first);

  replace(view_of({0, 1, 1}));
  const Voters joint = step(first);
  EXPECT_EQ(joint.present, (std::vector{machine(0).id, machine(1).id}));
  EXPECT_EQ(joint.former, first.present);

  replace(view_of({0, 1, 7}));
  const Voters settled = step(joint);
  EXPECT_TRUE(settled.present == joint.present && settled.former.empty());
  EXPECT_TRUE(first < joint && joint < settled && settled < step(settled));
}

TEST(Voters, OfALargeJobOutlastAPodOrTheFirstMachineOfEveryPod) {
  for (const auto& [pods, size] : {std::pair<int, int>{3, 8}, {5, 3}, {16, 3}, {64, 4}}) {
    std::vector<PodView> views(pods);
    for (int number = 0; number < pods * size; ++number) {
      views[number / size].seats.push_back(machine(number));
    }
    const Roster roster(Seating(Shape::parse(fmt::format("{}x8", pods)), pods * size), views);
    const Voters voters = next_voters({}, roster, 1, pods);
    EXPECT_EQ(voters.present.size(), 15);
    std::set<MachineId> other_pods;
    std::set<MachineId> mates;
    for (int number = 0; number < pods * size; ++number) {
      if (number >= size) other_pods.insert(machine(number).id);
      if (number % size > 0) mates.insert(machine(number).id);
    }
    EXPECT_TRUE(voters.are_mostly_among(other_pods) && voters.are_mostly_among(mates));
  }
}

TEST(Voters, OutlastAnyOneCrashInEveryPod) {
  for (const auto& [pods, size] : {std::pair<int, int>{2, 16}, {7, 3}, {16, 3}, {64, 4}}) {
    std::vector<PodView> views(pods);
    for (int number = 0; number < pods * size; ++number) {
      views[number / size].seats.push_back(machine(number));
    }
    const Roster roster(Seating(Shape::parse(fmt::format("{}x16", pods)), pods * size), views);
    const Voters voters = next_voters({}, roster, 1, pods);
    std::set<MachineId> left = voters.all();
    for (const PodView& view : views) {
      const auto is_voter = [&](const Member& member) { return left.contains(member.id); };
      const auto victim = std::ranges::find_if(view.seats, is_voter);
      if (victim != view.seats.end()) left.erase(victim->id);
    }
    EXPECT_TRUE(voters.are_mostly_among(left)) << pods;
  }
}

// Of an earlier run's three voters, one did not come. The others' disks are with m1 and the spare
// m9.
class EarlierVoters : public testing::Test {
 protected:
  EarlierVoters() {
    Plan plan{.run = 2, .views = {view_of({0, 1, 2})}, .origins = {Save{}}};
    plan.voters = context.decisions.voters = {{1, 0, 1}, earlier};
    context.decisions.heirs = {{earlier[1], machine(1).id}, {earlier[2], spare}};
    context.directory.begin(plan);
    context.plan = plan;
    watch.emplace(context);
  }

  bool is_outvoted() {
    watch->think();
    return watch->is_outvoted();
  }

  const std::vector<MachineId> earlier{MachineId{71}, MachineId{72}, MachineId{73}};
  const MachineId spare = machine(9).id;
  Context context{{.shape = Shape::parse("3"), .machines = 3}, machine(0), Time(), heap()};
  std::optional<VoterWatch> watch;
};

TEST_F(EarlierVoters, AreLostWithTheMachinesThatHaveTheirDisks) {
  EXPECT_TRUE(is_outvoted());
  context.spares[spare] = {};
  EXPECT_FALSE(is_outvoted());
  PodView view = view_of({0, 0, 2});
  view.number = ViewNumber{1};
  context.roster->install(Pod{0}, view);
  EXPECT_TRUE(is_outvoted());
}

TEST_F(EarlierVoters, AreDroppedOnlyOnceMostHaveRecordedTheirSuccessors) {
  Voters& voters = context.decisions.voters;
  context.spares[spare] = voters.edition;
  voters = next_voters(voters, *context.roster, 2, 1);
  EXPECT_FALSE(is_outvoted());
  EXPECT_FALSE(watch->may_drop_the_former());
  context.spares[spare] = voters.edition;
  EXPECT_TRUE(watch->may_drop_the_former());
}

TEST(VoterWatch, DoesNotTakeABlankReplacementForTheVoterThatHadItsAddress) {
  Context context{{.shape = Shape::parse("3"), .machines = 3}, machine(0), Time(), heap()};
  Plan plan{.run = 1, .views = {view_of({0, 1, 2})}, .origins = {Save{}}};
  context.directory.begin(plan);
  context.plan = plan;
  Voters& voters = context.decisions.voters;
  voters = next_voters(voters, *context.roster, 1, 1);
  VoterWatch watch(context);
  watch.think();

  PodView view = view_of({0, 4, 5});
  view.number = ViewNumber{1};
  view.seats[2].address = machine(2).address;
  context.roster->install(Pod{0}, view);
  voters = next_voters(voters, *context.roster, 1, 1);
  watch.think();
  EXPECT_TRUE(watch.is_outvoted());
  EXPECT_FALSE(watch.may_drop_the_former());

  context.decisions.merge(
      {.heirs = {{machine(2).id, machine(5).id}}});  // it has the disk after all
  watch.think();
  EXPECT_FALSE(watch.is_outvoted());
  EXPECT_TRUE(watch.may_drop_the_former());
  context.decisions.merge({.voters = next_voters(voters, *context.roster, 1, 1)});
  EXPECT_TRUE(context.decisions.heirs.empty());
}

}  // namespace
}  // namespace polder
