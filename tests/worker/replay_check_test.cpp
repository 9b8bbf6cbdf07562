// Mistakes that show only after a rollback fail the job, and right programs pass.
#include <gmock/gmock.h>

#include "hub.hpp"

namespace polder::testing {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

// `body` gets a counter that a rollback loses.
template <class Declare, class Body>
std::string replay_with_a_local(Declare declare, Body body) {
  const Program program = [&](Job& job) {
    const auto handle = declare(job);
    int local = 0;
    for (auto& step : job.supersteps(40)) body(step, handle, ++local);
  };
  Hub hub("1");
  hub.wants_addenda = false;  // or the footprint in the save would find it first
  EXPECT_EQ(hub.run(program), "");
  return hub.replay({}, hub.workers[0].saves.at(0), program);
}

TEST(Replay, FailsIfAStateDiffers) {
  EXPECT_THAT(replay_with_a_local([](Job& job) { return job.state<int>("count"); },
                                  [](const Step& step, auto state, int n) { step.set(state, n); }),
              AllOf(HasSubstr("not deterministic"), HasSubstr("in state 'count' than")));
}

TEST(Replay, FailsIfOneCellOfASmallArrayDiffers) {
  const auto declare = [](Job& job) { return job.array<int>("cells", {9, 9, 90}, {halo(1)}); };
  const auto body = [](const Step& step, auto cells, int n) { step.update(cells)(8, 8, 89) = n; };
  EXPECT_THAT(replay_with_a_local(declare, body), HasSubstr("in array 'cells' than"));
}

TEST(Replay, FailsIfMuchOfALargeArrayDiffers) {
  const auto declare = [](Job& job) { return job.array<int>("cells", {1 << 18}); };
  const auto body = [](const Step& step, auto cells, int n) {
    std::fill_n(step.update(cells).row(), 1 << 17, n);
  };
  EXPECT_THAT(replay_with_a_local(declare, body), HasSubstr("in array 'cells' than"));
}

// Of a run's footprints, only the first is whole whatever the clock says.
TEST(Replay, FailsIfOneCellOfALargeArrayDiffers) {
  int local = 0;
  const Program program = [&](Job& job) {
    const auto cells = job.array<int>("cells", {1 << 24});
    for (auto& step : job.supersteps(2)) step.update(cells, Box<1>{5000, 5001})(5000) = ++local;
  };
  Hub first("1");
  first.wants_addenda = false;
  ASSERT_EQ(first.run(program), "");
  const from_worker::Saved& save = first.workers[0].saves.at(0);
  Hub resumed("1");
  resumed.origins = {save.state};
  ASSERT_EQ(resumed.run(program), "");
  EXPECT_THAT(resumed.replay({}, save, program), HasSubstr("in array 'cells' than"));
}

template <class Struct>
std::string replay_with_a_local_in(std::size_t byte) {
  const auto declare = [](Job& job) { return job.array<Struct>("cells", {9}); };
  return replay_with_a_local(declare, [&](const Step& step, auto cells, int n) {
    reinterpret_cast<char*>(&step.update(cells)(3))[byte] = static_cast<char>(n);
  });
}

TEST(Replay, ComparesStructsButNotTheirPadding) {
  struct Packed {
    double level;
    std::int64_t count;
  };
  struct Padded {
    double level;
    char kind;
  };
  EXPECT_THAT(replay_with_a_local_in<Packed>(9), HasSubstr("in array 'cells' than"));
  EXPECT_EQ(replay_with_a_local_in<Padded>(9), "");
}

TEST(Replay, MayDifferInTheMarginsOfRows) {
  const auto declare = [](Job& job) { return job.array<int>("cells", {30, 100}); };
  const auto body = [](const Step& step, auto cells, int n) {
    const auto view = step.update(cells, Box<2>{{0, 0}, {1, 100}});
    for (int row = 0; row < 30; ++row) view.row(row)[-1] = view.row(row)[100] = n;
  };
  EXPECT_EQ(replay_with_a_local(declare, body), "");
}

enum class Mode { kUpdate, kWrite, kOverwrite };

std::string stray(Mode mode, bool saves, Index row, Index column) {
  Hub hub("1");
  if (!saves) hub.save_every.clear();
  return hub.run([&](Job& job) {
    const auto cells = job.array<int>("cells", {64, 1000}, {halo(1), Access::kClosed});
    const Box<2> box{{0, 0}, {1, 1}};
    for (auto& step : job.supersteps(3)) {
      const auto view = mode == Mode::kUpdate  ? step.update(cells, box)
                        : mode == Mode::kWrite ? step.write(cells, box)
                                               : step.overwrite(cells, box);
      view(0, 0) = 1;
      if (step.number() == 1) view.row(row)[column] = 7;
    }
  });
}

TEST(StrayWrite, FailsTheJobAtASaveOrAtTheEnd) {
  for (const Mode mode : {Mode::kUpdate, Mode::kWrite, Mode::kOverwrite}) {
    for (const bool saves : {false, true}) {
      EXPECT_THAT(stray(mode, saves, 40, 999), HasSubstr("cell [40, 999] of array 'cells'"));
    }
  }
}

TEST(StrayWrite, FailsTheJobThoughOtherViewsNameThatCell) {
  Hub hub("1");
  hub.save_every.clear();
  const auto program = [](Job& job) {
    const auto cells = job.array<int>("cells", {9});
    for (auto& step : job.once()) std::fill_n(step.write(cells).row(), 9, 1);
    for (auto& step : job.once()) std::fill_n(step.write(cells, Box<1>{0, 1}).row(), 2, 0);
    for (auto& step : job.once()) step.write(cells)(8) = 2;
  };
  EXPECT_THAT(hub.run(program), HasSubstr("cell [1] of array 'cells'"));
}

// The page is saved whole, but of two buffers only one has the value.
TEST(StrayWrite, BesideTheBoxIsHarmlessOnlyInPlace) {
  EXPECT_EQ(stray(Mode::kUpdate, true, 0, 1), "");
  EXPECT_THAT(stray(Mode::kWrite, true, 0, 1), HasSubstr("cell [0, 1]"));
}

}  // namespace
}  // namespace polder::testing
