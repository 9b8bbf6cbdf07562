#include "plan/partition.hpp"

#include <gtest/gtest.h>

#include "core/mix.hpp"
#include "core/synthetic.hpp"
#include "plan/estimate.hpp"
#include "plan/seams.hpp"
#include "plan/workload.hpp"

namespace flood {
namespace {

std::size_t cells_in(const Region& region) {
  return region.window.size() - (region.window & region.hole).size();
}

TEST(Partition, EveryCellHasOneOwner) {
  for (const Index cells : {1, 5, 97}) {
    const Problem problem = synthetic_problem("basin", cells, 1, 1);
    for (const auto& [pods, workers] : {std::pair{1, 1}, {3, 5}, {7, 2}, {16, 12}}) {
      for (const Index every : {1, 9, 500}) {
        std::vector<int> owners(problem.grid().size());
        for (const PodPlan& pod : partition(problem, pods, workers, {every, every / 3})) {
          for (int worker = 0; worker < workers; ++worker) {
            const Window owned = pod.owned_by(worker);
            for (Index row = owned.top; row < owned.bottom; ++row) {
              for (Index at = owned.left; at < owned.right; ++at) ++owners.at(row * cells + at);
            }
          }
        }
        EXPECT_EQ(std::ranges::count(owners, 1), cells * cells) << pods << " pods, every " << every;
      }
    }
  }
}

TEST(Partition, GivesWorkersEqualWetWork) {
  const Problem problem = synthetic_problem("basin", 3584, 1, 1);
  const Workload workload(problem);
  std::vector<double> works;
  for (const PodPlan& pod : partition(problem, 4, 6, {1, 0})) {
    for (const Window& block : pod.blocks) works.push_back(workload.of(block));
  }
  EXPECT_LT(std::ranges::max(works), 1.03 * std::ranges::min(works));
}

TEST(Partition, CoversLargeGridsAndBeatsEqualColumnsOnABasin) {
  for (const char* terrain : {"wet", "basin"}) {
    for (const auto& [pods, cells] : {std::pair{4, 3584}, {7, 5000}, {16, 8704}}) {
      const Problem problem = synthetic_problem(terrain, cells, 1, 1);
      const Estimate estimate(problem, 12, {500, 150});
      const auto epoch_time = [&](const std::vector<PodPlan>& plans) {
        double longest = 0;
        std::size_t covered = 0;
        for (const PodPlan& pod : plans) {
          longest = std::max(longest, estimate.epoch_time(pod.territory.owned()).total);
          covered += pod.territory.owned().size();
        }
        EXPECT_EQ(covered, problem.grid().size());
        return longest;
      };
      EXPECT_LE(epoch_time(partition(problem, pods, 12, {500, 150})),
                (terrain == std::string_view("basin") ? 0.95 : 1) *
                    epoch_time(plain_partition(problem, pods, 12, {500, 150})));
    }
  }
}

// If this fails, forecasts that release 0.1.0 saved can no longer be resumed.
TEST(Partition, PlainCutsNeverChange) {
  std::uint64_t digest = 0;
  const auto add = [&](const Window& cells) {
    for (const Index side : {cells.top, cells.left, cells.bottom, cells.right}) {
      digest = mix(digest + side);
    }
  };
  for (const char* terrain : {"wet", "basin"}) {
    for (const Index cells : {5, 211, 3584, 34000}) {
      const Problem problem = synthetic_problem(terrain, cells, 1, 1);
      for (const auto& [pods, workers] : {std::pair{1, 3}, {6, 2}, {16, 12}, {64, 64}}) {
        for (const Rhythm rhythm : {Rhythm{1, 0}, {500, 150}}) {
          for (const PodPlan& pod : plain_partition(problem, pods, workers, rhythm)) {
            std::ranges::for_each(pod.blocks, add);
            add(pod.territory.owned());
          }
        }
      }
    }
  }
  EXPECT_EQ(digest, 0x8688352b73a3d82eU);
}

TEST(Seams, SizesAreThoseOfTheStores) {
  for (const Index cells : {2, 19, 97, 700}) {
    for (const PodPlan& pod : partition(synthetic_problem("basin", cells, 1, 1), 9, 7, {60, 40})) {
      const Index ahead = pod.territory.steps_ahead(60, 40);
      std::vector<Index> expected;
      for (const Window& block : pod.blocks) {
        expected.push_back(Seams(pod.territory, block, ahead).size());
      }
      EXPECT_EQ(Seams::sizes(pod.territory, pod.blocks, ahead), expected);
    }
  }
}

TEST(Territory, SlackStepsNoCellTwice) {
  const Territory territory({0, 0, 900, 900}, {300, 0, 600, 450});
  const auto total = [&](Index slack) {
    std::size_t cells = 0;
    for (const Stage& stage : territory.stages(100, slack)) cells += cells_in(stage.region);
    return cells;
  };
  ASSERT_EQ(territory.steps_ahead(100, 40), 40);
  EXPECT_EQ(total(40), total(0));
}

}  // namespace
}  // namespace flood
