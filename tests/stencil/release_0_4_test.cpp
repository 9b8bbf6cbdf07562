// What the saves of 0.4.0 and 40150740, and those of new jobs, rest on, at sizes too large for a
// fixture. A save counts supersteps, and has each planner with the team that hosts it. A resume
// tells by the count of rounds which lines it has printed.
//
// Never change these digests. To change what they cover, first keep the present code in
// src/stencil/migration for the jobs that began with it.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "model/bytes.hpp"
#include "stencil/outlook.hpp"
#include "stencil/saved_form.hpp"

namespace polder::stencil {
namespace {

const std::array kGrids{
    Grid{{{}, {1, 400, 200}}, 1, 1},       Grid{{{}, {1, 3584, 3584}}, 1, 2},
    Grid{{{}, {1, 34'000, 34'000}}, 1, 1}, Grid{{{}, {1, 300'000, 200'000}}, 1, 1},
    Grid{{{}, {1024, 1024, 1024}}, 0, 1},  Grid{{{}, {1, 9000, 5000}}, 1, 1, {false, true, true}}};

// Those releases gave them none, one, two and three tiers of planners.
std::vector<Teams> fleets() {
  std::vector<Teams> all;
  for (const auto& [pods, machines] : {std::pair(1, 1), {2, 3}, {16, 3}, {64, 7}, {64, 15}}) {
    std::vector<int> starts;
    for (int seat = 0; seat < pods * machines; ++seat) starts.push_back(seat * 64 / machines);
    all.emplace_back(64 * pods, 64, starts, true);
  }
  return all;
}

// With each schedule's stride, and the legs of each superstep and what `describe` adds to them.
auto digest_of_courses(std::initializer_list<const char*> sites, auto describe) {
  std::string text;
  for (const Grid& grid : kGrids) {
    for (const Teams& teams : fleets()) {
      for (const StencilOptions& options : {StencilOptions{},
                                            {.cell_time = std::chrono::nanoseconds(4)},
                                            {.exchange_every = 500}}) {
        const Schedule schedule = plan_schedule(grid, teams, options);
        text += fmt::format("{}\n", schedule.stride);
        for (const char* site : sites) {
          const AdvanceCall call = call_in(site).value();
          const Course course = schedule.course(call);
          for (Index superstep = 0; superstep < course.supersteps; ++superstep) {
            for (const Leg& leg : course.legs_of(superstep)) text += fmt::format("{} ", leg.steps);
            text += describe(schedule, course, superstep, call.reach);
            text += course.is_review(superstep) ? "review\n" : "\n";
          }
        }
      }
    }
  }
  return digest_of(bytes_in(text))[0];
}

TEST(Release04, KeepsItsSuperstepsAndRounds) {
  const auto sites = {"course 0.9.0 of advance(300)", "course 1.2.0 of advance(9001)",
                      "course 2.2.0 of advance(9001)", "course 2.2.700 of advance(2000)"};
  EXPECT_EQ(digest_of_courses(sites, [](const auto&...) { return ""; }), 4865408473234332895U);
}

TEST(NewJobs, KeepTheirLegsAndRounds) {
  const auto sites = {
      "course 0.9.0;5 of advance(300)",    "course 1.2.0;5 of advance(9001)",
      "course 2.2.0;5 of advance(9001)",   "course 3.2.0;5 of advance(2000)",
      "course 2.2.700;5 of advance(2000)", "course 2.2.700,5,900;5 of advance(2000)"};
  CensusCalendar calendar;
  const auto describe = [&](const Schedule& schedule, const Course& course, Index superstep,
                            Index reach) {
    const std::vector<Leg> legs = course.legs_of(superstep);
    std::string text = fmt::format("{} ", schedule.creep(reach));
    for (std::size_t leg = 0; leg < legs.size(); ++leg) text += has_census(legs, leg) ? 'c' : '-';
    const Outlook outlook = outlook_from(schedule, course, superstep, reach, {}, calendar);
    calendar.count_steps(legs.back().end() - legs.front().first);
    if (outlook.ends_with_census) calendar.count_census();
    return fmt::format("{} {} {} ", text, outlook.ends_with_census, outlook.later_legs.size());
  };
  EXPECT_EQ(digest_of_courses(sites, describe), 1933553542716543807U);
}

TEST(NewJobs, KeepTheirGroupsOfTeams) {
  std::string text;
  for (const Teams& teams : fleets()) {
    text += fmt::format("{} {}\n", fmt::join(starts_of_groups(teams), " "),
                        Planners::legs_ahead(teams));
  }
  EXPECT_EQ(digest_of(bytes_in(text))[0], 16748437088290877529U);
}

TEST(NewJobs, KeepTheirPlannersAndTheirSavedForm) {
  CensusCalendar calendar;
  calendar.count_census();
  calendar.count_steps(77);
  std::string text;
  for (const Grid& grid : {kGrids[2], kGrids[4]}) {
    for (const Teams& teams : fleets()) {
      const Cuts equal = Cuts::equal(grid, teams);
      for (const int rank : teams.captains()) {
        text += encode_header({.holders = teams.pattern(),
                               .regrouping = {.legs = 3},
                               .plans = Planners(grid, teams, rank, 40, equal).state(),
                               .networks = "values",
                               .calendar = calendar});
      }
    }
  }
  EXPECT_EQ(digest_of(bytes_in(text))[0], 15095227172100522724U);
}

}  // namespace
}  // namespace polder::stencil
