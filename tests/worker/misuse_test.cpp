// Each misuse ends the job with a message that names the rank and the superstep.
#include <gmock/gmock.h>

#include <cmath>
#include <thread>

#include "hub.hpp"

namespace polder::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

struct Things {
  explicit Things(Job& job)
      : open(job.array<int>("open", {4, 4})),
        local(job.array<int>("local", {4}, {.access = Access::kOpenInPod})),
        closed(job.array<int>("closed", {4}, {.access = Access::kClosed})),
        state(job.state<int>("state")),
        mailbox(job.mailbox<int>("mailbox", Access::kOpenInPod)) {}

  Array<int, 2> open;
  Array<int> local;
  Array<int> closed;
  State<int> state;
  Mailbox<int> mailbox;
};

// Rank 1 of 2x2 alone makes the mistake, in superstep 2 of a pod.
template <class Mistake>
void expect_refusal(const std::string& words, Mistake mistake) {
  const std::string message = Hub("2x2").run([&](Job& job) {
    Things things(job);
    for (auto& step : job.pod().supersteps(4)) {
      if (job.rank() == 1 && step.number() == 2) mistake(step, things);
    }
  });
  EXPECT_THAT(message, AllOf(HasSubstr("rank 1"), HasSubstr("superstep 2 of misuse_test.cpp:"),
                             HasSubstr(words)));
}

TEST(Misuse, ProgressThatCannotBeShown) {
  expect_refusal("finite numbers", [](Step& step, Things&) { step.show_progress(NAN, 1, "s"); });
  expect_refusal("one line", [](Step& step, Things&) { step.show_progress(0, 1, "s\n"); });
}

TEST(Misuse, ARefusalNamesNoRank) {
  EXPECT_EQ(Hub("2").run([](Job& job) { job.refuse("no rain\nin rain.csv"); }),
            "no rain\nin rain.csv");
}

TEST(Misuse, IndexOutOfRange) {
  expect_refusal("index [4, 0] is out of range for array 'open', which holds [0:4, 0:4]",
                 [](Step& step, Things& t) {
                   step.get(t.open, {4, 0});
                 });
  expect_refusal("index [0, -1] is out of range", [](Step& step, Things& t) {
    step.add(t.open, {0, -1}, 1);
  });
  expect_refusal("box [0:5, 0:1] is out of range", [](Step& step, Things& t) {
    step.get_box(t.open, {{0, 0}, {5, 1}});
  });
  expect_refusal("index [0] is out of range for this view",
                 [](Step& step, Things& t) { step.read(t.closed)(0); });
  expect_refusal("out of range for this worker's tile", [](Step& step, Things& t) {
    step.write(t.closed, Box<1>{0, 4});
  });
  expect_refusal("2 cells of array 'local' were named, but 1 values", [](Step& step, Things& t) {
    step.put(t.local, Box<1>{0, 2}, std::vector{1});
  });
  expect_refusal("has no rank 4", [](Step& step, Things& t) { step.send(t.mailbox, 4, 0); });
  expect_refusal("has no level 2", [](Step& step, Things&) { step.group(2); });
}

TEST(Misuse, UndeclaredAccess) {
  expect_refusal("'closed' is closed", [](Step& step, Things& t) { step.get(t.closed, 0); });
  expect_refusal("'closed' is closed", [](Step& step, Things& t) { step.put(t.closed, 1, 1); });
  expect_refusal("rank 3 is in another pod", [](Step& step, Things& t) { step.get(t.local, 3); });
  expect_refusal("closed to rank 2", [](Step& step, Things& t) { step.send(t.mailbox, 2, 0); });
  expect_refusal("never declared", [](Step& step, Things&) { step.get(State<int>{}); });
}

TEST(Misuse, MismatchedLoopsOrCollectives) {
  expect_refusal("with sum into 'state'", [](Step& step, Things& t) { step.sum(t.state, 1); });
  expect_refusal("two different collectives", [](Step& step, Things& t) {
    step.sum(t.state, 1);
    step.min(t.state, 1);
  });
  expect_refusal("in another group", [](Step& step, Things& t) { step.broadcast(t.state, 1, 2); });
  expect_refusal("must run the same loops", [](Step& step, Things&) {
    for (auto& inner : step.pod().once()) inner.print("alone");
  });
  expect_refusal("cannot lie in a superstep at level 1", [](Step& step, Things&) {
    for (auto& outer : step.group(0).once()) outer.print("inside out");
  });
  EXPECT_THAT(Hub("2").run([](Job& job) { job.array<int>("ragged", {job.rank()}); }),
              HasSubstr("declarations and inputs"));
}

