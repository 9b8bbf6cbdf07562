// Views and split boundaries in loops of the job mean the same in every shape.
#include <gmock/gmock.h>

#include <cmath>

#include "hub.hpp"

namespace polder::testing {
namespace {

constexpr std::array kShapes{"4", "2x2", "4x1", "1x4", "2x1x2"};
constexpr Index kEach = 5;

enum class Recipe { kNoArrive, kNewViews, kFirstViews };

void smooth(const Step& step, Array<Index> cells, Recipe recipe) {
  const Index first = step.tile(cells).begin[0];
  auto now = step.read(cells);
  auto next = step.overwrite(cells);
  const auto set = [&](Index x) { next(x) = now(x - 1) + 2 * now(x) + 3 * now(x + 1) + 1; };
  set(first);
  set(first + kEach - 1);
  if (recipe != Recipe::kNoArrive) step.arrive();
  if (recipe == Recipe::kNewViews) {
    now = step.read(cells);
    next = step.overwrite(cells);
  }
  for (Index x = first + 1; x < first + kEach - 1; ++x) set(x);
}

std::vector<std::string> smoothed(const char* shape, Recipe recipe, Access access) {
  const auto hub = run_and_replay(shape, [&](Job& job) {
    const auto cells = job.array<Index>("cells", {4 * kEach}, {halo(1), access});
    const auto all = job.list<Index>("all");
    for (auto& step : job.supersteps(4)) {
      if (access == Access::kOpen) step.add(cells, (job.rank() ^ 1) * kEach + 2, 100);
      smooth(step, cells, recipe);
    }
    for (auto& step : job.once()) step.all_gather(all, std::span(step.read(cells).row(), kEach));
    for (const Index value : job.get(all)) {
      if (job.rank() == 0) job.print(std::to_string(value));
    }
  });
  return hub->lines;
}

TEST(EdgesThenArrive, ChangesNoResultInAnyShape) {
  for (const Access access : {Access::kClosed, Access::kOpen}) {
    const auto expected = smoothed("4", Recipe::kNoArrive, access);
    for (const char* shape : kShapes) {
      EXPECT_EQ(smoothed(shape, Recipe::kNewViews, access), expected) << shape;
      EXPECT_EQ(smoothed(shape, Recipe::kFirstViews, access), expected) << shape;
    }
  }
}

TEST(Arrive, AFirstViewAfterItShowsTheLastBoundary) {
  for (const char* shape : kShapes) {
    run_and_replay(shape, [](Job& job) {
      const auto cells = job.array<int>("cells", {4}, {halo(1)});
      for (auto& step : job.once()) {
        if (job.rank() == 0) step.write(cells)(0) = 7;
        step.arrive();
        EXPECT_EQ(step.read(cells)(job.rank() - 1), 0);
        step.wait();
        EXPECT_EQ(step.read(cells)(job.rank() - 1), job.rank() == 1 ? 7 : 0);
      }
    });
  }
}

TEST(Arrive, SomeMembersOfAPodMayLeaveItOut) {
  for (const char* shape : {"4", "2x2"}) {
    run_and_replay(shape, [](Job& job) {
      const auto cells = job.array<Index>("cells", {4});
      for (auto& step : job.pod().supersteps(3)) {
        EXPECT_EQ(step.get(cells, job.rank() ^ 1), step.number());
        step.add(cells, job.rank() ^ 1, 1);
        if (job.rank() % 2 == 0) step.arrive();
      }
    });
  }
}

TEST(Views, ShowTheTileOutsideTheirBoxes) {
  run_and_replay("1", [](Job& job) {
    const auto cells = job.array<Index>("cells", {4});
    for (auto& epoch : job.supersteps(2)) {
      for (auto& step : job.once()) step.write(cells)(1) += 1;
      for (auto& step : job.once()) {
        const Box<1> edge{0, 1};
        const auto view =
            epoch.number() == 0 ? step.write(cells, edge) : step.overwrite(cells, edge);
        view(0) = view(1);
      }
      EXPECT_EQ(epoch.get(cells, 0), epoch.number() + 1);
    }
  });
}

TEST(MinAndMax, OfCellsLetANanWinAndOrderZerosInEveryShape) {
  for (const char* shape : kShapes) {
    run_and_replay(shape, [](Job& job) {
      const auto cells = job.array<double>("cells", {4});
      for (auto& step : job.once()) {
        step.min(cells, 0, job.rank() == 2 ? NAN : -1.0);
        step.max(cells, 1, job.rank() == 2 ? NAN : 1.0);
        step.min(cells, 2, job.rank() == 2 ? -0.0 : 0.0);
      }
      EXPECT_TRUE(std::isnan(job.get(cells, 0)) && std::isnan(job.get(cells, 1)));
      EXPECT_TRUE(std::signbit(job.get(cells, 2)));
    });
  }
}

}  // namespace
}  // namespace polder::testing
