// What the saves of 0.4.0 and 40150740 rest on, at sizes too large for a fixture. A save counts
// supersteps, and a resume tells by the count of rounds which lines it has printed.
//
// Never change this digest. The jobs that those releases began must keep their legs.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "model/bytes.hpp"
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

}  // namespace
}  // namespace polder::stencil
