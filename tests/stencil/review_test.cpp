// Collectives inside an advance, through which machines run ahead.
#include <gmock/gmock.h>

#include <atomic>

#include "hub.hpp"
#include "polder/stencil.hpp"

namespace polder::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr Index kCells = Index{200} * 100;

// Each step adds 1 to a field and to a record.
struct Counter {
  void step(const Slice<2>& slice) const {
    slice.set(counts, [now = slice.read(counts)](Index y, Index x) {
      return std::max(now(y - 1, x), now(y + 1, x)) + 1;
    });
    slice.for_each_cell([&](Index y, Index x) {
      if (slice.owned().contains({y, x})) ++slice.update(records)(y, x);
    });
  }

  void print_means() const {
    for (const Step& step : job.once()) {
      const Slice<2> own = grid.own(step);
      Index sum = 0;
      own.for_each_cell([&](Index y, Index x) {
        sum += 1000 * own.read(counts)(y, x) + own.update(records)(y, x);
      });
      step.sum(total, sum);
    }
    EXPECT_EQ(job.get(total) % kCells, 0);
    if (job.rank() == 0) job.print(std::to_string(job.get(total) / kCells));
  }

  Job& job;
  Stencil<2> grid{job, "grid", {200, 100}, 1, {.cell_time = std::chrono::microseconds(10)}};
  State<Index> total = job.state<Index>("total");
  Field<Index> counts = grid.field<Index>();
  Record<Index> records = grid.record<Index>();
};

TEST(Review, KeepsACopyEndsTheAdvanceAndFollowsTheLastStep) {
  for (const char* shape : {"1", "3", "2x2"}) {
    const auto hub = run_and_replay(shape, [](Job& job) {
      const Counter counter{job};
      const auto ends = job.list<Index>("ends");
      Rules<2> rules{[&](const Slice<2>& slice) { counter.step(slice); }};
      rules.period = 9;
      rules.survey = [&](const Step& step, Index end) {
        step.max(counter.total, end + step.rank());
      };
      rules.review = [&](const Step& step, Index end) {
        EXPECT_EQ(step.get(counter.total), end + job.ranks() - 1);
        step.append(ends, std::vector{end});
        if (end == 18) counter.grid.keep(step);
        return end < 27;
      };
      EXPECT_EQ(counter.grid.advance(1'000'000, rules), 27);
      counter.print_means();
      for (const Step& step : job.once()) counter.grid.revert(step);
      EXPECT_EQ(counter.grid.advance(11, rules), 11);
      counter.print_means();
      EXPECT_THAT(job.get(ends), ElementsAre(9, 18, 27, 9, 11));
    });
    EXPECT_THAT(hub->lines, ElementsAre("27027", "29029")) << shape;
  }
}

// Rank 1 holds up the review until rank 0 has taken steps beyond it.
TEST(Review, UndoesTheStepsThatRanAheadOfIt) {
  std::atomic<bool> has_run_on = false;
  const auto hub = run_and_replay("2x1", [&](Job& job) {
    const Counter counter{job};
    Rules<2> rules{[&](const Slice<2>& slice) {
      if (slice.step() == 13 && !has_run_on.exchange(true)) has_run_on.notify_all();
      counter.step(slice);
    }};
    rules.period = 10;
    rules.survey = [&](const Step& step, Index end) {
      if (step.rank() == 1) has_run_on.wait(false);
      step.max(counter.total, end);
    };
    rules.review = [&](const Step& step, Index) {
      const Slice<2> own = counter.grid.own(step);
      own.for_each_cell([&](Index y, Index x) { ASSERT_EQ(own.read(counter.counts)(y, x), 10); });
      counter.grid.keep(step);
      return false;
    };
    rules.undo = [](Index first) { EXPECT_EQ(first, 10); };
    counter.grid.advance(100, rules);
    counter.print_means();
    for (const Step& step : job.once()) counter.grid.revert(step);
    counter.print_means();
  });
  EXPECT_THAT(hub->lines, ElementsAre("10010", "10010"));
}

TEST(Review, RefusesToChangeCellsOrToGoWithoutAPeriod) {
  const auto failure = [](Index period, const std::vector<Index>& reviews_at = {}) {
    return Hub("2").run([=](Job& job) {
      const Counter counter{job};
      Rules<2> rules{[&](const Slice<2>& slice) { counter.step(slice); }};
      rules.period = period;
      rules.reviews_at = reviews_at;
      rules.review = [&](const Step& step, Index) {
        counter.grid.own(step).write(counter.counts);
        return true;
      };
      counter.grid.advance(4, rules);
    });
  };
  EXPECT_THAT(failure(2), HasSubstr("the cells of own() may only be read"));
  EXPECT_THAT(failure(2, {3, 3}), HasSubstr("steps that ascend"));
  EXPECT_THAT(failure(0), HasSubstr("a positive `period`"));
}

}  // namespace
}  // namespace polder::testing
