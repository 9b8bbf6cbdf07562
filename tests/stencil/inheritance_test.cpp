// A program with another reach, other options and other fields goes on from any save of a stencil.
#include <gmock/gmock.h>

#include "everywhere.hpp"
#include "polder/stencil.hpp"

namespace polder::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr Point<2> kExtents{30, 44};
constexpr Index kSteps = 40;
constexpr StencilOptions kOldOptions{.cell_time = std::chrono::microseconds(70)};

Index first_value(Index y, Index x) { return 1000 * y + x; }

// Each step adds 1 to the counts, and the record follows them.
void old_program(Job& job) {
  job.state<int>("old");
  Stencil<2> grid(job, "grid", kExtents, 1, kOldOptions);
  const auto unused = grid.field<float>();
  grid.constant<int>([](const Box<2>&, const auto&) {});
  const auto counts = grid.field<Index>("counts");
  const auto latest = grid.record<int>();
  for (auto& step : job.once()) {
    grid.own(step).set(counts, first_value);
    grid.keep(step);
  }
  grid.advance(kSteps, [&](const Slice<2>& slice) {
    const auto before = slice.read(counts);
    slice.set(counts, [&](Index y, Index x) { return before(y, x) + 1; });
    slice.set(unused, [](Index, Index) { return 0.5F; });
    const Box<2> owned = slice.owned();
    for (Index y = owned.begin[0]; y < owned.end[0]; ++y) {
      for (Index x = owned.begin[1]; x < owned.end[1]; ++x) ++slice.update(latest)(y, x);
    }
  });
}

// Prints how many cells are right as inherited, after three more steps, and in the kept copy.
void new_program(Job& job) {
  const auto old = job.take_over("old");
  Stencil<2> grid(job, "grid", kExtents, 2, {.cell_time = std::chrono::microseconds(9)});
  const auto latest = grid.inherit(grid.record<int>("latest"), "2");
  const auto fresh = grid.field<double>("fresh");
  const auto counts = grid.inherit(grid.field<Index>("counts"));
  const auto right = job.state<Index>("right");
  const Index taken = grid.advance_of(*old).value_or(Advanced{}).taken;
  const auto check = [&](Index counted, Index recorded) {
    for (auto& step : job.once()) {
      const Slice<2> own = grid.own(step);
      Index cells = 0;
      own.for_each_cell([&](Index y, Index x) {
        cells += own.read(counts)(y, x) == first_value(y, x) + counted &&
                 own.update(latest)(y, x) == recorded && own.read(fresh)(y, x) == 0;
      });
      step.sum(right, cells);
    }
    if (job.rank() == 0) job.print(std::to_string(job.get(right)));
  };
  for (auto& step : job.once()) step.wait();  // a save may come before the first use
  check(taken, taken);
  grid.advance(3, [&](const Slice<2>& slice) {
    const auto before = slice.read(counts);
    slice.set(counts, [&](Index y, Index x) { return before(y, x) + 1; });
    slice.set(fresh, [](Index, Index) { return 0.0; });
  });
  check(taken + 3, taken);
  for (auto& step : job.once()) grid.revert(step);
  check(0, 0);
}

TEST(Inheritance, GivesTheCellsOfEverySaveOnAnyNumberOfMachines) {
  for (const char* shape : {"1", "3", "2x2"}) {
    Hub old(shape);
    ASSERT_EQ(old.run(old_program), "");
    const auto saves = job_saves_of(old);
    ASSERT_GT(saves.size(), 3U) << shape;
    for (std::size_t number = 0; number < saves.size(); ++number) {
      Hub hub(shape);
      hub.origins = saves[number];
      if (number % 2 == 1) {
        hub.first_seat_starts = hub.seat_starts;
        std::erase(hub.seat_starts, Rank{1});
      }
      ASSERT_EQ(hub.run(new_program), "") << shape << ", save " << number;
      EXPECT_THAT(hub.lines, ElementsAre("1320", "1320", "1320")) << shape << ", save " << number;
      if (number != 2) continue;
      for (const auto& save : hub.workers[0].saves) {
        EXPECT_EQ(hub.replay({}, save, new_program), "") << shape;
      }
    }
  }
}

std::string refusal_of(const Point<2>& extents, const std::function<void(Stencil<2>&)>& inherit) {
  Hub old("1");
  EXPECT_EQ(old.run(old_program), "");
  Hub hub("1");
  hub.origins = job_saves_of(old).back();
  return hub.run([&](Job& job) {
    job.take_over("old");
    Stencil<2> grid(job, "grid", extents, 1);
    inherit(grid);
  });
}

TEST(Inheritance, RefusesWhatTheSaveDoesNotHave) {
  EXPECT_THAT(
      refusal_of({30, 45}, [](auto& grid) { grid.inherit(grid.template field<Index>("counts")); }),
      HasSubstr("no stencil 'grid' of these extents"));
  EXPECT_THAT(
      refusal_of(kExtents, [](auto& grid) { grid.inherit(grid.template field<Index>("count")); }),
      HasSubstr("no field 'count' in the save, which has '0', 'counts', '2'"));
  EXPECT_THAT(
      refusal_of(kExtents, [](auto& grid) { grid.inherit(grid.template field<int>("counts")); }),
      HasSubstr("8 bytes a cell in the save, and its heir 4"));
}

TEST(Stencil, RefusesTwoFieldsOfOneName) {
  const auto program = [](Job& job) {
    Stencil<2> grid(job, "grid", kExtents, 1);
    grid.field<int>("depth");
    grid.record<int>("depth");
  };
  EXPECT_THAT(Hub("1").run(program), HasSubstr("already has a field 'depth'"));
}

}  // namespace
}  // namespace polder::testing
