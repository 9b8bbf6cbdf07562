// What the counts of a save without exits show.
#include <gmock/gmock.h>

#include <random>

#include "hub.hpp"
#include "worker/saves/control_spaces.hpp"
#include "worker/saves/old_loop_source.hpp"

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

TEST(OldExits, AreSuspectedOfALoopThatCanReturn) {
  const auto has_returned = [](Job& job) {
    for (auto& step : job.supersteps(2)) {
      if (step.number() == 1) {
        step.end_loop();
        if (job.rank() > 0) return true;
      }
    }
    return false;
  };
  const Program program = [&](Job& job) {
    has_returned(job);
    for (auto& step : job.supersteps(2)) step.wait();
  };
  Hub hub("1");
  ASSERT_EQ(hub.run(program), "");
  from_worker::Saved save = hub.workers[0].saves.at(2);
  EXPECT_EQ(hub.replay({}, save, program), "");
  save.state.erase(worker::space_id(worker::ControlSpace::kExitsMark));
  EXPECT_THAT(hub.replay({}, save, program), ::testing::HasSubstr("rule out a `return`"));
}

// Sets `can_jump` if it draws a way out.
std::string draw_statement(std::mt19937& draw, int depth, bool& can_jump) {
  constexpr std::array kHarmless{"go(\"return }\\\" ;\");", "/* } return; */ x = '}';",
                                 "// return }\nreturned = 1'000;", "break;"};
  constexpr std::array kJumps{"return;", "goto done;", "TRY(x);"};
  const auto inner = [&] { return draw_statement(draw, depth - 1, can_jump); };
  const auto both = [&](const char* before, const char* between, const char* after) {
    const std::string first = inner();
    return before + first + between + inner() + after;
  };
  switch (depth == 0 ? 0 : draw() % 5) {
    case 1:
      return both("{\n", "\n", "\n}");
    case 2:
      return both("if (a) ", "\nelse ", "");
    case 3:
      return both("try { ", " } catch (...) { ", " }");
    case 4:
      return "for (int i = 0; i < 2; ++i) " + inner();
    default:
      if (draw() % 8 != 0) return kHarmless.at(draw() % kHarmless.size());
      can_jump = true;
      return kJumps.at(draw() % kJumps.size());
  }
}

TEST(OldExits, AreRuledOutOnlyByASourceWithoutJumps) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 draw(seed);
    bool can_jump = false;
    const std::string source =
        "  for (auto& step : job.once()) " + draw_statement(draw, 3, can_jump) + "\nreturn 0;\n}\n";
    EXPECT_EQ(worker::shows_no_jump(source), !can_jump) << source;
  }
  EXPECT_FALSE(worker::shows_no_jump("auto loop = job.once();\nfor (auto& step : loop) go();\n}"));
  EXPECT_FALSE(worker::shows_no_jump(""));
}

}  // namespace
}  // namespace polder::testing
