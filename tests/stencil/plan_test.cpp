// Cuts, legs and planners at the sizes of real fleets, with no cells.
#include <gtest/gtest.h>

#include <random>
#include <utility>

#include "model/codec.hpp"
#include "stencil/census.hpp"
#include "stencil/migration/schedule_of_0_3.hpp"
#include "stencil/planners.hpp"
#include "stencil/weighing.hpp"
#include "stencil/zones.hpp"

namespace polder::stencil {
namespace {

constexpr Index kSide = 34'000;
constexpr Index kStride = 40;
const Grid kGrid{{{}, {1, kSide, kSide}}, 1, 1};

// Pods of 64 ranks.
Teams fleet(int machines_in_pod, int pods = 64) {
  std::vector<int> starts;
  for (int seat = 0; seat < pods * machines_in_pod; ++seat)
    starts.push_back(seat * 64 / machines_in_pod);
  return {64 * pods, 64, starts, true};
}

LoadReport wet(const Box3& box, Pace pace = {}) {
  LoadReport report{.box = box, .pace = pace};
  report.activity.parts.fill(255);
  return report;
}

// A cell takes the first work in the lake, and the second elsewhere.
double work_in(const Box3& box, const Box3& lake, double inside, double outside) {
  return outside * static_cast<double>(box.size()) +
         (inside - outside) * static_cast<double>(overlap(box, lake).size());
}

LoadReport report_on(const Box3& box, const Box3& lake, double inside, double outside) {
  return {box, activity_by(kGrid, box, [&](const Box3& part) {
            return work_in(part, lake, inside, outside) / static_cast<double>(part.size());
          })};
}

// All teams' planners, and the post between them.
struct Fleet {
  explicit Fleet(Teams all) : teams(std::move(all)) {
    const Cuts equal = Cuts::equal(kGrid, teams);
    for (const int rank : teams.captains())
      members.emplace_back(kGrid, teams, rank, kStride, equal);
  }

  const Move& move(std::size_t team) const { return members[team].itinerary().own; }

  // Each team reports `report(team, box)`.
  void take_legs(Index legs, const Prospect& prospect, auto report) {
    const std::vector prospects(Planners::kMostLegsAhead + 1, prospect);
    for (; legs > 0; --legs) {
      std::vector<Planners::Post> posts;
      std::vector<Box3> next;
      for (std::size_t team = 0; team < members.size(); ++team) {
        next.push_back(move(team).next);
        posts.push_back(members[team].write(report(team, move(team).box), prospects));
      }
      for (std::size_t team = 0; team < members.size(); ++team) {
        most_sources = std::max(most_sources, posts[team].sources.size());
        for (const int source : posts[team].sources) {
          auto notes = posts[teams.team_of(source)].notes.extract(teams.captain(team));
          ASSERT_TRUE(notes);
          members[team].read(source, std::move(notes.mapped()));
        }
        ASSERT_EQ(move(team).box, next[team]);
      }
      for (const Planners::Post& post : posts) ASSERT_TRUE(post.notes.empty());
    }
  }

  // Returns whether the next leg jumps.
  bool take_census(auto report, Need need = Need::kIfItPays, double creep = 0) {
    std::vector<Account> accounts;
    for (std::size_t team = 0; team < members.size(); ++team)
      accounts.push_back({report(team, move(team).box), move(team).box});
    const Census census(kGrid, accounts);
    const std::optional<Recut> recut = recut_by(kGrid, teams, census, need, creep);
    for (std::size_t team = 0; !recut && team < members.size(); ++team)
      members[team].aim_groups(census.loads, census.shares);
    for (std::size_t team = 0; recut && team < members.size(); ++team)
      members[team] = {kGrid, teams, teams.captain(team), kStride, recut->cuts, recut->from};
    return recut.has_value();
  }

  // As an opening does.
  void fit(auto report) {
    for (int census = 0; census < 2; ++census) {
      take_census(report);
      take_legs(1, {}, [](std::size_t, const Box3&) { return LoadReport{}; });
    }
  }

  // And each team knows all from whom it gets cells, and all to whom it gives some.
  void expect_tiling() const {
    Index cells = 0;
    std::vector<Move> all;
    for (std::size_t team = 0; team < members.size(); ++team) {
      cells += move(team).next.size();
      ASSERT_TRUE(kGrid.bounds.covers(move(team).next));
      for (const Move& other : all) ASSERT_TRUE(overlap(move(team).next, other.next).empty());
      all.push_back(move(team));
    }
    EXPECT_EQ(cells, kGrid.bounds.size());
    for (std::size_t team = 0; team < members.size(); ++team) {
      ASSERT_EQ(encode(members[team].itinerary().partners).header,
                encode(itinerary_among(kGrid, kStride, all[team], all).partners).header);
    }
  }

