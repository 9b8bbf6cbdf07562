#include "cli/remote/results/coverage.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace polder::remote {
namespace {

using results::Stay;
using testing::ElementsAre;
using testing::IsEmpty;

enum Flags : unsigned { kBegins = 1, kEnds = 2 };

// Of rank 0.
Stay stay(std::string host, std::uint64_t run, std::uint64_t from, std::uint64_t to,
          unsigned flags = 0) {
  return {.host = std::move(host),
          .run = run,
          .spans = {{Rank{}, from, to, (flags & kBegins) != 0, (flags & kEnds) != 0}},
          .is_over = (flags & kEnds) != 0};
}

std::set<std::string> owing(const std::set<std::uint64_t>& runs, const std::vector<Stay>& stays) {
  return hosts_that_owe(Shape(), runs, stays);
}

TEST(CoverageTest, ALostHostOwesOnlyWhatNoReplayHasWrittenAgain) {
  EXPECT_THAT(owing({1}, {stay("a", 1, 0, 30, kBegins), stay("b", 1, 30, 99, kEnds)}), IsEmpty());
  EXPECT_THAT(owing({1}, {stay("a", 1, 0, 29, kBegins), stay("b", 1, 30, 99, kEnds)}),
              ElementsAre("a"));
}

TEST(CoverageTest, TheLastHostOwesUntilItHasDeliveredTheEnd) {
  EXPECT_THAT(owing({1}, {stay("a", 1, 0, 99, kBegins)}), ElementsAre("a"));
}

TEST(CoverageTest, AHostThatNeverDeliveredIsNamedIfItsSeatIsKnown) {
  const Stay last = stay("b", 1, 30, 99, kEnds);
  EXPECT_THAT(owing({1}, {last, {.host = "a", .run = 1}}), ElementsAre("a"));
  EXPECT_THAT(owing({1}, {last}), ElementsAre("a former host of pod 0"));
}

TEST(CoverageTest, ARunInTheLaunchersOwnFolderLeavesNoGap) {
  const Stay first = stay("a", 1, 0, 30, kBegins | kEnds);
  const Stay third = stay("a", 3, 60, 99, kBegins | kEnds);
  EXPECT_THAT(owing({}, {}), IsEmpty());
  EXPECT_THAT(owing({1}, {first}), IsEmpty());
  EXPECT_THAT(owing({3}, {third}), IsEmpty());
  EXPECT_THAT(owing({1, 3}, {first, third}), IsEmpty());
  EXPECT_EQ(owing({1, 2, 3}, {first, third}).size(), 1U);
}

TEST(CoverageTest, ARunThatGotNowhereOwesNothing) {
  EXPECT_THAT(owing({1, 2, 3}, {stay("a", 1, 0, 30, kBegins | kEnds),
                                {.host = "b", .run = 2},
                                stay("a", 3, 30, 99, kBegins | kEnds)}),
              IsEmpty());
}

TEST(CoverageTest, WhatAResumeTookBackFillsNoGap) {
  EXPECT_THAT(owing({1, 2}, {stay("a", 1, 0, 90, kBegins), stay("b", 2, 50, 60, kBegins),
                             stay("c", 2, 70, 99, kEnds)}),
              ElementsAre("b"));
}

TEST(CoverageTest, EachRankCounts) {
  const std::vector stays{stay("a", 1, 0, 99, kBegins | kEnds)};
  EXPECT_THAT(hosts_that_owe(Shape::parse("2x1"), {1}, stays),
              ElementsAre("a former host of pod 1"));
}

TEST(CoverageTest, TheLossOfAnyStayThatGotSomewhereIsNoticed) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<Stay> stays;
    std::set<std::uint64_t> runs;
    for (std::uint64_t run = 1, save = 0, last = 1 + random() % 3; run <= last; ++run) {
      runs.insert(run);
      for (unsigned view = 0, views = 1 + random() % 3; view < views; ++view) {
        const std::uint64_t from = save;
        save += 10 + random() % 10;
        const bool ends = view + 1 == views && (run == last || random() % 2 == 0);
        stays.push_back(stay("a", run, from, save + random() % 9,
                             (view == 0 ? kBegins : 0U) | (ends ? kEnds : 0U)));
      }
    }
    ASSERT_THAT(owing(runs, stays), IsEmpty());
    stays.erase(stays.begin() + random() % stays.size());
    ASSERT_FALSE(owing(runs, stays).empty()) << trial;
  }
}

}  // namespace
}  // namespace polder::remote
