#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "protocol/membership/view_changer.hpp"

namespace polder {
namespace {

TEST(Seating, GivesEveryRankOneSeatInItsOwnPod) {
  for (const char* text : {"1", "7", "2x3", "3x5", "2x2x4", "5x1"}) {
    const Shape shape = Shape::parse(text);
    for (std::size_t machines = shape.pod_count(); machines < 2 * shape.rank_count(); ++machines) {
      const Seating seating(shape, machines);
      Rank next{};
      for (const Seat seat : seating.seats()) {
        ASSERT_GT(seating.ranks(seat).count, 0U);
        for (const Rank rank : seating.ranks(seat)) {
          ASSERT_EQ(rank, std::exchange(next, next + 1));
          ASSERT_EQ(seating.seat_of(rank), seat);
          ASSERT_EQ(seating.pod_of(seat), shape.pod_of(rank));
        }
      }
      ASSERT_EQ(index(next), shape.rank_count());
      for (const Pod pod : seating.pods()) {
        ASSERT_LE(seating.seats(pod).count, seating.machine_count(pod));
      }
    }
  }
}

TEST(Roster, SkipsMachinesOnTheSameHost) {
  PodView view{.seats = {machine(0, "a"), machine(1, "a"), machine(2, "b"), machine(3, "c")}};
  const Roster roster({Shape::parse("4"), 4}, {view});
  EXPECT_EQ(names(roster.holders(Seat{0})), "m0 m2");
  EXPECT_EQ(names(roster.file_holders(Seat{3})), "m3 m0 m2");
  EXPECT_EQ(names(roster.keepers()), "m0 m2 m3");
}

TEST(Roster, SpreadsTheCopiesOfARackOverAnother) {
  PodView view;
  for (int number = 0; number < 9; ++number)
    view.seats.push_back(machine(number, std::array{"a", "b", "c"}.at(number / 3)));
  const Roster roster({Shape::parse("9"), 9}, {view});
  std::vector<Member> partners;
  for (const Seat seat : Range<Seat>{Seat{0}, 9}) partners.push_back(roster.partner(seat));
  EXPECT_EQ(names(partners), "m3 m4 m5 m6 m7 m8 m0 m1 m2");
}

// Ten pods of 40, over which the hosts are dealt in turn.
TEST(Roster, KeepsCopiesAndVotersOffNeighbouringHosts) {
  std::vector<PodView> views(10);
  for (int host = 0; host < 400; ++host) views[host % 10].seats.push_back(machine(host));
  const Roster roster({Shape::parse("10x40"), 400}, views);
  for (const Seat seat : Range<Seat>{Seat{0}, 400}) {
    const auto [low, high] = std::minmax(roster.occupant(seat).id, roster.partner(seat).id);
    EXPECT_EQ(index(high) - index(low), 200U);
  }
  const std::vector<MachineId> voters = due_voters(roster, 10);
  ASSERT_EQ(voters.size(), 15U);
  for (std::size_t first = 0; first + 7 < voters.size(); ++first)
    EXPECT_GT(index(voters[first + 7]) - index(voters[first]), 100U);
}

TEST(Roster, FindsThreeDisksAndThreeKeepersInTwoDomains) {
  const PodView view{.seats = {machine(0, "a"), machine(1, "b"), machine(2, "a")}};
  const Roster roster({Shape::parse("3"), 3}, {view});
  EXPECT_EQ(names(roster.file_holders(Seat{1})), "m1 m2 m0");
  EXPECT_EQ(names(roster.keepers()), "m0 m1 m2");
}

TEST(Roster, PutsTheThirdCopyInTheNextPod) {
  const Roster roster({Shape::parse("2x3"), 6}, {view_of({0, 1, 2}), view_of({3, 4, 5})});
  EXPECT_EQ(names(roster.file_holders(Seat{2})), "m2 m0 m5");
  EXPECT_EQ(names(roster.file_holders(Seat{3})), "m3 m4 m0");
}

TEST(Roster, PutsACopyInTheNextPodEvenIfItSharesTheHosts) {
  const PodView first{.seats = {machine(0, "a"), machine(1, "b"), machine(2, "c")}};
  const PodView second{.seats = {machine(3, "a"), machine(4, "b"), machine(4, "b")}};
  const Roster roster({Shape::parse("2x3"), 6}, {first, second});
  EXPECT_EQ(names(roster.file_holders(Seat{0})), "m0 m1 m2 m3");
  EXPECT_EQ(names(roster.file_holders(Seat{3})), "m3 m4 m2");
}

TEST(Roster, KeepsTheStoreInOnePodWhileAnyHasThreeDomains) {
  const auto keepers = [](std::vector<PodView> views) {
    return names(Roster({Shape::parse("3x3"), 9}, std::move(views)).keepers());
  };
  EXPECT_EQ(keepers({view_of({0, 1, 1}), view_of({3, 3, 5}), view_of({6, 7, 8})}), "m6 m7 m8");
  EXPECT_EQ(keepers({view_of({0, 1, 1}), view_of({3, 3, 5}), view_of({6, 7, 7})}), "m0 m1 m3");
}

TEST(Roster, PassesOverUnfitKeepersWhileThereAreThreeOthers) {
  Roster roster({Shape::parse("2x3"), 6}, {view_of({0, 1, 2}), view_of({3, 4, 5})});
  const auto keepers_without = [&](std::initializer_list<int> numbers) {
    std::set<MachineId> unfit;
    for (const int number : numbers) unfit.insert(machine(number).id);
    roster.set_unfit_keepers(unfit);
    return names(roster.keepers());
  };
  EXPECT_EQ(keepers_without({2}), "m3 m4 m5");
  EXPECT_EQ(keepers_without({2, 3}), "m0 m1 m4");
  EXPECT_EQ(keepers_without({0, 1, 2, 3}), "m0 m1 m2");
}

TEST(Roster, IgnoresAnOlderView) {
  Roster roster({Shape::parse("3"), 3}, {view_of({0, 1, 2})});
  PodView newer = view_of({0, 7, 2});
  newer.number = ViewNumber{2};
  PodView older = view_of({0, 6, 2});
  older.number = ViewNumber{1};
  EXPECT_TRUE(roster.install(Pod{0}, newer));
  EXPECT_FALSE(roster.install(Pod{0}, older));
  EXPECT_FALSE(roster.pod_of(machine(1).id));
  EXPECT_EQ(roster.occupant(Seat{1}).name, "m7");
}

Change loss_of(int number) { return {.evicted = {machine(number)}, .fault = "a crash"}; }

TEST(NextView, SeatsASpareAtOnceWhereTheLostMachineSat) {
  const PodView next =
      next_view(view_of({0, 1, 2}), loss_of(1), {{machine(8, "m0")}, {machine(9)}});
  EXPECT_EQ(names(next.seats), "m0 m9 m2");
  EXPECT_EQ(next.rollbacks, 1U);
}

TEST(NextView, DoublesUpThePartnerAndLaterHandsBack) {
  const PodView doubled = next_view(view_of({0, 1, 2}), loss_of(1), {});
  EXPECT_EQ(names(doubled.seats), "m0 m2 m2");
  const PodView spread = next_view(doubled, {}, {{machine(9), 2s}, {machine(10), 2s}});
  EXPECT_EQ(names(spread.seats), "m0 m2 m9");
  EXPECT_EQ(spread.rollbacks, 1U);
}

TEST(NextView, TakesALostLeadersSuccessorFromAnotherRack) {
  const PodView view{.seats = {machine(0, "a"), machine(1, "a"), machine(2, "b"), machine(3, "c")}};
  EXPECT_EQ(names(next_view(view, loss_of(0), {}).seats), "m2 m1 m2 m3");
}

TEST(NextView, APodOnOneMachineLeavesTheSecondSpareToOthersAtFirst) {
  const PodView able = next_view(view_of({0, 0, 0}), {}, {{machine(9)}, {machine(10)}});
  EXPECT_EQ(names(able.seats), "m0 m0 m9");
  EXPECT_EQ(names(next_view(able, {}, {{machine(10), 2s}}).seats), "m0 m10 m9");
}

TEST(NextView, TheLessAPodNeedsASpareTheLongerThatMustHaveBeenFree) {
  const auto takers = [](Duration free) {
    std::string seats;
    for (const PodView& view : {view_of({0, 0, 0}), view_of({0, 0, 1}), view_of({0, 0, 1, 2})}) {
      seats += includes(next_view(view, {}, {{machine(9), free}}).seats, machine(9).id) ? "y" : "n";
    }
    return seats;
  };
  EXPECT_EQ(takers(0s), "ynn");
  EXPECT_EQ(takers(2s), "yyn");
  EXPECT_EQ(takers(4s), "yyy");
}

TEST(NextView, APodThatCanGoOnLeavesANewSpareToOneThatStandsStill) {
  const auto after_a_crash = [](const PodView& view, Duration free) {
    return names(next_view(view, loss_of(1), {{machine(9), free}}, true).seats);
  };
  EXPECT_EQ(after_a_crash(view_of({0, 1, 2}), 0s), "m0 m2 m2");
  EXPECT_EQ(after_a_crash(view_of({0, 1, 2}), 2s), "m0 m9 m2");
  EXPECT_EQ(after_a_crash(view_of({0, 1, 0}), 0s), "m0 m9 m0");
}

TEST(NextView, APodOnOneDomainKeepsItsSeatsForSparesFromOthers) {
  EXPECT_EQ(names(next_view(view_of({0, 0, 0}), {}, {{machine(9, "m0"), 1h}}).seats), "m0 m0 m0");
}

}  // namespace
}  // namespace polder
