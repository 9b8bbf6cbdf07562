#include "cli/remote/results/history.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace polder::remote {
namespace {

using results::Place;
using State = results::Entry::State;
using testing::ElementsAre;

// In a job of pods: after so many boundaries of the job, and so many of the pod.
Place at(std::uint64_t outer, unsigned pod = 0, std::uint64_t inner = 0, unsigned view = 0,
         std::uint64_t run = 1) {
  return {run, {{Pod{pod}, ViewNumber{view}}}, {outer, pod, inner}};
}

Version version(std::uint64_t folder, Place place, std::uint64_t bytes, std::uint64_t serial = 1) {
  return {folder, serial, std::move(place), Digest{bytes}};
}

History copied(std::initializer_list<Version> versions) {
  History history;
  for (const Version& one : versions) {
    history.add(one);
    history.note_copy(*history.winner(), std::nullopt);
  }
  return history;
}

TEST(PlaceTest, ADamagedOneMayStartAloneWithNoSeat) {
  Place damaged = at(1);
  damaged.started_alone = true;
  EXPECT_EQ(copied({version(1, damaged, 7)}).winner()->digest, Digest{7});
}

TEST(PlaceTest, OnlyTheLevelsThatTwoWritersShareOrderThem) {
  EXPECT_TRUE(precedes(at(1, 0, 900), at(2, 1, 3)));
  EXPECT_TRUE(precedes(at(1, 0, 3), at(1, 0, 4)));
  EXPECT_FALSE(precedes(at(1, 0, 3), at(1, 1, 900)));
  EXPECT_FALSE(precedes(at(1, 1, 3), at(1, 0, 900)));
  EXPECT_FALSE(precedes(at(1), at(1)));
}

TEST(PlaceTest, ARollbackOrAResumeTakesBackWhatCameAfterItsSave) {
  EXPECT_TRUE(precedes(at(40), at(30, 0, 0, 1)));
  EXPECT_TRUE(precedes(at(40, 0, 0, 5), at(30, 0, 0, 0, 2)));
  EXPECT_TRUE(precedes(at(30, 0, 0, 1), at(40, 1))) << "it takes back nothing of another pod";
}

Place in_a_stencil(std::uint64_t outer, unsigned seat, unsigned view) {
  Place place = at(outer, 0, 0, view);
  place.seat = Seat{seat};
  place.started_alone = view > 0;
  return place;
}

TEST(PlaceTest, ASeatThatStartsAloneTakesBackOnlyItsOwnWrites) {
  EXPECT_TRUE(precedes(in_a_stencil(40, 1, 0), in_a_stencil(30, 1, 1)));
  EXPECT_FALSE(precedes(in_a_stencil(40, 0, 0), in_a_stencil(30, 1, 1)));
  EXPECT_TRUE(precedes(in_a_stencil(30, 1, 1), in_a_stencil(40, 0, 0)));
  EXPECT_TRUE(precedes(in_a_stencil(20, 0, 0), in_a_stencil(30, 1, 1)));
}

TEST(HistoryTest, ASurvivorsOpenEndedVersionRacesWithAMatesReplay) {
  const auto races = [](unsigned seat) {
    Version changed = version(1, in_a_stencil(20, seat, 0), 7);
    changed.place.is_open_ended = true;
    return copied({version(2, in_a_stencil(30, 1, 1), 8), version(3, at(31, 1), 9), changed})
        .has_race();
  };
  EXPECT_TRUE(races(0));
  EXPECT_FALSE(races(1)) << "the replay has taken back what the lost machine left";
}

TEST(PlaceTest, AWriteThatWasNotHeardIsOrderedOnlyByRunsAndViews) {
  const Place unheard{1, {{Pod{0}, ViewNumber{0}}, {Pod{1}, ViewNumber{0}}}};
  EXPECT_FALSE(precedes(unheard, at(9)) || precedes(at(9), unheard));
  EXPECT_TRUE(precedes(unheard, at(0, 1, 0, 1)));
}

TEST(HistoryTest, AnOpenEndedVersionRacesWithLaterOnesUntilItsNoticeComes) {
  Version changed = version(1, at(1), 7);
  changed.place.is_open_ended = true;
  EXPECT_FALSE(copied({version(2, at(0), 8), changed}).has_race());
  History history = copied({version(2, at(3), 8), changed});
  EXPECT_TRUE(history.has_race());
  history.add(version(1, at(2), 7, 2));
  EXPECT_FALSE(history.has_race());
  EXPECT_EQ(history.winner()->digest, Digest{8});
}

TEST(HistoryTest, AnOpenEndedVersionThatWasReplayedRacesWithNothing) {
  Version crashed = version(1, at(1), 7);
  crashed.place.is_open_ended = true;
  const History history = copied({version(2, at(2, 0, 0, 1), 7), version(3, at(3, 1), 8), crashed});
  EXPECT_FALSE(history.has_race());
  EXPECT_EQ(history.winner()->digest, Digest{8});
}

TEST(HistoryTest, TheLatestVersionWinsInWhateverOrderTheyArriveAndRepeat) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<Version> versions;
    const std::uint64_t count = 1 + random() % 12;
    for (std::uint64_t step = 1; step <= count; ++step) {
      const Version one = version(1 + random() % 4, at(step, random() % 3), step, step);
      versions.insert(versions.end(), 1 + random() % 2, one);
    }
    std::ranges::shuffle(versions, random);
    History history;
    for (const Version& one : versions) history.add(one);
    ASSERT_EQ(history.winner()->digest, Digest{count});
    ASSERT_FALSE(history.has_race());
  }
}

