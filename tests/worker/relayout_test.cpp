#include <gmock/gmock.h>

#include "hub.hpp"

namespace polder::testing {
namespace {

using ::testing::HasSubstr;

TEST(Relayout, KeepsValuesAndRenewsHalosThroughEveryReplay) {
  run_and_replay("2x2", [](Job& job) {
    const auto cells = job.array<Index>("cells", {2000}, {halo(1), Access::kClosed});
    for (auto& step : job.once()) {
      const auto view = step.overwrite(cells);
      for (Index x = view.tile().begin[0]; x < view.tile().end[0]; ++x) view(x) = x + 1;
    }
    for (auto& epoch : job.supersteps(3)) {
      const Index cut = 100 + 600 * epoch.number();
      EXPECT_EQ(job.tile(cells, 0).end[0], epoch.number() == 0 ? 500 : cut - 600);
      epoch.relayout(cells, {job.bounds(cells), {{{cut, cut, cut + 7}}}});
      epoch.wait();
      EXPECT_EQ(job.owner(cells, cut), 2);
      for (auto& step : epoch.pod().supersteps(2)) {
        const Box<1> tile = job.tile(cells);
        if (tile.empty()) continue;
        const auto view = step.read(cells);
        for (Index x = tile.begin[0] - 1; x <= tile.end[0]; ++x) {
          ASSERT_EQ(view(x), x < 2000 ? x + 1 : 0);
        }
      }
    }
  });
}

TEST(Relayout, AHugeSparseArrayMovesOnlyWhatWasWritten) {
  constexpr Index kCells = Index{1} << 36;
  run_and_replay("2x1", [](Job& job) {
    const auto cells = job.array<double>("cells", {kCells});
    for (auto& step : job.once()) {
      step.put(cells, kCells / 4 + job.rank(), 1.5);
      step.relayout(cells, {job.bounds(cells), {{{5}}}});
    }
    EXPECT_EQ(job.get_box(cells, {kCells / 4, kCells / 4 + 3}), (std::vector{1.5, 1.5, 0.0}));
  });
}

std::string misuse(const std::function<void(Job&, const Step&, Array<int>)>& body) {
  return Hub("2x2").run([&](Job& job) {
    const auto cells = job.array<int>("cells", {8});
    for (auto& step : job.once()) body(job, step, cells);
  });
}

const Layout<1> kOther{{0, 8}, {{{1, 2, 3}}}};

TEST(Relayout, NamesEachMisuse) {
  EXPECT_THAT(misuse([](Job&, auto& step, auto cells) {
                step.relayout(cells, Layout<1>{{0, 9}});
              }),
              HasSubstr("its bounds must stay"));
  EXPECT_THAT(misuse([](Job& job, auto& step, auto cells) {
                step.relayout(cells, Layout<1>{{0, 8}, {{{job.rank()}}}});
              }),
              HasSubstr("with the layout"));
  EXPECT_THAT(misuse([](Job&, auto& step, auto cells) {
                for (auto& inner : step.pod().once()) inner.relayout(cells, kOther);
              }),
              HasSubstr("in a superstep of the job"));
  EXPECT_THAT(misuse([](Job&, auto& step, auto cells) {
                step.relayout(cells, kOther);
                step.arrive();
              }),
              HasSubstr("cannot be split"));
  EXPECT_THAT(misuse([](Job&, auto& step, auto cells) {
                step.wait();
                step.relayout(cells, kOther);
              }),
              HasSubstr("must come before arrive() and wait()"));
  EXPECT_THAT(misuse([](Job&, auto& step, auto cells) {
                step.relayout(cells, kOther);
                for (auto& inner : step.pod().once()) inner.wait();
              }),
              HasSubstr("before its inner loop"));
}

TEST(Relayout, APodCannotMoveWhatOtherPodsTransferFrom) {
  for (const bool declared_first : {true, false}) {
    const auto program = [&](Job& job) {
      const auto cells = job.pod_array<int>("cells", {8});
      const auto declare = [&] { job.transfer(0, cells.part(0, {0, 1}), cells.part(1, {0, 1})); };
      if (declared_first) declare();
      for (auto& step : job.pod().once()) step.relayout(cells, {{0, 8}, {{{1}}}});
      declare();
    };
    EXPECT_THAT(Hub("2x2").run(program),
                HasSubstr("transfer from 'cells' to 'cells' is at level 0"));
  }
}

}  // namespace
}  // namespace polder::testing
