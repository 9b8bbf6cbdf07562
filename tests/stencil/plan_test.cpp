// Cuts, legs and the census at the sizes of real fleets, with no cells.
#include <gtest/gtest.h>

#include <utility>

#include <numeric>

#include "stencil/census.hpp"
#include "stencil/rhythm.hpp"
#include "stencil/zones.hpp"

namespace polder::stencil {
namespace {

constexpr Index kSide = 34'000;
const Grid kGrid{{{}, {1, kSide, kSide}}, 1, 1};

// 64 pods of 64 ranks.
Teams fleet(int machines_in_pod) {
  std::vector<int> starts;
  for (int seat = 0; seat < 64 * machines_in_pod; ++seat)
    starts.push_back(seat * 64 / machines_in_pod);
  return {4096, 64, starts, true};
}

void expect_tiling(const Cuts& cuts, const Teams& teams) {
  Index cells = 0;
  for (std::size_t team = 0; team < teams.count(); ++team) {
    cells += cuts.box(team).size();
    ASSERT_TRUE(kGrid.bounds.covers(cuts.box(team)));
    for (std::size_t other = 0; other < team; ++other) {
      ASSERT_TRUE(overlap(cuts.box(team), cuts.box(other)).empty());
    }
  }
  EXPECT_EQ(cells, kGrid.bounds.size());
}

// Holds one census among all teams, of which each reports `report(team)`. Returns each one's cuts.
std::vector<Cuts> after_census(const Teams& teams, const Cuts& before, auto report) {
  std::vector<Census> censuses;
  for (std::size_t team = 0; team < teams.count(); ++team) {
    censuses.emplace_back(kGrid, teams.count(), team, std::chrono::seconds(1));
    censuses.back().begin_if_due([&] { return report(team); });
  }
  for (Index stage = 1; stage < Census::legs_to_act(teams.count()); ++stage) {
    const std::vector<Census> senders = censuses;
    for (std::size_t to = 0; to < teams.count(); ++to) {
      for (std::size_t from = 0; from < teams.count(); ++from) {
        censuses[to].receive(from, senders[from].reports_for(to));
      }
      censuses[to].end_exchange();
    }
  }
  std::vector<Cuts> cuts(teams.count(), before);
  for (std::size_t team = 0; team < teams.count(); ++team) {
    censuses[team].aim_if_complete(cuts[team]);
    cuts[team].swing(0);
  }
  return cuts;
}

TEST(Plan, TilesTheGridWithCompactBoxesAsTheCutsSwing) {
  for (const int machines_in_pod : {3, 15, 64}) {
    const Teams teams = fleet(machines_in_pod);
    Cuts cuts(kGrid, teams);
    for (std::size_t team = 0; team < teams.count(); ++team) {
      const auto [least, most] = std::minmax({cuts.box(team).extent(1), cuts.box(team).extent(2)});
      EXPECT_LE(most, 3 * least + 3);
    }
    for (int leg = 0; leg < 2; ++leg) {
      cuts.swing(140);
      expect_tiling(cuts, teams);
    }
  }
}

TEST(Plan, SendsEachEdgeOneWay) {
  const Teams teams = fleet(3);
  Cuts cuts(kGrid, teams);
  for (int leg = 0; leg < 2; ++leg) cuts.swing(140);  // from then on they swing about their aims
  Cuts next = cuts;
  next.swing(140);
  const Zones zones(kGrid, 140);
  Index sent = 0;
  Index edges = 0;
  for (std::size_t from = 0; from < teams.count(); ++from) {
    edges += cuts.box(from).extent(1) + cuts.box(from).extent(2);
    for (std::size_t to = 0; to < teams.count(); ++to) {
      if (to == from) continue;
      const Manifest manifest = zones.manifest(cuts.box(from), next.box(to));
      EXPECT_TRUE(manifest.flat.empty());
      for (const Box3& flight : manifest.staircase) sent += flight.size();
    }
  }
  EXPECT_LT(sent, edges * 140 * 11 / 10);
}

TEST(Plan, GivesAllTeamsTheSameCutsInProportionToTheirSpeeds) {
  const Teams teams = fleet(3);
  const Cuts even(kGrid, teams);
  const auto speed = [](std::size_t team) { return team % 5 == 0 ? 1.0 : 2.0; };
  const std::vector<Cuts> cuts = after_census(teams, even, [&](std::size_t team) {
    Report report{even.box(team), speed(team)};
    report.moving.fill(255);
    return report;
  });
  expect_tiling(cuts[0], teams);
  double total = 0;
  for (std::size_t team = 0; team < teams.count(); ++team) total += speed(team);
  for (std::size_t team = 0; team < teams.count(); ++team) {
    EXPECT_EQ(cuts[team].state().cuts, cuts[0].state().cuts);
    const double due = static_cast<double>(kGrid.bounds.size()) * speed(team) / total;
    EXPECT_NEAR(static_cast<double>(cuts[0].box(team).size()), due, 0.05 * due);
  }
}

TEST(Plan, BoundsTheAreaOfATeamOnDryGround) {
  const Teams teams = fleet(3);
  const Cuts even(kGrid, teams);
  const std::size_t wet_teams = teams.count() / 4;
  const Cuts cuts = after_census(teams, even, [&](std::size_t team) {
    Report report{even.box(team)};
    report.moving.fill(team < wet_teams ? 255 : 0);
    return report;
  })[0];
  expect_tiling(cuts, teams);
  std::size_t on_water = 0;
  for (std::size_t team = 0; team < teams.count(); ++team) {
    EXPECT_LT(cuts.box(team).size(), 10 * even.box(0).size());
    on_water += cuts.box(team).size() < even.box(0).size();
  }
  EXPECT_GT(on_water, 3 * wet_teams);
}

TEST(Plan, KeepsLegsShortBesideSmallBoxes) {
  const Grid grid{{{}, {1, 1000, 500}}, 1, 1};
  const Index steps = Rhythm(grid, {6, 3, {0, 1, 2, 3, 4, 5}, true}, {}).leg_steps();
  EXPECT_GE(steps, 24);
  EXPECT_LE(steps, 40);
  EXPECT_GE(Rhythm(kGrid, fleet(3), {}).leg_steps(), 100);
}

TEST(Plan, ExchangesAsRarelyAsTheProgramAsks) {
  const Rhythm rhythm(kGrid, fleet(3), {.exchange_every = 500});
  const Rhythm::Course course(rhythm, 5000, Opening::kNone);
  ASSERT_EQ(course.legs(), 10);
  for (Index number = 0; number < 10; ++number) {
    EXPECT_EQ(course[number].first, 500 * number);
    EXPECT_EQ(course[number].steps, 500);
  }
  EXPECT_GT(Rhythm::Course(Rhythm(kGrid, fleet(3), {}), 5000, Opening::kNone).legs(), 20);
}

TEST(Plan, OpensALongAdvanceWithShortLegs) {
  const Rhythm rhythm(kGrid, fleet(3), {});
  const Index empty = Census::legs_to_act(fleet(3).count());
  for (const Index steps : {0, 1, 300, 5001}) {
    const Rhythm::Course course(rhythm, steps, Opening::kEmptyAndShortLegs);
    Index taken = 0;
    for (Index number = empty; number < course.legs(); ++number) {
      EXPECT_EQ(course[number].first, std::exchange(taken, taken + course[number].steps));
      EXPECT_LE(course[number].steps,
                rhythm.leg_steps() / (steps > 5000 && number < 3 * empty ? 4 : 1));
    }
    EXPECT_EQ(taken, steps);
    EXPECT_EQ(course[empty - 1].steps, 0);
  }
}

}  // namespace
}  // namespace polder::stencil