  Teams teams;
  std::vector<Planners> members;
  std::size_t most_sources = 0;
};

const auto kAllWet = [](std::size_t, const Box3& box) { return wet(box); };

TEST(Plan, StartsWithCompactBoxes) {
  for (const int machines_in_pod : {3, 15, 64}) {
    for (const Box3& box : Cuts::equal(kGrid, fleet(machines_in_pod)).boxes(kGrid.bounds)) {
      const auto [least, most] = std::minmax({box.extent(1), box.extent(2)});
      EXPECT_LE(most, 3 * least + 3);
    }
  }
}

TEST(Plan, TilesTheGridAndNamesEveryPartnerWhateverTeamsReport) {
  std::mt19937 random(1);
  const auto wild = [&](std::size_t, const Box3& box) {
    LoadReport report{box,
                      {},
                      {static_cast<float>(random() % 9), static_cast<float>(random() % 9),
                       static_cast<float>(1 + random() % 9)}};
    std::fill_n(report.activity.parts.begin(), random() % 65, box.begin[1] < kSide / 3 ? 255 : 3);
    return report;
  };
  for (const Teams& teams :
       {fleet(1, 2), fleet(11, 3), fleet(3), fleet(19, 29), fleet(15), fleet(64)}) {
    Fleet planners(teams);
    for (int leg = 0; leg < 14; ++leg) {
      if (leg % 3 == 0) {
        ASSERT_TRUE(planners.take_census(wild, Need::kAlways));
      }
      planners.expect_tiling();
      planners.take_legs(1, {kStride, kStride}, wild);
    }
    planners.take_legs(Planners::legs_ahead(teams), {kStride, kStride}, wild);
    for (std::size_t team = 0; team < teams.count(); ++team) {
      const Box3 sure = kGrid.inset(planners.move(team).box, kStride);
      EXPECT_EQ(overlap(planners.move(team).next, sure), sure);
    }
    planners.take_legs(Planners::legs_ahead(teams) + 1, {.goes_to_equal_areas = true}, wild);
    const std::vector<Box3> equal = Cuts::equal(kGrid, teams).boxes(kGrid.bounds);
    for (std::size_t team = 0; team < teams.count(); ++team)
      EXPECT_EQ(planners.move(team).box, equal[team]);
  }
}

TEST(Plan, LetsNoTeamHearFromManyOrSaveMuch) {
  Fleet planners(fleet(12));
  planners.take_legs(8, {kStride, kStride}, kAllWet);
  EXPECT_LE(planners.most_sources, 48);
  for (const Planners& member : planners.members) {
    const Planners::State state = member.state();
    EXPECT_LT(encode(state).header.size(), state.planner ? 40'000 : 1'500);
  }
  EXPECT_LT(encode(planners.teams.pattern()).header.size(), 100);
}

TEST(Plan, SendsEachEdgeOneWay) {
  Fleet planners(fleet(3));
  planners.take_legs(8, {kStride, kStride}, kAllWet);
  const Zones zones(kGrid, kStride);
  Index sent = 0;
  Index edges = 0;
  for (const Planners& member : planners.members) {
    const Box3& box = member.itinerary().own.box;
    edges += box.extent(1) + box.extent(2);
    for (const Move& partner : member.itinerary().partners) {
      const Manifest manifest = zones.manifest(box, partner.next);
      EXPECT_TRUE(manifest.flat.empty());
      for (const Box3& flight : manifest.staircase) sent += flight.size();
    }
  }
  EXPECT_LT(sent, edges * kStride * 11 / 10);
}

TEST(Plan, SendsWideHalosOnlyNearGroundThatReadsFar) {
  constexpr Index kSteps = 11;
  const Box3 canyon{{0, 0, 9000}, {1, 2000, 9100}};
  ReachMap map(kGrid);
  core::RawRules rules;
  rules.reads_far = [&](const core::RawSlice& tile) { return !overlap(tile.box, canyon).empty(); };
  map.learn(map.survey({.box = kGrid.bounds}, rules));
  const auto width_at = [&](Index row, Index column) {
    const Box3 box{{0, row, column}, {1, row + 1000, column + 1000}};
    const Zones zones(kGrid.with_reach(9), kSteps, &map);
    Index cells = 0;
    for (const Box3& flight : zones.manifest(box, shifted(box, {0, 1000, 0})).staircase)
      cells += overlap(flight, {{0, row + 500, column + 500}, {1, kSide, column + 501}}).size();
    return cells;
  };
  EXPECT_GE(width_at(500, 8500), kSteps * 9 / 2);
  EXPECT_LE(width_at(500, 7000), kSteps + 1);
  EXPECT_LE(width_at(1500, 8500), kSteps + 1);  // only its other side crosses the canyon
}

TEST(Plan, CreepsToACensusWhereAJumpWouldNotPay) {
  Fleet planners(fleet(3));
  const auto speed = [](std::size_t team) { return team < 24 ? 0.8F : 1.0F; };
  const auto report = [&](std::size_t team, const Box3& box) {
    return wet(box, {speed(team), 0, speed(team)});
  };
  EXPECT_FALSE(planners.take_census(report, Need::kIfItPays, kStride));
  for (int leg = 0; leg < 60; ++leg) {
    planners.take_legs(1, {0, kStride}, report);
    planners.expect_tiling();
  }
  for (std::size_t team = 0; team < planners.members.size(); ++team) {
    const double due = static_cast<double>(kGrid.bounds.size()) * speed(team) / (192 - 24 * 0.2);
    EXPECT_NEAR(static_cast<double>(planners.move(team).box.size()), due, 0.06 * due);
  }
}

// The guess is the same everywhere. Each team times tiles of its box, which a lake partly covers.
TEST(Plan, GivesEachTeamAsMuchOfTheWorkThatItsSweepsHaveTimed) {
  Fleet planners(fleet(3, 32));
  const Box3 lake{{0, 3000, 9000}, {1, 30'000, 19'345}};
  core::RawRules rules;
  rules.cost = [](const core::RawSlice&) { return 1.0; };
  planners.fit([&](std::size_t, const Box3& box) {
    Scales scales(kGrid);
    scales.weigh({.box = box}, FirstActiveSteps(kGrid), rules);
    for (const Box3& part : parts_of(kGrid, box)) {
      for (const Box3& tile : bands_of(part, part.size() / 2))
        scales.count(tile, tile.size(), PaceMeter::Seconds(work_in(tile, lake, 3e-8, 1e-8)));
    }
    return scales.report();
  });
  const double due =
      work_in(kGrid.bounds, lake, 3, 1) / static_cast<double>(planners.members.size());
  for (std::size_t team = 0; team < planners.members.size(); ++team)
    EXPECT_LT(work_in(planners.move(team).box, lake, 3, 1), 1.15 * due);
}

TEST(Plan, SharesTheGridInProportionToTheSpeeds) {
  Fleet planners(fleet(3));
  const auto speed = [](std::size_t team) { return team % 5 == 0 || team < 40 ? 1.0F : 2.0F; };
  planners.fit([&](std::size_t team, const Box3& box) {
    return wet(box, {speed(team), 0, speed(team)});
  });
  double total = 0;
  for (std::size_t team = 0; team < planners.members.size(); ++team) total += speed(team);
  for (std::size_t team = 0; team < planners.members.size(); ++team) {
    const double due = static_cast<double>(kGrid.bounds.size()) * speed(team) / total;
    EXPECT_NEAR(static_cast<double>(planners.move(team).box.size()), due, 0.05 * due);
  }
}

TEST(Plan, GivesMoreToATeamThatIsAhead) {
  Fleet planners(fleet(2, 1));
  planners.take_legs(40, {0, kStride}, [](std::size_t team, const Box3& box) {
    return wet(box, {1, team == 0 ? 3.0F : 0});
  });
  EXPECT_GT(planners.move(0).box.size(), planners.move(1).box.size() * 11 / 10);
}

TEST(Plan, BoundsTheAreaOfATeamOnDryGround) {
  Fleet planners(fleet(3));
  const Index even = planners.move(0).box.size();
  const Box3 lake{{}, {1, kSide / 2, kSide / 2}};
  planners.fit([&](std::size_t, const Box3& box) { return report_on(box, lake, 1, 0); });
  std::size_t on_water = 0;
  for (std::size_t team = 0; team < planners.members.size(); ++team) {
    EXPECT_LT(planners.move(team).box.size(), 10 * even);
    on_water += planners.move(team).box.size() < even;
  }
  EXPECT_GT(on_water, planners.members.size() * 3 / 4);
}

TEST(Plan, GivesEachTeamAsMuchOfDearWorkAndKeepsItSo) {
  Fleet planners(fleet(7));
  const Box3 trench{{0, 3000, 9000}, {1, 30'000, 12'345}};
  const auto report = [&](std::size_t, const Box3& box) { return report_on(box, trench, 6, 1); };
  const double due =
      work_in(kGrid.bounds, trench, 6, 1) / static_cast<double>(planners.members.size());
  planners.fit(report);
  for (int round = 0; round < 2; ++round) {
    for (std::size_t team = 0; team < planners.members.size(); ++team)
      EXPECT_LT(work_in(planners.move(team).box, trench, 6, 1), 1.2 * due);
    EXPECT_FALSE(planners.take_census(report));
    planners.take_legs(20, {10, kStride}, report);
  }
}

TEST(Plan, CutsAnewForAGroupThatHasBecomeSlowButNotForOneTeam) {
  const auto slow_before = [](std::size_t end, float speed) {
    return [=](std::size_t team, const Box3& box) {
      const float own = team < end ? speed : 1;
      return wet(box, {own, 0, own});
    };
  };
  Fleet planners(fleet(3));
  EXPECT_FALSE(planners.take_census(slow_before(1, 0.8F)));
  EXPECT_TRUE(planners.take_census(slow_before(24, 0.8F)));
}

Index first_leg_steps(const Schedule& schedule) {
  return schedule.course({1'000'000}).legs_of(0).front().steps;
}

TEST(Schedule, KeepsLegsShortBesideSmallBoxes) {
  const Grid grid{{{}, {1, 1000, 500}}, 1, 1};
  const Index steps = first_leg_steps(plan_schedule(grid, {6, 3, {0, 1, 2, 3, 4, 5}, true}, {}));
  EXPECT_GE(steps, 24);
  EXPECT_LE(steps, 40);
}

TEST(Schedule, LetsALargeBoxRunFarAheadWhateverTheNextAdvancesReach) {
  const Schedule schedule =
      plan_schedule(kGrid, fleet(3), {.cell_time = std::chrono::nanoseconds(4)});
  const std::vector<Leg> legs = schedule.course({100'000}).legs_of(0);
  EXPECT_GE(legs.back().end(), 200);  // in boxes that are about 1,400 wide
  EXPECT_LT(schedule.creep(1), 2 * legs.front().steps);
  for (Index reach = 1; reach <= kMostReachOfRules; ++reach) {
    EXPECT_GE(schedule.creep(reach), schedule.creep(0));
    EXPECT_LE(schedule.creep(reach), schedule.stride);
  }
}

TEST(Schedule, ExchangesAsRarelyAsTheProgramAsks) {
  const Course course = plan_schedule(kGrid, fleet(3), {.exchange_every = 500}).course({5000});
  ASSERT_EQ(course.supersteps, 10);
  for (Index number = 0; number < 10; ++number) {
    ASSERT_EQ(course.legs_of(number).size(), 1);
    EXPECT_EQ(course.legs_of(number)[0].first, 500 * number);
    EXPECT_EQ(course.legs_of(number)[0].steps, 500);
  }
  const Course planned = plan_schedule(kGrid, fleet(3), {}).course({5000});
  std::size_t legs = 0;
  for (Index number = 0; number < planned.supersteps; ++number)
    legs += planned.legs_of(number).size();
  EXPECT_GT(legs, 20);
}

TEST(Schedule, OpensALongAdvanceWithShortLegs) {
  const Course course = plan_schedule(kGrid, fleet(3), {.exchange_every = 500})
                            .course({9001, Opening::kByWorkAndSpeed});
  EXPECT_EQ(course.legs_of(0).size(), 4);
  EXPECT_EQ(course.legs_of(1).size(), 6);
  for (const Leg& leg : course.legs_of(0)) EXPECT_EQ(leg.steps, 0);
  for (const Leg& leg : course.legs_of(1)) EXPECT_LE(leg.steps, 125);
}

TEST(Schedule, TakesEveryStepOnceInLegsWithinTheStride) {
  for (const auto plan : {plan_schedule, migration::schedule_of_0_3}) {
    for (const StencilOptions& options :
         {StencilOptions{}, StencilOptions{.exchange_every = 500}}) {
      const Schedule schedule = plan(kGrid, fleet(3), options);
      for (const AdvanceCall& call : {AdvanceCall{0},
                                      {1},
                                      {300, Opening::kNone, 24},
                                      {9001, Opening::kByWorkAndSpeed},
                                      {9001, Opening::kBySpeed, 3},
                                      {9001, Opening::kByWorkAndSpeed, 1, 700},
                                      {9001, Opening::kByWork, 2, 700, {1, 5, 4000}},
                                      {50, Opening::kNone, 2, 7, {20, 50, 60}}}) {
        const Course course = schedule.course(call);
        Index taken = 0;
        for (Index superstep = 0; superstep < course.supersteps; ++superstep) {
          for (const Leg& leg : course.legs_of(superstep)) {
            EXPECT_EQ(leg.first, std::exchange(taken, leg.end()));
            EXPECT_LE(leg.steps * call.reach, schedule.stride);
          }
        }
        EXPECT_EQ(taken, call.steps);
      }
    }
  }
}

}  // namespace
}  // namespace polder::stencil
