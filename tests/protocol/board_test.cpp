#include "protocol/board.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace polder {
namespace {

TEST(SaveInterval, IsYoungsUnlessAShorterOneBoundsTheReplay) {
  EXPECT_EQ(interval_between_saves(10ms, 200s) / 1ms, 2000);
  EXPECT_EQ(interval_between_saves(160ms, 200s) / 1ms, 4500);  // Young's is 8 s
  EXPECT_EQ(interval_between_saves(360ms, 200s) / 1ms, 6000);  // 12 s
  EXPECT_EQ(interval_between_saves(1s, 200s) / 1ms, 20'000);
  EXPECT_EQ(interval_between_saves(1us, 200s), 500ms);
  EXPECT_EQ(interval_between_saves(100s, 1000h), 300s);
}

TEST(SaveInterval, GrowsWithTheCostAndNeverJumps) {
  for (Duration cost = 1ms; cost < 10s; cost += cost / 100) {
    const Duration before = interval_between_saves(cost, 200s);
    const Duration after = interval_between_saves(cost + cost / 100, 200s);
    EXPECT_GE(after, before);
    EXPECT_LE(after, before + before / 25);
  }
}

TEST(SaveInterval, LosesAtMostHalfAsMuchAgainAsYoungs) {
  for (Duration cost = 1ms; cost < 10s; cost += cost / 100) {
    const double interval = seconds(interval_between_saves(cost, 200s));
    const double loss = seconds(cost) / interval + interval / (2 * 200);
    EXPECT_LE(loss, 1.5 * std::sqrt(2 * seconds(cost) / 200));
  }
}

}  // namespace
}  // namespace polder
