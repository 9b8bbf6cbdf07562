#include <gtest/gtest.h>

#include <random>

#include "core/updates.hpp"

namespace flood {
namespace {

// Two columns of one live file. A version's number is the value of both.
class Deliveries : public testing::Test {
 protected:
  Problem problem() {
    Problem two{.duration = 900,
                .inflows = {{.discharge = {.feed = 1}}, {.discharge = {.feed = 2}}}};
    two.feeds = {{"duration", [](double, double) { return Series::constant(900); }}};
    for (const int column : {1, 2}) {
      const auto read = [this, column](double, double) {
        if (--reads_until_next_ == 0) ++version_;
        if (column == damaged_) throw InputError("a gap");
        return Series{{0, 300, 600, 900}, std::vector(4, version_)};
      };
      two.feeds.push_back({.name = "rivers.csv", .read = read, .live_file = "/rivers.csv"});
    }
    return two;
  }

  double version_ = 1;
  int damaged_ = 0;
  int reads_until_next_ = 0;
};

TEST_F(Deliveries, AreTakenOrRefusedWholeAndReplacedRowsAreNotNeeded) {
  std::mt19937 random(1);
  Updates editor(problem());
  Updates other(problem());
  double expected = 1;
  constexpr int kLooks = 200;
  for (int look = 0; look < kLooks; ++look) {
    const double before = version_;
    const std::vector<FeedRow> news = editor.look(look).rows;
    if (damaged_ == 0 && version_ == before) expected = version_;
    if (damaged_ == 0 && version_ != before && !news.empty()) expected = news[0].value;
    for (Updates* updates : {&editor, &other}) {
      std::vector<FeedRow> rows = updates->taken();
      rows.insert(rows.end(), news.begin(), news.end());
      updates->catch_up(updates == &editor ? rows : updates->without_replaced(rows));
      for (const Inflow& inflow : updates->problem().inflows)
        ASSERT_EQ(inflow.discharge.values, std::vector(4, expected)) << look;
    }
    version_ += static_cast<double>(random() % 2);
    damaged_ = random() % 2 == 0 ? 0 : static_cast<int>(1 + random() % 2);
    reads_until_next_ = static_cast<int>(random() % 8);
  }
  EXPECT_LT(3 * other.taken().size(), editor.taken().size());
}

}  // namespace
}  // namespace flood
