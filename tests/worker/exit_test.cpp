// The way back in takes the path of the first run, however a loop was left.
#include <gmock/gmock.h>

#include <numeric>

#include "hub.hpp"
#include "model/spaces.hpp"
#include "polder/stencil.hpp"

namespace polder::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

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

std::ptrdiff_t count_sights(const from_worker::Saved& save) {
  const auto is_sight = [](const auto& space) { return kind_of(space.first) == SpaceKind::kSight; };
  return std::ranges::count_if(save.state, is_sight);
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

// Every cell of every view and read goes into what the loop returns.
TEST(Exit, ShowsLargeViewsAndReadsAsTheyWere) {
  constexpr Index kSize = 1 << 18;
  using core::ViewMode;
  for (const ViewMode mode : {ViewMode::kWrite, ViewMode::kOverwrite, ViewMode::kUpdate}) {
    run_and_replay("2x1", [&](Job& job) {
      const auto cells = job.array<Index>("cells", {kSize}, {halo(1)});
      const auto result = job.state<Index>("result");
      const Box<1> tile = job.tile(cells);
      const auto sum_of = [&](const auto& view) {
        return std::accumulate(view.row() - 1, view.row() + tile.size() + 1, Index{});
      };
      const auto count_up = [&] {
        for (auto& step : job.supersteps()) {
          const auto now = step.read(cells);
          Index sum = sum_of(now);
          for (const Index value : step.get_box(cells, {{0}, {kSize}})) sum += 3 * value;
          const auto next = mode == ViewMode::kWrite    ? step.write(cells)
                            : mode == ViewMode::kUpdate ? step.update(cells)
                                                        : step.overwrite(cells);
          for (Index x = tile.begin[0]; x < tile.end[0]; ++x) next(x) = now(x) + x;
          step.add(cells, {5}, 1000);
          step.wait();
          sum += 7 * sum_of(step.read(cells));
          if (step.read(cells)(tile.end[0] - 1) == 3 * (tile.end[0] - 1)) return sum;
        }
        return Index{};
      };
      const Index sum = count_up();
      for (auto& step : job.supersteps(2)) {
        std::fill_n(step.write(cells).row(), tile.size(), -1);
        if (step.number() == 0) step.set(result, sum);
      }
      EXPECT_EQ(job.get(result), sum);
    });
  }
}

TEST(Exit, ShowsATileAsItWasBeforeManyWrites) {
  run_and_replay("2x1", [](Job& job) {
    const auto cells = job.array<Index>("cells", {4000});
    std::vector<Point<1>> points;
    for (Index x = 0; x < 4000; ++x) points.emplace_back(x * 7 % 4000);
    const auto expect = [&](const auto& view, Index value) {
      EXPECT_EQ(std::count(view.row(), view.row() + 2000, value), 2000);
    };
    for (auto& step : job.supersteps()) {
      expect(step.read(cells), 12 * step.number());
      std::fill_n(step.overwrite(cells).row(), 2000, 12 * step.number() + 10);
      step.add(cells, points, std::vector<Index>(4000, 1));
      step.wait();
      expect(step.read(cells), 12 * step.number() + 12);
      if (step.number() == 2) break;
    }
    idle(job);
  });
}

TEST(Exit, ABreakMayCheckALargeView) {
  run_and_replay("2", [](Job& job) {
    const auto cells = job.array<Index>("cells", {1 << 18}, {.access = Access::kClosed});
    const auto count_to = [&](Index first, Index last) {
      for (auto& step : job.supersteps()) {
        EXPECT_EQ(step.update(cells).row()[7]++, first + step.number());
        if (first + step.number() == last) break;
      }
    };
    count_to(0, 2);
    for (auto& epoch : job.supersteps(2)) {
      count_to(3 + 4 * epoch.number(), 4 + 4 * epoch.number());
      count_to(5 + 4 * epoch.number(), 6 + 4 * epoch.number());
    }
    idle(job);
  });
}

TEST(Exit, ShowsAStencilAsItWas) {
  for (const char* shape : {"1", "2x2"}) {
    run_and_replay(shape, [](Job& job) {
      Stencil<2> grid(job, "grid", {40, 40}, 1);
      const auto count = grid.field<int>();
      const auto two = grid.constant<int>([](const Box<2>& box, const auto& cells) {
        for (Index y = box.begin[0]; y < box.end[0]; ++y) {
          std::fill_n(&cells(y, box.begin[1]), box.extent(1), 2);
        }
      });
      const auto add = [&](const Slice<2>& slice) {
        slice.set(count, [&](Index y, Index x) { return slice.read(count)(y, x) + 1; });
      };
      const auto expect = [&](const Slice<2>& own, int value) {
        own.for_each_cell([&](Index y, Index x) {
          ASSERT_EQ(own.read(count)(y, x) * own.read(two)(y, x), 2 * value);
        });
      };
      for (auto& step : job.once()) grid.keep(step);
      for (auto& step : job.supersteps()) {
        grid.advance(2, add);
        expect(grid.own(step), 2);
        add(grid.own(step));
        expect(grid.own(step), 3);
        grid.revert(step);
        expect(grid.own(step), 0);
        if (step.number() == 1) break;
      }
      grid.advance(5, add);
      idle(job);
    });
  }
}

// As when a plain `for` calls a solver for every time step.
TEST(Exit, ManyKeepTheViewsThatAWaitHasEnded) {
  const Program program = [](Job& job) {
    const auto cells = job.array<double>("cells", {1 << 21}, {.access = Access::kClosed});
    const auto greatest = job.state<double>("greatest");
    for (int time = 0; time < 20; ++time) {
      for (auto& step : job.once()) std::fill_n(step.write(cells).row(), 1 << 21, 2 + time * 0.01);
      EXPECT_EQ(solve(job, cells, greatest), 2);
    }
    idle(job);
  };
  Hub hub("1");
  hub.save_every = {{kJobLevel, 61}};
  ASSERT_EQ(hub.run(program), "");
  EXPECT_EQ(count_sights(hub.workers[0].saves.at(0)), 20);
  EXPECT_EQ(hub.replay({}, hub.workers[0].saves.at(0), program), "");
}

// More sights than a job has declarations, and each inner solver lies in a superstep of its own.
TEST(Exit, SmallAndNestedSolversAreCalledManyTimes) {
  for (const auto& [size, times] : {std::pair(1, 70'000), std::pair(1 << 20, 30)}) {
    const Program program = [size = size, times = times](Job& job) {
      const auto cells = job.array<double>("cells", {size}, {.access = Access::kClosed});
      const auto greatest = job.state<double>("greatest");
      for (int time = 0; time < times; ++time) {
        for (auto& outer : job.supersteps()) {
          for (auto& step : job.once()) std::fill_n(step.write(cells).row(), size, 1.5);
          ASSERT_EQ(solve(job, cells, greatest), 1);
          if (outer.number() == 0) break;
        }
      }
      idle(job);
    };
    Hub hub("1");
    hub.save_every = {{kJobLevel, 3 * times + 1}};
    ASSERT_EQ(hub.run(program), "");
    EXPECT_EQ(hub.replay({}, hub.workers[0].saves.at(0), program), "");
  }
}

// Each call fills 8 MiB for each worker, and returns what it saw there.
Program swapper(Index times, bool waits) {
  return [=](Job& job) {
    constexpr Index kEach = 1 << 20;
    const auto cells =
        job.array<Index>("cells", {job.group(0).size() * kEach}, {.access = Access::kClosed});
    const auto fill = [&](Index value) {
      for (auto& step : job.supersteps(2)) {
        Index* const row = step.update(cells).row();
        const Index before = *row;
        std::fill_n(row, kEach, value);
        if (waits) step.wait();
        if (before == value - 1) return before;
      }
      return Index{-1};
    };
    for (Index time = 0; time < times; ++time) EXPECT_EQ(fill(time + 1), time);
    idle(job);
  };
}

TEST(Exit, ManyReturnWhatTheyHadSeen) {
  for (const bool waits : {false, true}) {
    Hub hub("1");
    hub.save_every = {{kJobLevel, 31}};
    ASSERT_EQ(hub.run(swapper(30, waits)), "");
    EXPECT_EQ(hub.replay({}, hub.workers[0].saves.at(0), swapper(30, waits)), "");
  }
}

TEST(Exit, TooManyAreRefusedWithoutACrash) {
  for (const auto& [shape, waits] : {std::pair("1", true), std::pair("2x1", false)}) {
    EXPECT_THAT(Hub(shape).run(swapper(100, waits)), HasSubstr("step.end_loop()"));
  }
}

TEST(EndLoop, KeepsNothingAndNeverRunsAgain) {
  int bodies = 0;
  const Program program = [&](Job& job) {
    const auto cells = job.array<Index>("cells", {1 << 20}, {.access = Access::kClosed});
    for (Index time = 0; time < 100; ++time) {
      for (auto& step : job.supersteps()) {
        ++bodies;
        if (step.number() == 1) step.end_loop();
        std::fill_n(step.update(cells).row(), 1 << 20, time);
      }
    }
    idle(job);
  };
  Hub hub("1");
  hub.save_every = {{kJobLevel, 200}};
  ASSERT_EQ(hub.run(program), "");
  EXPECT_EQ(count_sights(hub.workers[0].saves.at(0)), 0);
  EXPECT_EQ(hub.replay({}, hub.workers[0].saves.at(0), program), "");
  EXPECT_EQ(bodies, 200);
}

TEST(EndLoop, HoldsFromAnInnerLoopAndBeforeAReturn) {
  run_and_replay("2x2", [](Job& job) {
    const auto steps = job.state<int>("steps");
    for (auto& epoch : job.supersteps(9)) {
      for (auto& step : epoch.pod().supersteps(3)) {
        step.set(steps, step.get(steps) + 1);
        if (epoch.number() == 1 && step.number() == 0) epoch.end_loop();
      }
    }
    const auto returns = [&] {
      for (auto& step : job.supersteps()) {
        step.end_loop();
        if (step.number() == 0) return true;
      }
      return false;
    };
    EXPECT_TRUE(returns());
    idle(job);
    EXPECT_EQ(job.get(steps), 6);
  });
}

TEST(EndLoop, MayReplaceABreakOfTheProgramThatSaved) {
  bool breaks = true;
  const Program program = [&](Job& job) {
    for (auto& step : job.supersteps()) {
      if (step.number() < 2) continue;
      if (breaks) break;
      step.end_loop();
    }
    idle(job);
  };
  Hub hub("1");
  ASSERT_EQ(hub.run(program), "");
  breaks = false;
  for (const auto& save : hub.workers[0].saves) EXPECT_EQ(hub.replay({}, save, program), "");
}

TEST(EndLoop, ThatOnlySomeMembersCallFailsTheJob) {
  const Program program = [](Job& job) {
    for (auto& step : job.supersteps(3)) {
      if (job.rank() == 1) step.end_loop();
    }
  };
  EXPECT_THAT(Hub("2").run(program), HasSubstr("finishing the job"));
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
