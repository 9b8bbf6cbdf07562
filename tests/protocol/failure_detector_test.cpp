// Whom a machine of a large fleet accuses, where an idle link can take seconds to wake.
#include "protocol/membership/failure_detector.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"

namespace polder {
namespace {

// One of m0 to m14, which are the first of 64 pods, just after a change of its view.
class InALargeFleet : public testing::Test {
 protected:
  void become(int number) {
    context_.emplace(Settings{.shape = Shape::parse("64x15"), .machines = 960}, machine(number),
                     Time{} + 1h, heap());
    std::vector<PodView> views(2, {.number = ViewNumber{1}});
    for (int other = 0; other < 30; ++other) views[other / 15].seats.push_back(machine(other));
    context_->roster.emplace(context_->seating, views);
  }

  void hear(int number) {
    context_->post.accept({.from = machine(number), .to = context_->self.id, .message = Pulse{}});
  }

  // All others speak, and every witness agrees.
  Duration time_to_convict(int suspect) {
    FailureDetector detector(*context_, Pod{0});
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

TEST_F(InALargeFleet, SoDoesAWitness) {
  become(1);
  hear(7);
  EXPECT_EQ(time_to_confirm(7), 260ms);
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

}  // namespace
}  // namespace polder
