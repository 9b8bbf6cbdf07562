#include "protocol/membership/stragglers.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "model/codec.hpp"
#include "protocol/membership/view_changer.hpp"
#include "protocol/messages/keys.hpp"

namespace polder {
namespace {

constexpr Duration kMove = 1s;

// Machine 3 leads the second pod. The first keeps the store.
class SlowMachines : public testing::Test {
 protected:
  SlowMachines() {
    context_.plan = {.views = {view_of({0, 1, 2}), view_of({3, 4, 5})},
                     .origins = std::vector<Save>(2, save_at(kJobLevel, 0))};
    context_.directory.begin(*context_.plan);
    context_.post.set_probe_time(40us);
    for (const int number : {0, 1, 2, 4, 5}) hear(number, 40us);
  }

  void hear(int number, ProbeTime probe_time) {
    context_.post.accept(
        {.from = machine(number), .to = context_.self.id, .probe_time = probe_time});
  }

  // How long machine 5 stays slow in that view before it is due, and what the next view says.
  std::pair<Duration, Swap> wait_out(const PodView& view, Duration calm = 0s) {
    Stragglers stragglers(context_, view);
    context_.now += calm;
    const Time began = context_.now;
    hear(5, 100us);
    while (stragglers.look() && !stragglers.is_due(kMove)) context_.now += 100ms;
    return {context_.now - began, stragglers.swap(kMove)};
  }

  // The view that the leader proposes, among these spares, once they have been free for that long.
  std::string seats_after(const Change& change, const std::map<int, ProbeTime>& spares,
                          Duration free) {
    ViewChanger view_changer(context_, Pod{1});
    input::StoreListed listing{std::string(keys::kSpares)};
    for (const auto& [number, probe_time] : spares) {
      listing.entries.push_back({.value = encode(machine(number)).header});
    }
    view_changer.receive(listing);
    context_.now += free;
    for (const auto& [number, probe_time] : spares) hear(number, probe_time);
    if (!view_changer.would_leave_it_whole(change)) return "";
    view_changer.propose(change, save_at(kJobLevel, 0));
    const Transaction& proposal = std::get<effect::Transact>(context_.effects.back()).transaction;
    return names(decode<PodView>(proposal.put.at(context_.directory.view_key(Pod{1}))).seats);
  }

  Context context_{{.shape = Shape::parse("2x3"), .machines = 6}, machine(3), Time{}, heap()};
  PodView view_ = view_of({3, 4, 5});
};

TEST_F(SlowMachines, StandOutFromTheirOwnPod) {
  Stragglers stragglers(context_, view_);
  hear(5, 58us);
  EXPECT_EQ(stragglers.look(), std::nullopt);
  hear(5, 62us);
  EXPECT_EQ(stragglers.look(), machine(5));
  hear(4, 62us);
  EXPECT_EQ(stragglers.look(), std::nullopt);
}

TEST_F(SlowMachines, StayIfTheyKeepTheStore) {
  const PodView keepers = view_of({0, 1, 2});
  hear(1, 400us);
  EXPECT_EQ(Stragglers(context_, keepers).look(), std::nullopt);
}

TEST_F(SlowMachines, StartAfreshOnceTheyRecover) {
  Stragglers stragglers(context_, view_);
  for (int spell = 0; spell < 5; ++spell) {
    for (const ProbeTime probe_time : {ProbeTime(100us), ProbeTime(40us)}) {
      hear(5, probe_time);
      stragglers.look();
      context_.now += 4s;
      EXPECT_FALSE(stragglers.is_due(kMove));
    }
  }
}

TEST_F(SlowMachines, AreGivenLongerAfterEachSwapThatDidNotLast) {
  for (const Duration expected : {5s, 20s, 80s, 320s}) {
    const auto [waited, swap] = wait_out(view_);
    EXPECT_EQ(waited, expected);
    EXPECT_EQ(swap.reason, "m5 was 2.5 times as slow as the rest of its pod");
    view_.swap = swap;
  }
  view_.swap = wait_out(view_, 10h).second;
  EXPECT_EQ(wait_out(view_).first, 80s);
}

TEST_F(SlowMachines, GiveWayOnlyToAMuchFasterSpareThatNobodyNeeded) {
  hear(5, 100us);
  const Change swap{.drained = machine(5), .swap = Swap{}, .wants_faster = true};
  EXPECT_EQ(seats_after(swap, {{8, 90us}, {9, 40us}}, 3s), "m3 m4 m9");
  EXPECT_EQ(seats_after(swap, {{8, 90us}, {9, 0us}}, 3s), "");
  EXPECT_EQ(seats_after(swap, {{9, 40us}}, 2s), "");
}

TEST_F(SlowMachines, StayIfTheLossOfTheSpareWouldLeaveTheirPodOnOneMachine) {
  hear(5, 100us);
  view_ = view_of({3, 3, 5});
  view_.number = ViewNumber{1};
  context_.roster->install(Pod{1}, view_);
  EXPECT_EQ(seats_after({.drained = machine(5), .swap = Swap{}}, {{9, 40us}}, 3s), "");
}

TEST_F(SlowMachines, StayWhileTheStoreDoesNotAnswer) {
  hear(5, 100us);
  EXPECT_EQ(seats_after({.drained = machine(5), .swap = Swap{}}, {{9, 40us}}, 4s), "");
}

TEST_F(SlowMachines, AreTheLastSparesToBeSeatedAfterACrash) {
  const Change crash{.evicted = {machine(4)}, .fault = "lost m4"};
  EXPECT_EQ(seats_after(crash, {{8, 100us}, {9, 40us}}, 0s), "m3 m9 m5");
  EXPECT_EQ(seats_after(crash, {{8, 40us}, {9, 100us}}, 0s), "m3 m8 m5");
  EXPECT_EQ(seats_after(crash, {{8, 100us}}, 0s), "m3 m8 m5");
}

}  // namespace
}  // namespace polder
