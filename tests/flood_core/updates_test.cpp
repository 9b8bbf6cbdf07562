#include "core/updates.hpp"

#include <gtest/gtest.h>

namespace flood {
namespace {

TEST(Updates, LeaveALinearSeriesAsItWasBeforeTheirFirstRow) {
  Problem problem{.duration = 900, .inflows = {{.discharge = {.feed = 1}}}};
  const auto river = [](double now, double) {
    return now == 0 ? Series{{0, 900}, {10, 19}} : Series{{500, 900}, {200, 200}};
  };
  problem.feeds = {{"duration", [](double, double) { return Series::constant(900); }},
                   {"river", river}};
  Updates updates(problem);
  std::vector<FeedRow> rows;
  for (const double now : {0, 100}) {
    std::ranges::copy(updates.look(now).rows, std::back_inserter(rows));
    updates.catch_up(rows);
  }
  const Series& discharge = updates.problem().inflows[0].discharge;
  EXPECT_DOUBLE_EQ(discharge.at(400), 14);
  EXPECT_EQ(discharge.at(500), 200);
  EXPECT_TRUE(updates.look(200).rows.empty());
}

}  // namespace
}  // namespace flood