TEST(Misuse, WhatABoundaryRulesOut) {
  expect_refusal("between arrive() and wait()", [](Step& step, Things& t) {
    step.arrive();
    step.get(t.local, 0);
  });
  expect_refusal("comes after arrive()", [](Step& step, Things& t) {
    step.arrive();
    step.sum(t.state, 1);
  });
  expect_refusal("taken after wait()", [](Step& step, Things& t) {
    step.wait();
    step.write(t.closed);
  });
  expect_refusal("update() cannot share", [](Step& step, Things& t) {
    step.write(t.closed);
    step.update(t.closed);
  });
  expect_refusal("took a view before its inner loop", [](Step& step, Things& t) {
    step.read(t.closed);
    for (auto& inner : step.pod().once()) inner.print("too late");
  });
}

TEST(Misuse, HandleUsedAfterItsSuperstep) {
  std::optional<View<int, 1>> view;
  std::optional<Step> old;
  const auto in_next_superstep = [&](auto use) {
    return Hub("1").run([&](Job& job) {
      Things things(job);
      for (auto& step : job.supersteps(2)) {
        if (step.number() == 1) use();
        view = step.write(things.closed);
        old = step;
      }
    });
  };
  const auto place = HasSubstr("rank 0, in superstep 1 of");
  EXPECT_THAT(in_next_superstep([&] { (*view)(0) = 1; }),
              AllOf(place, HasSubstr("view of array 'closed' was used after")));
  EXPECT_THAT(in_next_superstep([&] { old->print("late"); }),
              AllOf(place, HasSubstr("Step was used after")));
}

TEST(Misuse, WorkerLeavesEarly) {
  const std::string message = Hub("2x2").run([](Job& job) {
    for (auto& step : job.supersteps(4)) {
      if (job.rank() == 1 && step.number() == 2) return;
    }
  });
  EXPECT_THAT(message, AllOf(HasSubstr("rank 0 is ending superstep 3"),
                             HasSubstr("rank 1 is finishing the job")));
  expect_refusal("uncaught exception: dike breached",
                 [](Step&, Things&) { throw std::runtime_error("dike breached"); });
  expect_refusal("unstable", [](Step& step, Things&) { step.fail("unstable"); });
  EXPECT_THAT(Hub("1").run([](Job& job) {
    try {
      for (auto& step : job.once()) throw step.number();
    } catch (Index) {
      job.print("carrying on");
    }
  }),
              HasSubstr("an exception left this superstep"));
}

TEST(Misuse, BadDeclarations) {
  const auto refusal = [](const Program& program) { return Hub("2x2").run(program); };
  EXPECT_THAT(refusal([](Job& job) { job.array<int>("a", {-1}); }), HasSubstr("negative"));
  EXPECT_THAT(refusal([](Job& job) {
                job.array<int>("a", {Index{1} << 40, Index{1} << 40});
              }),
              HasSubstr("over 32 TiB"));
  EXPECT_THAT(refusal([](Job& job) {
                job.array<int>("a", Layout<1>::strips({0, 9}, 5));
              }),
              HasSubstr("5 tiles for 4 workers"));
  EXPECT_THAT(refusal([](Job& job) {
                const auto a = job.array<int>("a", {4});
                job.transfer(1, a.part({0, 1}), a.part({3, 4}));
              }),
              HasSubstr("Declare it at level 0"));
  EXPECT_THAT(refusal([](Job& job) {
                const auto a = job.array<int>("a", {4});
                job.transfer(0, a.part({0, 2}), a.part({3, 4}));
              }),
              HasSubstr("same type and extents"));
  EXPECT_THAT(refusal([](Job& job) {
                for (auto& step : job.once()) job.state<Index>("late", step.number());
              }),
              HasSubstr("outside all loops"));
}

TEST(ProcessDeathTest, RunsAloneAndReportsAnUncaughtException) {
  const auto program = [] {
    Job job;
    const auto total = job.state<int>("total");
    for (auto& step : job.supersteps(3)) {
      if (step.number() == 2) throw std::runtime_error(std::to_string(step.get(total)));
      step.sum(total, 42);
    }
  };
  // On a thread of its own, nothing catches the exception.
  EXPECT_EXIT(std::thread(program).join(), ::testing::ExitedWithCode(1),
              "rank 0, in superstep 2 .*exception: 42");
}

}  // namespace
}  // namespace polder::testing
