#include "protocol/leaders/pod_summaries.hpp"

#include <gtest/gtest.h>

#include <cmath>

#include "fixtures.hpp"

namespace polder {
namespace {

TEST(SaveInterval, IsYoungsUnlessAShorterOneBoundsTheReplay) {
  EXPECT_EQ(interval_between_saves(10ms, 200s) / 1ms, 2000);
  EXPECT_EQ(interval_between_saves(160ms, 200s) / 1ms, 7000);  // Young's is 8 s
  EXPECT_EQ(interval_between_saves(360ms, 200s) / 1ms, 9000);  // 12 s
  EXPECT_EQ(interval_between_saves(1s, 200s) / 1ms, 15'000);   // 20 s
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

TEST(SaveInterval, LosesAtMostATwentiethMoreThanYoungs) {
  for (Duration cost = 1ms; cost < 10s; cost += cost / 100) {
    const double interval = seconds(interval_between_saves(cost, 200s));
    const double loss = seconds(cost) / interval + interval / (2 * 200);
    EXPECT_LE(loss, 1.05 * std::sqrt(2 * seconds(cost) / 200));
  }
}

// The root's summaries in a fleet of 64 pods, whose saves cost 3 s.
class Crashes : public testing::Test {
 protected:
  static constexpr int kPods = 64;
  static constexpr Duration kSaveCost = 3s;

  Crashes() {
    Plan plan{.origins = std::vector<Save>(kPods, save_at(kJobLevel, 0))};
    for (int first = 0; first < 3 * kPods; first += 3) {
      plan.views.push_back(view_of({first, first + 1, first + 2}));
    }
    context_.plan = plan;
    context_.directory.begin(*context_.plan);
    pod_summaries_.emplace(context_, Pod{0});
    pod_summaries_->take_the_lead();
  }

  void crash(int pod, Duration after) {
    context_.now += after;
    Summary summary = *pod_summaries_->find(static_cast<Pod>(pod));
    ++summary.edition.second;
    ++summary.rollbacks;
    summary.save_cost = kSaveCost;
    pod_summaries_->learn(std::vector{summary});
  }

  void expect_gap(Duration least, Duration most) const {
    EXPECT_GE(seconds(pod_summaries_->save_interval()),
              seconds(interval_between_saves(kSaveCost, least)));
    EXPECT_LE(seconds(pod_summaries_->save_interval()),
              seconds(interval_between_saves(kSaveCost, most)));
  }

  Context context_{
      {.shape = Shape::parse("64x3"), .machines = 3 * kPods}, machine(0), Time{}, heap()};
  std::optional<PodSummaries> pod_summaries_;
};

TEST_F(Crashes, ThatFallTogetherCountAsOne) {
  for (int pod = 0; pod < kPods; ++pod) crash(pod, 60ms);
  expect_gap(100s, 104s);  // half of the expected 200 s
}

TEST_F(Crashes, ThatKeepComingSetTheGap) {
  for (int pod = 0; pod < kPods; ++pod) crash(pod, 40s);
  expect_gap(35s, 40s);
}

TEST_F(Crashes, OfAStormAreForgottenInTheCalmAfterIt) {
  for (int count = 0; count < 600; ++count) crash(count % kPods, 1s);
  expect_gap(8s, 11s);
  context_.now += 30min;
  expect_gap(200s, 300s);
}

TEST_F(Crashes, ShowAStormFromTheSecondOn) {
  crash(0, 24h);
  expect_gap(12h, 13h);
  crash(1, 20s);
  expect_gap(20s, 20s);
  context_.now += 1h;
  expect_gap(1h, 2h);
}

TEST_F(Crashes, AreNotOutweighedByALongCalmBeforeThem) {
  crash(0, 24h);
  for (int pod = 1; pod < 8; ++pod) crash(pod, 40s);
  expect_gap(35s, 40s);
}

}  // namespace
}  // namespace polder