TEST(HistoryTest, TwoContentsAtOnePositionRaceUntilALaterOneComes) {
  History history = copied({version(1, at(5), 10), version(2, at(5), 10)});
  EXPECT_FALSE(history.has_race());
  history.add(version(3, at(5), 30));
  EXPECT_TRUE(history.has_race());
  EXPECT_EQ(history.judge(Digest{10}), Finding::kRival);
  history.leaders.back().kept_as = "aside";
  EXPECT_THAT(history.add(version(4, at(6), 40)), ElementsAre("aside"));
  EXPECT_FALSE(history.has_race());
}

TEST(HistoryTest, AHalfWrittenFileDoesNotRaceWithItsOwnRestOrItsReplay) {
  EXPECT_FALSE(copied({version(1, at(5), 1), version(1, at(5), 2, 2)}).has_race());
  EXPECT_FALSE(copied({version(1, at(5), 1), version(2, at(5, 0, 0, 1), 2)}).has_race());
}

TEST(HistoryTest, ThousandsOfWritersOfOneNameLeaveAShortRecordAndHideNoRace) {
  History history;
  history.add(version(1, at(5), 2));
  for (std::uint64_t folder = 2; folder <= 4096; ++folder) history.add(version(folder, at(5), 1));
  EXPECT_EQ(history.leaders.size(), 3U);
  EXPECT_TRUE(history.has_race());
}

TEST(HistoryTest, AKnownDigestIsStaleAndAnUnknownOneIsAnEdit) {
  const Version last = version(1, at(2), 2, 2);
  History history = copied({version(1, at(1), 1), last});
  EXPECT_FALSE(history.wants(last, Digest{2}));
  EXPECT_TRUE(history.wants(last, Digest{1}));
  EXPECT_TRUE(history.wants(last, std::nullopt));
  EXPECT_EQ(history.judge(Digest{99}), Finding::kEdited);
  EXPECT_FALSE(history.wants(last, Digest{99}));
  history.add(version(1, at(3), 3, 3));
  EXPECT_EQ(history.judge(Digest{99}), Finding::kEditedStale);
}

TEST(HistoryTest, WhatWasThereBeforeTheJobGivesWayAndIsStaleIfItComesBack) {
  const Version first = version(1, at(1), 1);
  History history;
  history.add(first);
  EXPECT_EQ(history.judge(Digest{99}), Finding::kForeign);
  history.note_copy(first, Digest{99});
  EXPECT_EQ(history.judge(Digest{99}), Finding::kStale);
}

TEST(HistoryTest, NoEarlierVersionFillsInForOneThatIsLostOrRemoved) {
  const Version early = version(1, at(1), 1);
  for (const State state : {State::kLost, State::kRemoved}) {
    Version late = version(2, at(2), 2);
    late.state = state;
    History history;
    for (const Version& one : {late, early}) history.add(one);
    EXPECT_FALSE(history.wants(early, std::nullopt) || history.wants(late, std::nullopt));
    EXPECT_EQ(history.winner() != nullptr, state == State::kLost);
  }
}

}  // namespace
}  // namespace polder::remote
