// A changed program goes on from the values in its predecessor's save.
#include <gmock/gmock.h>

#include "hub.hpp"
#include "model/codec.hpp"
#include "model/spaces.hpp"
#include "worker/saves/chain_builder.hpp"

namespace polder::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

ArrayOptions closed() { return {.access = Access::kClosed}; }

void old_program(Job& job) {
  job.state<int>("unused");
  const auto cells = job.array<int>("old cells", {8}, closed());
  job.array<int>("open", {8});
  const auto count = job.state<int>("count");
  for (auto& step : job.supersteps(5)) {
    step.update(cells)(step.tile(cells).begin[0]) += 10 + job.rank();
    step.set(count, step.get(count) + 1);
    step.wait();
    step.print("old");
  }
}

// Starts from the end of the old program's third superstep.
Hub& resume(Hub& hub) {
  Hub old("2");
  EXPECT_EQ(old.run(old_program), "");
  for (const Hub::Worker& worker : old.workers) hub.origins.push_back(worker.saves.at(2).state);
  return hub;
}

void new_program(Job& job) {
  const auto old = job.take_over("old cells");
  const auto total = job.state<int>("total");
  if (old) {
    const auto count = job.inherit(job.state<int>("count"));
    const auto cells = job.inherit(job.array<int>("old cells", {8}, closed()));
    EXPECT_EQ(job.get(count), 3);
    EXPECT_EQ(old->loops.at(0).finished, 3);
    EXPECT_EQ(old->loops.at(0).site, "take_over_test.cpp:22");
    for (auto& step : job.supersteps(3)) {
      if (step.number() == 2) step.discard(cells);
      step.sum(total, step.read(cells)(step.tile(cells).begin[0]));
      if (job.rank() == 0) step.print(std::to_string(step.get(total)));
    }
  }
  for (auto& step : job.supersteps(2)) {
    if (job.rank() == 0) step.print("new " + std::to_string(step.get(total)));
  }
}

TEST(TakeOver, GivesTheSavedValuesAndTheSameAnswersAfterEveryRollback) {
  Hub hub("2");
  ASSERT_EQ(resume(hub).run(new_program), "");
  std::ranges::sort(hub.lines);
  EXPECT_THAT(hub.lines, ElementsAre("0", "63", "63", "new 0", "new 0", "old", "old"));
  for (const auto& save : hub.workers[0].saves) EXPECT_EQ(hub.replay({}, save, new_program), "");
}

TEST(TakeOver, DoesNothingInAJobThatBeganWithThisProgram) {
  EXPECT_THAT(run_and_replay("2", new_program)->lines, ElementsAre("new 0", "new 0"));
}

std::string refusal_of(const Program& after_taking_over) {
  Hub hub("2");
  return resume(hub).run([&](Job& job) {
    job.take_over("count");
    after_taking_over(job);
  });
}

TEST(TakeOver, RefusesWhatWouldGiveWrongValues) {
  EXPECT_THAT(refusal_of([](Job& job) { job.inherit(job.state<float>("count")); }),
              HasSubstr("has no state 'count' to inherit"));
  EXPECT_THAT(refusal_of([](Job& job) { job.inherit(job.array<int>("open", {9})); }),
              HasSubstr("has no array 'open' to inherit"));
  EXPECT_THAT(refusal_of([](Job& job) { job.get(job.inherit(job.array<int>("open", {8})), 7); }),
              HasSubstr("only after a boundary"));
  EXPECT_THAT(refusal_of([](Job& job) {
                for (auto& step : job.once()) step.print("too soon");
                job.inherit(job.state<int>("count"));
              }),
              HasSubstr("before all loops"));
}

TEST(TakeOver, BringsHalosUpToDateAtTheFirstBoundary) {
  Hub old("2x1");
  ASSERT_EQ(old.run([](Job& job) {
    const auto cells = job.array<int>("cells", {2}, {halo(1)});
    for (auto& epoch : job.supersteps(2)) {
      epoch.arrive();
      for (auto& step : epoch.pod().once()) step.update(cells)(job.rank()) += 1;
    }
  }),
            "");
  Hub hub("2x1");
  for (const Hub::Worker& worker : old.workers) hub.origins.push_back(worker.saves.back().state);
  const auto program = [](Job& job) {
    job.take_over("cells");
    const auto cells = job.inherit(job.array<int>("cells", {2}, {halo(1)}));
    for (auto& step : job.once()) step.wait();
    for (auto& step : job.once()) EXPECT_EQ(step.read(cells)(1 - job.rank()), 2);
  };
  EXPECT_EQ(hub.run(program), "");
}

