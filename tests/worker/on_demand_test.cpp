// What boundaries and views need not copy.
#include <gmock/gmock.h>

#include "hub.hpp"

namespace polder::testing {
namespace {

bool has_published(const Hub& hub) {
  return std::ranges::any_of(hub.workers[0].sent,
                             [](const auto& sent) { return !sent.second.publication.empty(); });
}

TEST(OnDemand, ReadsGiveTheLastBoundaryWhateverItsOwnerHasDoneSince) {
  const auto hub = run_and_replay("2x2", [](Job& job) {
    const auto cells = job.array<Index>("cells", {4}, {.access = Access::kOpenOnDemand});
    const Index own = job.rank();
    const Index across = (own + 2) % 4;
    for (auto& step : job.supersteps(9)) {
      const Index way = step.number() % 3;
      if (way == 0) {
        for (auto& inner : job.pod().supersteps(2)) inner.update(cells)(own) += own;
      }
      if (way == 1) step.update(cells)(own) += 2 * own;
      if (way == 2) step.write(cells)(own) += 2 * own;
      step.add(cells, own ^ 1, 10);
      step.add(cells, across, 100);
      EXPECT_EQ(step.get(cells, across), step.number() * (110 + 2 * across));
    }
  });
  EXPECT_FALSE(has_published(*hub));
}

TEST(OpenArrays, AreNotPublishedIfNoCallReadsTheirKind) {
  const auto hub = run_and_replay("2x1", [](Job& job) {
    const auto cells = job.array<std::uint32_t>("cells", {2, 1, 1});
    for (auto& step : job.supersteps(3)) {
      EXPECT_EQ(step.read(cells)(job.rank(), 0, 0), step.number());
      step.add(cells, {1 - job.rank(), 0, 0}, 1);
    }
  });
  EXPECT_FALSE(has_published(*hub));
}

TEST(ForEach, IsALoopLikeAnyOther) {
  run_and_replay("2x2", [](Job& job) {
    const auto cells = job.array<Index>("cells", {4});
    job.supersteps().for_each([&](const Step& step) {
      job.pod().supersteps(2).for_each(
          [&](const Step& inner) { ++inner.update(cells)(job.rank()); });
      if (step.number() == 2) step.end_loop();
    });
    EXPECT_EQ(job.get(cells, 3), 6);
  });
}

}  // namespace
}  // namespace polder::testing
