#include "protocol/membership/stragglers.hpp"

#include <gtest/gtest.h>

#include <random>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "protocol/membership/view_changer.hpp"
#include "protocol/messages/keys.hpp"

namespace polder {
namespace {

// Machine 3 leads the second pod. The first keeps the store.
class SlowMachines : public testing::Test {
 protected:
  SlowMachines() {
    context_.plan = {.views = {view_of({0, 1, 2}), view_of({3, 4, 5})},
                     .origins = std::vector<Save>(2, save_at(kJobLevel, 0))};
    context_.directory.begin(*context_.plan);
  }

  // For that long, machine 5 is that many times as slow as the others. Returns whether it is due.
  bool pass(Stragglers& stragglers, Duration span, float times) {
    for (const int number : {3, 4}) {
      stragglers.note(machine(number).id,
                      {.waiting = 1 - 1 / times, .work = {1 / times, 1}, .span = kFiguresSpan});
    }
    stragglers.note(machine(5).id, {.work = {1, times}, .span = kFiguresSpan});
    for (const Time end = context_.now + span; context_.now < end;) {
      context_.now += kHeartbeat;
      stragglers.think(move_);
    }
    return stragglers.is_due();
  }

  // How long machine 5 stays slow in that view before it is due, and what the next view says.
  std::pair<Duration, Swap> wait_out(const PodView& view, Duration calm = 0s) {
    Stragglers stragglers(context_, view);
    pass(stragglers, calm, 1);
    const Time began = context_.now + kHeartbeat;
    while (!pass(stragglers, kHeartbeat, 2)) continue;
    return {context_.now - began, stragglers.swap()};
  }

  // The view that the leader proposes, among these spares, once they have been free for that long.
  std::string seats_after(const Change& change, const std::vector<int>& spares, Duration free) {
    ViewChanger view_changer(context_, Pod{1});
    input::StoreListed listing{std::string(keys::kSpares)};
    for (const int number : spares) {
      listing.entries.push_back({.value = encode(machine(number)).header});
    }
    view_changer.receive(listing);
    context_.now += free;
    for (const int number : spares)
      context_.post.accept({.from = machine(number), .to = context_.self.id});
    if (!view_changer.would_leave_it_whole(change)) return "";
    view_changer.propose(change, save_at(kJobLevel, 0));
    const Transaction& proposal = std::get<effect::Transact>(context_.effects.back()).transaction;
    return names(decode<PodView>(proposal.put.at(context_.directory.view_key(Pod{1}))).seats);
  }

  Context context_{{.shape = Shape::parse("2x3"), .machines = 6}, machine(3), Time{}, heap()};
  PodView view_ = view_of({3, 4, 5});
  Duration move_ = 1s;
};

// A hiccup shows in the figures for their whole span.
TEST_F(SlowMachines, AreDueForNoHiccupsButSoonIfTheyStaySlowForMostOfTheTime) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const auto between = [&](int least, int most) {
      return kHeartbeat * std::uniform_int_distribution(least, most)(random);
    };
    Stragglers stragglers(context_, view_);
    for (int hiccup = 0; hiccup < 10; ++hiccup) {
      const Duration shows = between(1, 25) + kFiguresSpan;
      ASSERT_FALSE(pass(stragglers, shows, 10)) << seed;
      ASSERT_FALSE(pass(stragglers, shows + between(0, 50), 1)) << seed;
    }
    const Time began = context_.now;
    while (!pass(stragglers, between(10, 20), 10)) pass(stragglers, between(0, 2), 1);
    ASSERT_LT(context_.now - began, 12s) << seed;
    ASSERT_FALSE(pass(stragglers, 4s, 1)) << seed;
  }
}

TEST_F(SlowMachines, AreGivenLongerAfterEachSwapThatDidNotLast) {
  for (const Duration expected : {6s, 24s, 96s, 384s}) {
    const auto [waited, swap] = wait_out(view_);
    EXPECT_EQ(waited, expected);
    EXPECT_EQ(swap.reason, "m5 held up its pod: its cores are 2.0 times as slow as is usual");
    view_.swap = swap;
  }
  view_.swap = wait_out(view_, 10h).second;
  EXPECT_EQ(wait_out(view_).first, 96s);
}

TEST_F(SlowMachines, FirstCostAsMuchAsTheirMoveWill) {
  move_ = 20s;
  EXPECT_EQ(wait_out(view_).first, 40s);
}

TEST_F(SlowMachines, GiveWayOnlyToASpareThatNobodyNeeded) {
  const Change swap{.drained = machine(5), .swap = Swap{}};
  EXPECT_EQ(seats_after(swap, {9}, 3s), "m3 m4 m9");
  EXPECT_EQ(seats_after(swap, {9}, 2s), "");
}

TEST_F(SlowMachines, StayIfTheLossOfTheSpareWouldLeaveTheirPodOnOneMachine) {
  view_ = view_of({3, 3, 5});
  view_.number = ViewNumber{1};
  context_.roster->install(Pod{1}, view_);
  EXPECT_EQ(seats_after({.drained = machine(5), .swap = Swap{}}, {9}, 3s), "");
}

TEST_F(SlowMachines, StayWhileTheStoreDoesNotAnswer) {
  EXPECT_EQ(seats_after({.drained = machine(5), .swap = Swap{}}, {9}, 4s), "");
}

}  // namespace
}  // namespace polder
