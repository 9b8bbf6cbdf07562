// What the saves of release 0.4.0 rest on, at sizes too large for a fixture. A save counts
// supersteps, holds plans for the legs to come, and has each planner with the team that hosts it.
//
// Never change these digests. To change what they cover, first keep today's code in
// src/stencil/migration for the jobs that 0.4.0 began, as was done for 0.3.0.
#include <fmt/format.h>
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

// With none, one, two and three tiers of planners.
std::vector<Teams> fleets() {
  std::vector<Teams> all;
  for (const auto& [pods, machines] : {std::pair(1, 1), {2, 3}, {16, 3}, {64, 7}, {64, 15}}) {
    std::vector<int> starts;
    for (int seat = 0; seat < pods * machines; ++seat) starts.push_back(seat * 64 / machines);
    all.emplace_back(64 * pods, 64, starts, true);
  }
  return all;
}

std::string describe(const Course& course, Index reach, std::size_t teams) {
  std::string text;
  for (Index superstep = 0; superstep < std::min<Index>(course.supersteps, 40); ++superstep) {
    for (const Leg& leg : course.legs_of(superstep)) text += fmt::format("{} ", leg.steps);
    for (const bool may_run_on : {false, true}) {
      const Outlook outlook = outlook_from(course, superstep, reach, may_run_on, teams);
      for (const Prospect& prospect : outlook.prospects)
        text += prospect.motion == Prospect::Motion::kJump ? 'j' : '-';
      text += fmt::format("{};", outlook.later_legs.size());
    }
  }
  return fmt::format("{} {}\n", course.supersteps, text);
}

TEST(Release04, KeepsItsLegsAndJumps) {
  std::string text;
  for (const Grid& grid : kGrids) {
    for (const Teams& teams : fleets()) {
      for (const StencilOptions& options : {StencilOptions{},
                                            {.cell_time = std::chrono::nanoseconds(4)},
                                            {.exchange_every = 500}}) {
        const Schedule schedule = plan_schedule(grid, teams, options);
        text += fmt::format("{}\n", schedule.stride);
        for (const AdvanceCall& call : {AdvanceCall{300, Opening::kNone, 9},
                                        {9001, Opening::kBySpeed, grid.reach},
                                        {9001, Opening::kByWorkAndSpeed, grid.reach},
                                        {2000, Opening::kByWorkAndSpeed, grid.reach, 700}}) {
          text += describe(schedule.course(call), call.reach, teams.count());
        }
      }
    }
  }
  EXPECT_EQ(digest_of(bytes_in(text))[0], 5841040937672604683U);
}

TEST(Release04, KeepsItsSuperstepsAndRounds) {
  std::string text;
  for (const Grid& grid : kGrids) {
    for (const Teams& teams : fleets()) {
      for (const StencilOptions& options : {StencilOptions{},
                                            {.cell_time = std::chrono::nanoseconds(4)},
                                            {.exchange_every = 500}}) {
        const Schedule schedule = plan_schedule(grid, teams, options);
        text += fmt::format("{}\n", schedule.stride);
        for (const char* site :
             {"course 0.9.0 of advance(300)", "course 1.2.0 of advance(9001)",
              "course 2.2.0 of advance(9001)", "course 2.2.700 of advance(2000)"}) {
          const Course course = schedule.course(call_in(site).value());
          for (Index superstep = 0; superstep < course.supersteps; ++superstep) {
            for (const Leg& leg : course.legs_of(superstep)) text += fmt::format("{} ", leg.steps);
            text += course.is_review(superstep) ? "review\n" : "\n";
          }
        }
      }
    }
  }
  EXPECT_EQ(digest_of(bytes_in(text))[0], 4865408473234332895U);
}

TEST(Release04, KeepsItsPlannersAndTheirSavedForm) {
  std::string text;
  for (const Grid& grid : {kGrids[2], kGrids[4]}) {
    for (const Teams& teams : fleets()) {
      const Cuts equal = Cuts::equal(grid, teams);
      for (const int rank : teams.captains()) {
        text += encode_header({.holders = teams.pattern(),
                               .plans = PlannerTree(grid, teams, equal, rank, 40).state()});
      }
    }
  }
  EXPECT_EQ(digest_of(bytes_in(text))[0], 16521385227260746561U);
}

}  // namespace
}  // namespace polder::stencil