// Runs `heir` from the last save of `old`, and again from each of its own.
std::string succeed(const Program& old, const Program& heir) {
  Hub before("1");
  EXPECT_EQ(before.run(old), "");
  Hub hub("1");
  hub.origins = {before.workers[0].saves.back().state};
  std::string failure = hub.run(heir);
  for (const auto& save : hub.workers[0].saves) failure += hub.replay({}, save, heir);
  return failure;
}

void pass(const Job& job) {
  for (auto& step : job.once()) step.wait();
}

void twins(Job& job) {
  job.state<int>("twin", 1);
  job.state<int>("twin", 2);
  job.state<int>("other");
  pass(job);
}

TEST(TakeOver, AnswersForSeveralNames) {
  const auto heir = [](Job& job) {
    EXPECT_FALSE(job.take_over("new"));
    EXPECT_TRUE(job.take_over("twin"));
    EXPECT_TRUE(job.take_over("other"));
    EXPECT_FALSE(job.take_over("newer"));
    job.state<int>("new");
    job.state<int>("newer");
    pass(job);
  };
  EXPECT_EQ(succeed(twins, heir), "");
}

TEST(TakeOver, MatchesNamesakesInOrderOrRefuses) {
  for (const int count : {1, 2, 3}) {
    const auto heir = [&](Job& job) {
      job.take_over("other");
      for (int twin = 1; twin <= count; ++twin) {
        EXPECT_EQ(job.get(job.inherit(job.state<int>("twin"))), twin);
      }
      pass(job);
    };
    EXPECT_EQ(succeed(twins, heir).find("'twin' 2 times") == std::string::npos, count == 2);
  }
}

TEST(TakeOver, RunsNoTransferBeforeTheFirstLoop) {
  const auto heir = [](Job& job) {
    job.take_over("other");
    const auto from = job.array<int>("from", {1});
    const auto to = job.inherit(job.array<int>("to", {1}));
    job.transfer(0, from.part({0, 1}), to.part({0, 1}));
    for (auto& step : job.once()) EXPECT_EQ(step.get(to, 0), 7);
  };
  const auto old = [](Job& job) {
    job.state<int>("other");
    const auto to = job.array<int>("to", {1});
    for (auto& step : job.once()) step.put(to, 0, 7);
  };
  EXPECT_EQ(succeed(old, heir), "");
}

// cd084d8 began a take-over with idle supersteps, and noted their number beside the predecessor.
// Here a program plays them, and its saves get that note.
TEST(TakeOver, RunsNoTransferInTheIdleRoundsOfAnEarlierRelease) {
  constexpr Index kIdle = 5;
  core::Predecessor predecessor;
  Index moves = kIdle;  // that the save has
  const auto heir = [&](bool plays_idle) -> Program {
    return [&, plays_idle](Job& job) {
      predecessor = job.take_over("mark").value();
      const auto mark = job.inherit(job.array<int>("mark", {10}));
      job.transfer(0, mark.part({0, 9}), mark.part({1, 10}));
      core::Iteration at;
      if (plays_idle) at = job.untyped().open_loop(0, kIdle, {"take_over", 0});
      while (at.step != core::StepId{})
        at = job.untyped().end_superstep(at.step, core::Ending::kNext);
      for (auto& step : job.once()) {
        const std::vector<int> cells = step.get_box(mark, job.bounds(mark));
        EXPECT_EQ(std::ranges::count(cells, 7), 1 + moves);
      }
    };
  };
  Hub old("1");
  ASSERT_EQ(old.run([](Job& job) {
    const auto mark = job.array<int>("mark", {10});
    for (auto& step : job.once()) step.put(mark, 0, 7);
  }),
            "");
  Hub earlier("1");
  earlier.origins = {old.workers[0].saves.back().state};
  ASSERT_EQ(earlier.run(heir(true)), "");

  for (moves = 1; moves <= kIdle; ++moves) {
    Hub hub("1");
    hub.origins = {earlier.workers[0].saves.at(moves - 1).state};
    Chain& chain = hub.origins[0].at(space_id(SpaceKind::kControl));
    std::string control = load_string(chain);
    const auto note = [&](Index idle) { return encode(std::pair(predecessor, idle)).header; };
    control.replace(control.find(note(0)), note(0).size(), note(kIdle));
    store_string(chain, control, heap());
    EXPECT_EQ(hub.run(heir(false)), "");
    for (const auto& save : hub.workers[0].saves) EXPECT_EQ(hub.replay({}, save, heir(false)), "");
  }
}

}  // namespace
}  // namespace polder::testing
