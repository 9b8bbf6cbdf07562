// The way back in takes the path of the first run, however a loop was left.
#include <gmock/gmock.h>

#include "hub.hpp"

namespace polder::testing {
namespace {

using ::testing::ElementsAre;

void idle(const Job& job) {
  for (auto& step : job.supersteps(2)) step.wait();
}

// Halves all cells until they are small. Returns the steps that it took, or -1.
Index solve(const Job& job, Array<double> cells, State<double> greatest) {
  for (auto& step : job.supersteps(100)) {
    const auto now = step.read(cells);
    const auto next = step.overwrite(cells);
    for (Index x = now.tile().begin[0]; x < now.tile().end[0]; ++x) next(x) = now(x) / 2;
    step.max(greatest, next(now.tile().begin[0]));
    step.wait();
    if (step.get(greatest) < 1) return step.number() + 1;
  }
  return -1;
}

TEST(Exit, ASolverReturnsTheSameWhateverItsSize) {
  for (const Index size : {8, 1 << 19}) {
    run_and_replay("2x2", [&](Job& job) {
      const auto cells = job.array<double>("cells", {size}, {.access = Access::kClosed});
      const auto greatest = job.state<double>("greatest");
      for (const double start : {5, 9}) {
        for (auto& step : job.once()) std::fill_n(step.write(cells).row(), size / 4, start);
        EXPECT_EQ(solve(job, cells, greatest), start == 5 ? 3 : 4);
      }
      idle(job);
    });
  }
}

TEST(Exit, AReturnLeavesTwoLoopsFromEverySave) {
  for (const char* shape : {"2", "2x2", "2x1x2"}) {
    run_and_replay(shape, [](Job& job) {
      const auto steps = job.state<int>("steps");
      [&] {
        for (auto& epoch : job.supersteps(5)) {
          for (auto& step : epoch.pod().supersteps(4)) {
            step.set(steps, step.get(steps) + 1);
            if (epoch.number() == 1 && step.number() == 2) return;
          }
        }
        ADD_FAILURE() << "the loops ran out";
      }();
      idle(job);
      EXPECT_EQ(job.get(steps), 7);
    });
  }
}

TEST(Exit, FromTheLastSuperstepIsNoRunningOut) {
  run_and_replay("2", [](Job& job) {
    const auto returns = [&] {
      for (auto& step : job.supersteps(3)) {
        if (step.number() == 2) return true;
      }
      return false;
    };
    EXPECT_TRUE(returns());
    idle(job);
  });
}

TEST(Exit, RepeatsNoEffectAndShowsSmallTilesAsTheyWere) {
  const auto hub = run_and_replay("2", [](Job& job) {
    const auto cells = job.array<int>("cells", {2}, {halo(1)});
    const Index own = job.rank();
    const auto count_up = [&] {
      for (auto& step : job.supersteps()) {
        const int count = ++step.update(cells)(own);
        EXPECT_EQ(step.get(cells, 1 - own), count - 1);
        step.add(cells, own, 10);
        step.wait();
        EXPECT_EQ(step.read(cells)(1 - own), count + 10);
        if (count < 20) continue;
        if (own == 0) step.print("done");
        return count;
      }
      return 0;
    };
    EXPECT_EQ(count_up(), 23);
    for (auto& step : job.supersteps(2)) step.update(cells)(own) *= -1;
    EXPECT_EQ(job.get(cells, 0), 33);
  });
  EXPECT_THAT(hub->lines, ElementsAre("done"));
}

TEST(Exit, ABreakMayGoByALargeView) {
  run_and_replay("1", [](Job& job) {
    const auto cells = job.array<int>("cells", {1 << 20});
    const auto seen = job.state<int>("seen");
    for (auto& step : job.supersteps()) {
      if (++step.update(cells)(0) == 3) break;
      step.set(seen, step.get(seen) + 1);
    }
    idle(job);
    EXPECT_EQ(job.get(seen), 2);
  });
}

TEST(Exit, GoesByAStateAfterManyReads) {
  run_and_replay("1", [](Job& job) {
    const auto cells = job.array<int>("cells", {1});
    const auto rate = job.state<int>("rate", 1);
    const auto count = job.state<int>("count");
    const auto counts = [&] {
      for (auto& step : job.supersteps(5)) {
        for (int read = 0; read < 30'000; ++read) step.update(cells)(0) += step.get(rate);
        step.set(count, static_cast<int>(step.number()));
        if (step.get(count) == 1) return true;
      }
      return false;
    };
    EXPECT_TRUE(counts());
    idle(job);
  });
}

TEST(Reentry, CallsALayoutFunctionAgain) {
  run_and_replay("2x2", [](Job& job) {
    const auto cells = job.pod_array<int>("cells", {10});
    const auto cut = job.state<Index>("cut", 3);
    for (auto& epoch : job.once()) {
      epoch.relayout(cells, [&](int) { return Layout<1>{{0, 10}, {{{epoch.get(cut)}}}}; });
      epoch.wait();
      idle(job);
      EXPECT_EQ(epoch.owner(cells, 3), epoch.pod().first_rank() + 1);
    }
  });
}

}  // namespace
}  // namespace polder::testing
