// A read by index gives the last boundary's value, also to an owner that has updated the cell.
#include <gtest/gtest.h>

#include "hub.hpp"

namespace polder::testing {
namespace {

constexpr Index kCells = 12;

void take_step(const Step& step, Array<Index, 1> cells) {
  const Box<1> tile = step.tile(cells);
  if (step.number() == 2) {
    const auto view = step.write(cells);
    for (Index at = tile.begin[0]; at < tile.end[0]; ++at) ++view(at);
    return;
  }
  for (Index at = tile.begin[0]; at < tile.end[0]; ++at) {
    const auto view = step.update(cells, std::vector{Box<1>{{at}, {at + 1}}});
    view(at) = -1;
    view(at) = step.get(cells, (at + kCells - 1) % kCells) + 1;
  }
  EXPECT_EQ(step.get_box(cells, tile), std::vector(tile.size(), step.number()));
  EXPECT_EQ(step.gather(cells, std::vector{tile.begin, tile.begin}), std::vector(2, step.number()));
}

TEST(OwnersGet, SeesNothingOfAnUpdate) {
  for (const Access access : {Access::kOpen, Access::kOpenOnDemand}) {
    for (const char* shape : {"1", "2", "2x3"}) {
      run_and_replay(shape, [&](Job& job) {
        const auto first = job.array<Index>("first", {kCells}, {.access = access});
        const auto second = job.array<Index>("second", {kCells}, {.access = access});
        for (auto& step : job.supersteps(5)) take_step(step, first);
        job.supersteps(5).for_each([&](auto& step) { take_step(step, second); });
      });
    }
  }
}

}  // namespace
}  // namespace polder::testing
