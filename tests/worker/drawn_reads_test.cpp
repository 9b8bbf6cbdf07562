#include "drawn_reads.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "hub.hpp"

namespace polder::testing {
namespace {

class DrawnReadsTest : public ::testing::TestWithParam<std::pair<int, int>> {
 protected:
  static std::string shape() { return fmt::format("{}x{}", GetParam().first, GetParam().second); }
  static DrawnReads draw(int seed, Index steps) {
    return {static_cast<std::uint64_t>(seed), GetParam().first, GetParam().second, steps};
  }
};

TEST_P(DrawnReadsTest, GiveTheSerialValues) {
  for (int seed = 0; seed < 20 && !HasFailure(); ++seed) {
    const DrawnReads drawn = draw(seed, seed % 10 == 0 ? 120 : 15);
    Hub hub(shape());
    hub.save_every.clear();
    EXPECT_EQ(hub.run([&](Job& job) { drawn.run(job); }), "") << "seed " << seed;
    EXPECT_EQ(hub.lines, std::vector{drawn.oracle()}) << "seed " << seed;
  }
}

TEST_P(DrawnReadsTest, AreTheSameFromEverySave) {
  for (int seed = 100; seed < 106 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const DrawnReads drawn = draw(seed, 7);
    EXPECT_EQ(run_and_replay(shape(), [&](Job& job) { drawn.run(job); })->lines,
              std::vector{drawn.oracle()});
  }
}

INSTANTIATE_TEST_SUITE_P(Shapes, DrawnReadsTest,
                         ::testing::Values(std::pair{1, 4}, std::pair{2, 3}, std::pair{3, 1}));

}  // namespace
}  // namespace polder::testing
