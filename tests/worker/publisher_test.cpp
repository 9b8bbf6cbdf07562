#include <gtest/gtest.h>

#include "hub.hpp"

namespace polder::testing {
namespace {

// Rank 0 reads rank 1's cell, as a box that is never pushed, in every `period`th superstep. Returns
// in how many rank 1 revealed it.
std::size_t revelations(Index period, bool in_place = false) {
  Hub hub("2");
  hub.save_every.clear();
  const auto program = [&](Job& job) {
    const auto cells = job.array<Index>("cells", {2});
    for (auto& step : job.supersteps(200)) {
      if (job.rank() == 0 && (step.number() + 1) % period == 0) {
        EXPECT_EQ(step.get_box(cells, {1, 2}).at(0), step.number());
      }
      (in_place ? step.update(cells) : step.overwrite(cells))(job.rank()) = step.number() + 1;
    }
  };
  EXPECT_EQ(hub.run(program), "");
  EXPECT_TRUE(hub.workers[0].revealed.empty() || in_place);
  return hub.workers[1].revealed.size();
}

TEST(Publisher, CopiesNothingThatNobodyReads) { EXPECT_EQ(revelations(1000), 0); }

TEST(Publisher, CopiesLittleForRareReads) { EXPECT_LE(revelations(50), 4 * 4); }

TEST(Publisher, KeepsUpWithAReaderInEveryStep) { EXPECT_GE(revelations(1), 199); }

TEST(Publisher, CopiesATileBeforeItIsChangedInPlace) { EXPECT_GE(revelations(50, true), 199); }

}  // namespace
}  // namespace polder::testing
