// Slices of own() around a wait(), also in a superstep that leaves its loop and so runs again.
#include <gmock/gmock.h>

#include <fstream>

#include "everywhere.hpp"
#include "model/codec.hpp"
#include "model/operations.hpp"
#include "polder/stencil.hpp"

namespace polder::testing {
namespace {

constexpr Box<2> kGrid{{0, 0}, {12, 12}};

Index sum_of(const Slice<2>& own, const auto& view) {
  Index sum = 0;
  own.for_each_cell([&](Index y, Index x) { sum += view(y, x); });
  return sum;
}

void take_supersteps(Job& job) {
  for (auto& step : job.supersteps(2)) step.wait();
}

TEST(OwnViews, ShowTheSameCellsAgainBeforeAndAfterWritesHaveLanded) {
  run_and_resume_everywhere([](Job& job) {
    Stencil<2> grid(job, "grid", kGrid.end, 1);
    const auto cells = grid.field<Index>();
    std::array<Index, 3> seen{};
    Index held = 0;
    for (auto& step : job.supersteps(5)) {
      const Slice<2> own = grid.own(step);
      const auto view = own.read(cells);
      held = own.box().size();
      seen[0] = sum_of(own, view);
      if (job.rank() == 0) step.add(cells, kGrid, std::vector<Index>(kGrid.size(), 1));
      step.wait();
      seen[1] = sum_of(own, view);
      seen[2] = sum_of(own, grid.own(step).read(cells));
      if (step.number() == 1) break;
    }
    take_supersteps(job);
    EXPECT_EQ(seen, (std::array{held, 2 * held, 2 * held}));
  });
}

// The file left-loop-of-0.4.0.state has its last save, as 0.4.0 took it with `reads_gauge`.
void count_up_to_three(Job& job, bool reads_gauge) {
  Stencil<2> grid(job, "grid", kGrid.end, 1);
  const auto cells = grid.field<Index>();
  const auto gauges = grid.network<Index>("gauges", {{1, 1}, {2, 2}}, {{0, 1, 2}});
  Index seen = 0;
  Index expected = 0;
  for (auto& step : job.supersteps(5)) {
    grid.advance(1, [&](const Slice<2>& slice) {
      slice.set(cells, [now = slice.read(cells)](Index y, Index x) { return now(y, x) + 1; });
      slice.set(gauges, [](const Node<Index, 2>& node) { return node.value() + 1; });
    });
    const Slice<2> own = grid.own(step);
    seen = sum_of(own, own.read(cells));
    expected = 3 * own.box().size();
    if (reads_gauge) {
      own.for_each_node(gauges, [&](const Node<Index, 2>& node) { seen += node.value(); });
      own.for_each_in_transit(gauges, [&](std::size_t, Index, Index value) { seen += value; });
      expected +=
          (own.box().contains({1, 1}) ? 3 + 3 : 0) + (own.box().contains({2, 2}) ? 3 + 2 : 0);
    }
    if (step.number() == 2) break;
  }
  take_supersteps(job);
  EXPECT_EQ(seen, expected);
}

TEST(OwnViews, ShowTheSameNetworkAgain) {
  run_and_resume_everywhere([](Job& job) { count_up_to_three(job, true); });
}

std::string resume_save_of_0_4(bool reads_gauge) {
  std::ifstream file(POLDER_STENCIL_TESTS "/left-loop-of-0.4.0.state", std::ios::binary);
  const auto [header, attachments] = decode<std::pair<std::string, std::vector<std::string>>>(
      std::string(std::istreambuf_iterator<char>(file), {}));
  Frame frame{header};
  for (const std::string& bytes : attachments)
    frame.attachments.push_back(to_blob(bytes_in(bytes)).at(0));
  Hub hub("1");
  hub.origins = {decode<Snapshot>(frame)};
  hub.edition = 1;
  return hub.run([&](Job& job) { count_up_to_three(job, reads_gauge); });
}

TEST(OwnViews, ComeFromASaveOfTheLastReleaseUnlessItLacksWhatTheyRead) {
  EXPECT_EQ(resume_save_of_0_4(false), "");
  EXPECT_THAT(resume_save_of_0_4(true), ::testing::HasSubstr("--accept-incomplete-save"));
}

TEST(OwnViews, ThatChangeCellsAfterAWaitShowToReadsFromTheNextBoundaryOn) {
  const Program program = [](Job& job) {
    Stencil<2> grid(job, "grid", kGrid.end, 1);
    const auto cells = grid.field<Index>();
    for (auto& step : job.once()) {
      const Slice<2> own = grid.own(step);
      const auto view = own.write(cells);
      own.for_each_cell([&](Index y, Index x) { view(y, x) = 7; });
      step.wait();
      own.for_each_cell([&](Index y, Index x) { view(y, x) = 2; });
    }
    EXPECT_THAT(job.get_box(cells, kGrid), ::testing::Each(7));
    take_supersteps(job);
    EXPECT_THAT(job.get_box(cells, kGrid), ::testing::Each(2));
  };
  run_and_resume_everywhere(program);
  run_and_replay("2x2", program);
}

}  // namespace
}  // namespace polder::testing
