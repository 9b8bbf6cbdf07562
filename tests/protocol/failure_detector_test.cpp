// Whom a machine of a large fleet accuses, where an idle link can take seconds to wake.
#include "protocol/membership/failure_detector.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace polder {
namespace {

// One of m0 to m14, which are the first of 64 pods, just after a change of its view.
class InALargeFleet : public testing::Test {
 protected:
  void become(int number, Duration dead_after = Settings().dead_after) {
    context_.emplace(
        Settings{.shape = Shape::parse("64x15"), .machines = 960, .dead_after = dead_after},
        machine(number), Time{} + 1h, heap());
    std::vector<PodView> views(2, {.number = ViewNumber{1}});
    for (int other = 0; other < 30; ++other) views[other / 15].seats.push_back(machine(other));
    context_->roster.emplace(context_->seating, views);
  }

  void hear(int number) {
    context_->post.accept({.from = machine(number), .to = context_->self.id, .message = Pulse{}});
  }

  // All others speak, and every witness agrees.
  Duration time_to_convict(int suspect) {
    const Ring ring(*context_, Pod{0});
    FailureDetector detector(*context_, Pod{0}, ring);
    const Time began = context_->now;
    for (; context_->now - began < 1min; context_->now += 10ms) {
      for (int other = 0; other < 15; ++other) {
        if (other != suspect) hear(other);
      }
      detector.confirm({machine(suspect).id});
      if (!detector.think().empty()) break;
    }
    return context_->now - began;
  }

  Duration time_to_confirm(int suspect) {
    Witness witness(*context_);
    const auto confirms = [](const Effect& effect) {
      const Letter letter = unseal(std::get<effect::Transmit>(effect).frame);
      return std::holds_alternative<AlsoSilent>(letter.message);
    };
    const Time began = context_->now;
    for (; context_->now - began < 1min; context_->now += 10ms) {
      witness.receive(machine(0), {machine(suspect)});
      witness.think();
      if (std::ranges::any_of(std::exchange(context_->effects, {}), confirms)) break;
    }
    return context_->now - began;
  }

