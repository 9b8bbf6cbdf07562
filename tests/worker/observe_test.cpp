#include <gmock/gmock.h>

#include <atomic>

#include "hub.hpp"

namespace polder::testing {
namespace {

using ::testing::HasSubstr;

TEST(Observe, ReplaysGetTheSameValuesWithoutLooking) {
  std::atomic<int> looks = 0;
  run_and_replay("2x2", [&](Job& job) {
    const auto seen = job.list<int>("seen");
    const int first = job.observe([&] { return ++looks; });
    for (auto& epoch : job.supersteps(3)) {
      const auto some = epoch.observe([&] { return std::vector<int>(epoch.number(), ++looks); });
      EXPECT_EQ(std::ssize(some), epoch.number());
      for (auto& step : epoch.pod().supersteps(2)) {
        step.all_gather(seen, first + step.observe([&] { return ++looks; }));
        step.all_gather(seen, some);
      }
    }
  });
  EXPECT_EQ(looks, 4 * (1 + 3 + 6));
}

TEST(Observe, TheFunctionMayNotCallPolder) {
  const auto program = [](Job& job) {
    const auto state = job.state<int>("state");
    job.observe([&] { return job.get(state); });
  };
  EXPECT_THAT(Hub("1").run(program), HasSubstr("given to observe() called Polder"));
}

TEST(Observe, AnExceptionEndsTheJobEvenIfItIsCaught) {
  const auto program = [](Job& job) {
    EXPECT_THROW(job.observe([]() -> int { throw std::range_error("no gauge"); }),
                 std::range_error);
  };
  EXPECT_THAT(Hub("1").run(program), HasSubstr("given to observe() threw: no gauge"));
}

TEST(Observe, AReplayThatObservesSomethingElseIsRefused) {
  const auto observing = [](Index when, auto value) {
    return [=](Job& job) {
      for (auto& step : job.supersteps(4)) {
        if (step.number() == when) step.observe([&] { return value; });
      }
    };
  };
  const auto hub = run_and_replay("1", observing(2, 1.0));
  const auto& save = hub->workers[0].saves.front();
  EXPECT_THAT(hub->replay({}, save, observing(1, 1.0)), HasSubstr("where the first execution did"));
  EXPECT_THAT(hub->replay({}, save, observing(2, 1.0F)), HasSubstr("of another size"));
}

}  // namespace
}  // namespace polder::testing
