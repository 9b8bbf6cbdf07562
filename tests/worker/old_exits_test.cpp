// What the counts of a save without exits show.
#include <gmock/gmock.h>

#include "hub.hpp"
#include "worker/saves/control_spaces.hpp"

namespace polder::testing {
namespace {

// end_loop() leaves the same bytes as a `break` or a `return` did. Says for each save whether it is
// refused.
std::string refusals(Index count, Index last) {
  const Program program = [&](Job& job) {
    for (auto& epoch : job.once()) {
      for (auto& step : count < 0 ? epoch.pod().supersteps() : epoch.pod().supersteps(count)) {
        if (step.number() == last) step.end_loop();
      }
      for (auto& step : epoch.pod().once()) step.wait();
    }
  };
  Hub hub("1x1");
  EXPECT_EQ(hub.run(program), "");
  std::string marks;
  for (from_worker::Saved save : hub.workers[0].saves) {
    EXPECT_EQ(hub.replay({}, save, program), "");
    save.state.erase(worker::space_id(worker::ControlSpace::kExitsMark));
    const std::string failure = hub.replay({}, save, program);
    marks += failure.empty()                                       ? '-'
             : failure.find("was left early") != std::string::npos ? 'R'
                                                                   : '?';
  }
  return marks;
}

// The last save lies after the epoch, on whose inside nothing can depend any more.
TEST(OldExits, AreRefusedFromTheirSuperstepOn) {
  EXPECT_EQ(refusals(3, 1), "-RR-");
  EXPECT_EQ(refusals(-1, 1), "-RR-");
}

TEST(OldExits, AreNotSuspectedOfALoopThatRanOut) { EXPECT_EQ(refusals(2, 9), "----"); }

}  // namespace
}  // namespace polder::testing
