#include <gtest/gtest.h>

#include <thread>

#include "core/updates.hpp"
#include "input/series_file.hpp"

namespace flood {
namespace {

TEST(Units, MayBeReadOnSeveralThreads) {
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([] {
      for (int turn = 0; turn < 2000; ++turn)
        ASSERT_NEAR(unit_size("km/h", kWindSpeed.measure).value_or(0), 1 / 3.6, 1e-9);
    });
  }
}

TEST(Directions, TurnTheShorterWayUpToAnUpdate) {
  Problem problem{.duration = 900};
  problem.air.wind.emplace().parts[1].series = {{0}, {0}, kWindDirection.between, 1};
  const auto vane = [](double now, double) {
    return now == 0 ? Series{{0, 800}, {350, 10}} : Series{{601, 900}, {20, 20}};
  };
  problem.feeds = {{"duration", [](double, double) { return Series::constant(900); }},
                   {"vane", vane}};
  Updates updates(problem);
  updates.catch_up(updates.look(0).rows);
  const std::vector<FeedRow> rows = updates.look(100).rows;
  ASSERT_EQ(rows.size(), 4);
  EXPECT_EQ(rows[1], (FeedRow{100, 1, 600, 5}));
}

}  // namespace
}  // namespace flood
