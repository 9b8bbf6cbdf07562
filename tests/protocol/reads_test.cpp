// Whom a machine asks for another pod's cells while their owner is silent.
#include "protocol/rounds/reads.hpp"

#include <gtest/gtest.h>

#include "fixtures.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

// As m0, whose workers read from m3. Its partner is m4.
class ReadsOfASilentMachine : public testing::Test {
 protected:
  ReadsOfASilentMachine() {
    const Save start{{}, {std::vector<Progress>(2)}};
    Plan plan{.views = {view_of({0, 1, 2}), view_of({3, 4, 5})}, .origins = {start, start}};
    context_.directory.begin(plan);
    context_.plan = plan;
    context_.effects.clear();
  }

  std::string read(Rank reader, std::uint64_t bytes = 8) {
    reads_.begin(reader, {{{.owner = Rank{6}, .level = kJobLevel, .spans = {{0, bytes}}}}});
    return take_queried();
  }

  std::string wait(Duration time) {
    context_.now += time;
    reads_.chase();
    return take_queried();
  }

  std::string take_queried() {
    std::string queried;
    for (const Effect& effect : std::exchange(context_.effects, {})) {
      const auto& sent = std::get<effect::Transmit>(effect);
      if (std::holds_alternative<Query>(unseal(sent.frame).message)) {
        queried += sent.address.substr(0, 2);
      }
    }
    return queried;
  }

  Context context_{{.shape = Shape::parse("2x6"), .machines = 6}, machine(0), {}, heap()};
  Reads reads_{context_};
};

TEST_F(ReadsOfASilentMachine, OnlyTheFirstWaitsForIt) {
  EXPECT_EQ(read(Rank{0}), "m3");
  EXPECT_EQ(wait(kPatience + 1ms), "m4");
  EXPECT_EQ(read(Rank{1}), "m4");
}

TEST_F(ReadsOfASilentMachine, ThoseUnderWayTurnToItsPartnerToo) {
  EXPECT_EQ(read(Rank{0}), "m3");
  EXPECT_EQ(wait(kPatience / 2), "");
  EXPECT_EQ(read(Rank{1}), "m3");
  EXPECT_EQ(wait(kPatience / 2 + 1ms), "m4");
  context_.post.ask(machine(3), Pulse{});
  EXPECT_EQ(wait(kPatience / 2), "m4");
  EXPECT_EQ(wait(3 * kPatience), "m3m3");
}

TEST_F(ReadsOfASilentMachine, SpendNoTryOnItOnceItHasLongBeenSilent) {
  read(Rank{0});
  EXPECT_EQ(wait(kPatience + 1ms), "m4");
  for (int late = 0; late < 3; ++late) EXPECT_EQ(wait(5 * kPatience), "m4");
  context_.post.accept({.from = machine(3), .to = machine(0).id, .message = Pulse{}});
  EXPECT_EQ(wait(5 * kPatience), "m3");
}

TEST_F(ReadsOfASilentMachine, AreNotRepeatedWhileTheirAnswersMayBeArriving) {
  EXPECT_EQ(read(Rank{0}, 2 * kMaxSmallFrameBytes), "m3");
  for (int notices = 0; notices < 10; ++notices) {
    context_.post.note_inflow(machine(3).address);
    EXPECT_EQ(wait(kFlowNoticeGap), "");
  }
  EXPECT_EQ(wait(2 * kFlowNoticeGap), "m4");
}

TEST_F(ReadsOfASilentMachine, GoBackToItOnceItSpeaks) {
  read(Rank{0});
  wait(kPatience + 1ms);
  context_.post.accept({.from = machine(3), .to = machine(0).id, .message = Pulse{}});
  EXPECT_EQ(read(Rank{1}), "m3");
}

}  // namespace
}  // namespace polder
