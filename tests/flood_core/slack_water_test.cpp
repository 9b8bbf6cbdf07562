// Slack water takes advection and friction in strides, and that changes peaks less than a time step
// that is a third shorter does.
#include <gtest/gtest.h>

#include <cmath>

#include "answer.hpp"
#include "core/scheme.hpp"

namespace flood {
namespace {

struct Change {
  double typical = 0;  // m, the root of the mean square
  double worst = 0;
};

Change change_of_peaks(const Answer& one, const Answer& other) {
  Change change;
  for (std::size_t at = 0; at < one.cells.size(); ++at) {
    const double by = std::abs(one.cells[at].greatest_depth - other.cells[at].greatest_depth);
    change = {change.typical + by * by, std::max(change.worst, by)};
  }
  return {std::sqrt(change.typical / static_cast<double>(one.cells.size())), change.worst};
}

TEST(SlackWater, ChangesPeaksLessThanAShorterStep) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    Problem problem = quiet_sea(seed);
    const Answer gliding(problem);
    problem.lets_slack_water_glide = false;
    const Answer plain(problem);
    problem.time_step = plain.mean_step * 2 / 3;
    const Change rule = change_of_peaks(plain, gliding);
    const Change bound = change_of_peaks(plain, Answer(problem));
    EXPECT_GT(rule.worst, 0);
    EXPECT_LT(rule.typical, bound.typical);
    EXPECT_LT(rule.worst, bound.worst);
    EXPECT_NEAR(gliding.imbalance(), plain.imbalance(), 1e-4);
  }
}

// A term that comes at every eighth step could pump the waves whose period is 8 or 16 steps.
TEST(SlackWater, RipplesOnACurrentDieWithoutFriction) {
  for (const double current : {0.008, 0.015, 0.03}) {
    constexpr double kDepth = 10;
    const double height = current * std::sqrt(kDepth / scheme::kGravity);
    Problem problem{.rows = 6,
                    .columns = 400,
                    .cell_size = 10,
                    .bed = field_of([](Index, Index) { return -kDepth; }),
                    .manning = 1e-4F,
                    .initial_depth = field_of([=](Index row, Index column) {
                      const double ripple =
                          static_cast<double>(mix(400 * row + column) % 100) / 1e5;
                      return kDepth + height * std::cos(M_PI * (column + 0.5) / 400) + ripple;
                    }),
                    .duration = 1600};
    const Answer answer(problem);
    double roughest = 0;
    for (std::size_t at = 1; at < 399; ++at) {
      const auto depth = [&](std::size_t cell) { return answer.cells[cell].depth; };
      roughest = std::max(roughest, std::abs(depth(at - 1) - 2.0 * depth(at) + depth(at + 1)));
    }
    EXPECT_LT(roughest, 1e-4) << current;
  }
}

}  // namespace
}  // namespace flood
