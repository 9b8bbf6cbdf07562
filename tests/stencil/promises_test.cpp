// Constants, records and slices of own() give the same on every shape, and from every save.
#include <gmock/gmock.h>

#include <atomic>

#include "hub.hpp"
#include "polder/stencil.hpp"

namespace polder::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr std::array kShapes{"1", "3", "2x2"};

// Prints the sum of what `cells_of` gives for a slice.
void print_sum(Job& job, const Stencil<2>& stencil, auto cells_of) {
  const auto total = job.state<Index>("total");
  for (auto& step : job.once()) {
    const Slice<2> own = stencil.own(step);
    Index sum = 0;
    own.for_each_cell([&](Index y, Index x) { sum += cells_of(own)(y, x); });
    step.sum(total, sum);
  }
  if (job.rank() == 0) job.print(std::to_string(job.get(total)));
}

TEST(Rules, TellOfStepsThatAreTakenWithinASuperstep) {
  const Program program = [](Job& job) {
    constexpr Index kSteps = 200;
    Stencil<2> grid(job, "grid", {300, 300}, 1, {.cell_time = std::chrono::nanoseconds(500)});
    const auto field = grid.field<float>();
    Index passed = 0;
    int passes = 0;
    int supersteps = 0;
    Rules<2> rules{.kernel =
                       [&](const Slice<2>& slice) {
                         EXPECT_GE(slice.step(), passed);
                         slice.set(field, [](Index, Index) { return 1.0F; });
                       },
                   .settle = [&](const Step&) { ++supersteps; }};
    rules.passes = [&](Index first) { passes += std::exchange(passed, first) < first ? 1 : 0; };
    grid.advance(kSteps, rules);
    EXPECT_GT(passes, supersteps);
    EXPECT_LT(passed, kSteps);
  };
  EXPECT_EQ(Hub("2x2").run(program), "");
}

TEST(Constant, MayBeLoadedFromAnArrayAndAState) {
  const Program program = [](Job& job) {
    Stencil<2> grid(job, "grid", {40, 40}, 1, {.cell_time = std::chrono::milliseconds(1)});
    const auto terrain = job.array<Index>("terrain", {40, 40});
    const auto lift = job.state<Index>("lift");
    const auto water = grid.field<Index>();
    const auto ground = grid.constant<Index>([&](const Box<2>& box, const auto& cells) {
      const std::vector<Index> values = job.get_box(terrain, box);
      auto value = values.begin();
      for (Index y = box.begin[0]; y < box.end[0]; ++y) {
        for (Index x = box.begin[1]; x < box.end[1]; ++x) cells(y, x) = *value++ + job.get(lift);
      }
    });
    for (auto& step : job.once()) {
      step.set(lift, 1);
      step.put(terrain, job.tile(terrain), std::vector<Index>(job.tile(terrain).size(), 2));
    }
    grid.advance(10, [&](const Slice<2>& slice) {
      slice.set(water, [&](Index y, Index x) {
        return slice.read(water)(y, x) + slice.read(ground)(y, x);
      });
    });
    print_sum(job, grid, [&](const Slice<2>& own) { return own.read(water); });
  };
  for (const char* shape : kShapes) {
    Hub hub(shape);
    ASSERT_EQ(hub.run(program), "");
    EXPECT_THAT(hub.lines, ElementsAre("48000"));
    for (const auto& save : hub.workers[0].saves) EXPECT_EQ(hub.replay({}, save, program), "");
  }
}

TEST(Own, SetsEachCellOnceInPlace) {
  for (const char* shape : kShapes) {
    const auto hub = run_and_replay(shape, [](Job& job) {
      Stencil<2> grid(job, "grid", {100, 100}, 1);
      const auto water = grid.field<Index>();
      for (auto& step : job.once()) {
        const Slice<2> own = grid.own(step);
        own.set(water, [now = own.read(water)](Index y, Index x) { return now(y, x) + 1; });
      }
      print_sum(job, grid, [&](const Slice<2>& own) { return own.read(water); });
    });
    EXPECT_THAT(hub->lines, ElementsAre("10000"));
  }
}

TEST(Own, GivesEachCellOnceInParts) {
  const auto hub = run_and_replay("2", [](Job& job) {
    Stencil<2> grid(job, "grid", {2000, 1500}, 1);
    const auto water = grid.field<std::uint8_t>();
    for (auto& step : job.once()) {
      grid.own(step, [&](const Slice<2>& part) {
        part.set(water, [now = part.read(water)](Index y, Index x) { return now(y, x) + 1; });
      });
    }
    print_sum(job, grid, [&](const Slice<2>& own) { return own.read(water); });
  });
  EXPECT_THAT(hub->lines, ElementsAre("3000000"));
}

TEST(Own, InASuperstepThatLeavesItsLoopChangesNothingAgain) {
  const auto hub = run_and_replay("2x2", [](Job& job) {
    Stencil<2> grid(job, "grid", {10, 10}, 1);
    const auto water = grid.field<Index>();
    for (auto& step : job.supersteps()) {
      const Slice<2> own = grid.own(step);
      own.set(water, [now = own.read(water)](Index y, Index x) { return now(y, x) + 1; });
      step.number() == 0 ? grid.keep(step) : grid.revert(step);
      if (step.number() == 1) break;
    }
    print_sum(job, grid, [&](const Slice<2>& own) { return own.read(water); });
  });
  EXPECT_THAT(hub->lines, ElementsAre("100"));
}