  std::optional<Context> context_;
};

TEST_F(InALargeFleet, ALeaderWaitsOnlyForALinkThatMayBeWaking) {
  become(0);
  hear(7);
  EXPECT_EQ(time_to_convict(7), 700ms);
  context_->now += 30s;
  EXPECT_EQ(time_to_convict(7), 9600ms + 700ms);
  become(0);
  EXPECT_EQ(time_to_convict(7), 9600ms + 700ms);
}

TEST_F(InALargeFleet, NobodyIsAccusedWhileItsLargeFramesAreArriving) {
  become(1);
  hear(0);
  const Ring ring(*context_, Pod{0});
  FailureDetector detector(*context_, Pod{0}, ring);
  for (int notices = 0; notices < 20; ++notices) {
    context_->now += kFlowNoticeGap;
    detector.confirm({machine(0).id});
    ASSERT_TRUE(detector.think().empty());
    context_->post.note_inflow(machine(0).address);
  }
  EXPECT_EQ(time_to_convict(0), 700ms);
  context_->post.mark_gone(machine(0).id);
  context_->post.note_inflow(machine(0).address);  // from a new agent at that address
  EXPECT_LE(time_to_convict(0), 10ms);
}

TEST_F(InALargeFleet, SoDoesAWitness) {
  become(1);
  hear(7);
  EXPECT_EQ(time_to_confirm(7), 260ms);
  EXPECT_GT(time_to_confirm(8), 9s);
  become(1, 10s);
  EXPECT_GT(time_to_confirm(8), 9s);
}

TEST_F(InALargeFleet, TheDeputiesAccuseALeaderFirstAndTheOthersInTurn) {
  const auto time_of = [&](int accuser) {
    become(accuser);
    hear(0);
    context_->post.mark_gone(machine(0).id);
    return time_to_convict(0);
  };
  EXPECT_LE(time_of(2), 10ms);
  EXPECT_GT(time_of(3), 9s);
  EXPECT_GT(time_of(14), time_of(3) + 1s);
  EXPECT_LT(time_of(14), 15s);
}

TEST_F(InALargeFleet, TheDeputiesAreInOtherRacksThanTheirLeader) {
  const auto time_of = [&](int accuser) {
    become(accuser);
    PodView view{.number = ViewNumber{2}};
    for (int number = 0; number < 15; ++number)
      view.seats.push_back(machine(number, fmt::format("rack {}", number / 5)));
    context_->roster->install(Pod{0}, view);
    hear(0);
    return time_to_convict(0);
  };
  EXPECT_EQ(time_of(5), 700ms);
  EXPECT_EQ(time_of(10), 700ms);
  EXPECT_GT(time_of(1), 9s);
}

// m0 leads a pod of 64. All but m40 speak, and every witness agrees.
Duration time_to_convict_in_a_ring(std::optional<Duration> tip, bool is_starting = false,
                                   bool is_starved = false) {
  Context context({.shape = Shape::parse("64"), .machines = 64}, machine(0), Time{} + 1h, heap());
  if (is_starved) context.starved_until = context.now + 1min;
  PodView view;
  for (int other = 0; other < 64; ++other) view.seats.push_back(machine(other));
  context.roster.emplace(context.seating, std::vector{view});
  const Ring ring(context, Pod{0});
  FailureDetector detector(context, Pod{0}, ring);
  const Time began = context.now;
  for (; context.now - began < 1min; context.now += 10ms) {
    for (int other = 1; other < 64; ++other) {
      if (other != 40 || context.now == began)
        context.post.accept({.from = machine(other), .to = context.self.id, .message = Pulse{}});
    }
    if (context.now - began == tip) detector.look_into({machine(40).id});
    detector.confirm({machine(40).id});
    if (!detector.think(is_starting).empty()) break;
  }
  return context.now - began;
}

TEST(InARing, ATipSparesTheLeaderTheWaitForAReportButNotTheLimit) {
  EXPECT_EQ(time_to_convict_in_a_ring(std::nullopt), 740ms + 700ms);
  EXPECT_EQ(time_to_convict_in_a_ring(400ms), 800ms);
  EXPECT_EQ(time_to_convict_in_a_ring(10ms), 700ms);
}

TEST(InARing, OnlyAStartOnStarvedHostsGetsLonger) {
  EXPECT_EQ(time_to_convict_in_a_ring(400ms, true, true), 2800ms);
  EXPECT_EQ(time_to_convict_in_a_ring(400ms, false, true), 800ms);
  EXPECT_EQ(time_to_convict_in_a_ring(400ms, true, false), 800ms);
}

// The machines that m1 calls on while it suspects its leader, and hears only `living`.
std::set<int> witnesses_called(const std::vector<std::string>& racks, const std::set<int>& living,
                               Duration span) {
  Context context({.shape = Shape::parse("8"), .machines = 8}, machine(1, racks[1]), Time{} + 1h,
                  heap());
  PodView view{.number = ViewNumber{1}};
  for (int number = 0; number < 8; ++number) view.seats.push_back(machine(number, racks[number]));
  context.roster.emplace(context.seating, std::vector{view});
  context.post.accept({.from = machine(0), .to = context.self.id, .message = Pulse{}});
  const Ring ring(context, Pod{0});
  FailureDetector detector(context, Pod{0}, ring);
  for (const Time end = context.now + span; context.now < end; context.now += 10ms) {
    for (const int other : living)
      context.post.accept({.from = machine(other), .to = context.self.id, .message = Pulse{}});
    EXPECT_TRUE(detector.think().empty());
  }
  std::set<int> called;
  for (const Effect& effect : context.effects) {
    const Letter letter = unseal(std::get<effect::Transmit>(effect).frame);
    if (std::holds_alternative<Probe>(letter.message))
      called.insert(static_cast<int>(index(letter.to)) - 1);
  }
  return called;
}

TEST(Witnesses, OneIsOutsideTheSuspectsDomain) {
  EXPECT_TRUE(witnesses_called({"a", "b", "a", "a", "a", "a", "a", "c"}, {7}, 700ms).contains(7));
}

TEST(Witnesses, OnlyThoseThatAreSilentBringInOthers) {
  const std::vector<std::string> racks{"a", "b", "c", "c", "c", "c", "b", "b"};
  EXPECT_EQ(witnesses_called(racks, {2, 3, 4, 5, 6, 7}, 5s), (std::set{2, 3, 4, 5}));
  EXPECT_TRUE(witnesses_called(racks, {6, 7}, 5s).contains(7));
  EXPECT_TRUE(witnesses_called(racks, {}, 5s).contains(7));  // and nobody is convicted
}

}  // namespace
}  // namespace polder