// A lake stands 2 deep, and a rise to 5 spreads from one cell. The record lags a step behind.
std::vector<std::string> peaks_of_a_lake(const char* shape, bool may_rest) {
  Hub hub(shape);
  const Program program = [&](Job& job) {
    Stencil<2> lake(job, "lake", {300, 300}, 1, {.cell_time = std::chrono::microseconds(10)});
    const auto depth = lake.field<Index>();
    const auto peak = lake.record<Index>();
    for (auto& step : job.once()) {
      lake.own(step).set(depth, [](Index y, Index x) { return y == 140 && x == 140 ? 5 : 2; });
    }
    Rules<2> rules{[&](const Slice<2>& slice) {
      const auto now = slice.read(depth);
      slice.set(depth, [&](Index y, Index x) { return std::max(now(y, x), now(y - 1, x)); });
      slice.for_each_cell([&](Index y, Index x) {
        if (!slice.owned().contains({y, x})) return;
        slice.update(peak)(y, x) = std::max(slice.update(peak)(y, x), now(y, x));
      });
    }};
    const auto rests = [&](const Slice<2>& slice) {
      bool is_calm = true;
      slice.for_each_cell([&](Index y, Index x) { is_calm &= slice.read(depth)(y, x) == 2; });
      return is_calm;
    };
    if (may_rest) rules.rests = rests;
    lake.advance(30, rules);
    print_sum(job, lake, [&](const Slice<2>& own) { return own.update(peak); });
  };
  EXPECT_EQ(hub.run(program), "");
  return hub.lines;
}

TEST(Record, OfCellsThatRestIsAsWithoutTheRule) {
  for (const char* shape : kShapes) {
    for (const bool may_rest : {false, true}) {
      EXPECT_THAT(peaks_of_a_lake(shape, may_rest), ElementsAre("180090")) << shape;
    }
  }
}

TEST(Rest, LastsFromOneAdvanceToTheNextUntilCellsAreWritten) {
  const auto program = [](Job& job) {
    Stencil<2> grid(job, "grid", {320, 320}, 1, {.access = Access::kClosed});
    const auto marks = grid.field<Index>();
    grid.record<Index>();
    std::atomic<Index> stepped = 0;
    Rules<2> rules{.reach = 20, .rest_reach = 1, .rest_lasts = true};
    rules.kernel = [&](const Slice<2>& slice) {
      stepped += slice.owned().size();
      slice.set(marks,
                [now = slice.read(marks)](Index y, Index x) { return now(y, x) | now(y - 1, x); });
    };
    rules.rests = [&](const Slice<2>& slice) {
      Index any = 0;
      slice.for_each_cell([&](Index y, Index x) { any |= slice.read(marks)(y, x); });
      return any == 0;
    };
    const auto read_marks = [&](const Slice<2>& own) { return own.read(marks); };
    grid.advance(9, rules);
    EXPECT_EQ(stepped.exchange(0), 320 * 320);
    for (auto& step : job.once()) read_marks(grid.own(step));
    grid.advance(9, rules);
    EXPECT_EQ(stepped, 0);
    for (auto& step : job.once()) {
      grid.own(step).set(marks, [](Index y, Index x) { return y == 100 && x == 100; });
    }
    grid.advance(9, rules);
    stepped = 0;
    grid.advance(9, rules);
    EXPECT_LE(stepped, 9 * 96 * 96);
    print_sum(job, grid, read_marks);
  };
  Hub hub("1");
  ASSERT_EQ(hub.run(program), "");
  EXPECT_THAT(hub.lines, ElementsAre("19"));
}

TEST(Reach, AKernelThatReadsBeyondItFailsInEveryShape) {
  for (const char* shape : kShapes) {
    for (const Point<2> away : {Point<2>{0, 2}, Point<2>{-2, 1}}) {
      const auto program = [&](Job& job) {
        Stencil<2> grid(job, "grid", {96, 96}, 1);
        const auto cells = grid.field<float>();
        grid.advance(20, [&](const Slice<2>& slice) {
          slice.set(cells, [&](Index y, Index x) {
            return y < 2 || x > 93 ? 1 : slice.read(cells)(y + away[0], x + away[1]);
          });
        });
      };
      EXPECT_THAT(Hub(shape).run(program), HasSubstr("beyond the stencil's reach of 1"));
    }
  }
}

// Cells in reach of the first `far_columns` read 4 away, and so do all if the rules lie.
Program reading_far_in(Index far_columns, bool lies = false) {
  return [=](Job& job) {
    constexpr Index kSide = 400;
    Stencil<2> grid(job, "grid", {kSide, kSide}, 1, {.exchange_every = 8});
    const auto cells = grid.field<std::uint32_t>();
    Rules<2> rules{.reach = 4};
    rules.kernel = [&](const Slice<2>& slice) {
      slice.set(cells, [&, now = slice.read(cells)](Index y, Index x) {
        const Index away = (lies || x < far_columns + 4) && y >= 4 ? 4 : 1;
        return (now(y - away, x) ^ static_cast<std::uint32_t>(y * kSide + x)) * 0x9e3779b9 + 1;
      });
    };
    rules.reads_far = [&](const Slice<2>& slice) { return slice.box().begin[1] < far_columns; };
    grid.advance(32, rules);
  };
}

TEST(Reach, ABrokenPromiseOfWhereItIsUsedFailsInEveryShape) {
  for (const char* shape : kShapes) {
    EXPECT_EQ(Hub(shape).run(reading_far_in(40)), "");
    EXPECT_THAT(Hub(shape).run(reading_far_in(0, true)), HasSubstr("`reads_far` is false"));
  }
}

}  // namespace
}  // namespace polder::testing
