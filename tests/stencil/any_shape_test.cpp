// Small programs whose outcome once followed from the shape, or from the moment of a save.
#include <gmock/gmock.h>

#include <atomic>

#include "everywhere.hpp"
#include "model/spaces.hpp"
#include "polder/stencil.hpp"

namespace polder::testing {
namespace {

using ::testing::HasSubstr;

constexpr Point<2> kExtents{20, 20};

Rules<2> counting(Field<Index> cells) {
  return {.kernel = [=](const Slice<2>& slice) {
    slice.set(cells, [now = slice.read(cells)](Index y, Index x) { return now(y, x) + 1; });
  }};
}

TEST(AnyShape, AnAdvanceOfNoStepsIsABoundary) {
  for (const Access access : {Access::kOpen, Access::kClosed}) {
    const Program program = [&](Job& job) {
      Stencil<2> grid(job, "grid", kExtents, 1, {.access = access});
      const auto cells = grid.field<Index>();
      const Array<Index, 2> target =
          access == Access::kOpen ? Array<Index, 2>(cells) : job.array<Index>("array", {20, 20});
      Rules<2> rules = counting(cells);
      rules.rests = [](const Slice<2>&) { return false; };
      for (auto& step : job.supersteps(2)) {
        step.put(target, {19, 19}, 7 + step.number());
        grid.advance(0, rules);
        EXPECT_EQ(step.get(target, {19, 19}), 7 + step.number());
      }
    };
    run_and_resume_everywhere(program);
    run_and_replay("2x1", program);
  }
}

TEST(AnyShape, CellsThatRestAreCountedOnceAlsoWithSettleBefore) {
  run_and_resume_everywhere([](Job& job) {
    Stencil<2> grid(job, "grid", {90, 300}, 1);
    const auto cells = grid.field<Index>();
    const auto own = job.state<int>("own");
    const auto any = job.state<int>("any");
    std::atomic<int> has_seen_corner = 0;
    Rules<2> rules{.rests = [](const Slice<2>&) { return true; }};
    rules.kernel = [&](const Slice<2>& slice) {
      slice.set(cells, [](Index, Index) { return Index{0}; });
      if (slice.owned().contains({0, 0})) has_seen_corner = 1;
    };
    rules.settle_before = [&](const Step& step, Index) {
      step.set(own, step.get(own) | has_seen_corner);
    };
    grid.advance(3, rules);
    for (auto& step : job.once()) step.max(any, step.get(own));
    EXPECT_EQ(job.get(any), 1);
  });
}

TEST(AnyShape, AThinGridMayWrapManyTimesInALeg) {
  const std::vector<std::tuple<const char*, Point<3>, std::optional<Index>>> cases{
      {"4", {64, 1, 1}, {}}, {"4", {4, 4, 4}, {}}, {"2x2", {4, 4, 4}, 300}};
  for (const auto& one : cases) {
    const Program program = [&](Job& job) {
      Stencil<3> grid(job, "grid", std::get<1>(one), 1,
                      {.exchange_every = std::get<2>(one), .periodic = {true}});
      const auto cells = grid.field<Index>();
      grid.advance(300, [&](const Slice<3>& slice) {
        slice.set(cells, [now = slice.read(cells)](Index z, Index y, Index x) {
          return now(z - 1, y + 1, x - 1) + z % 4;
        });
      });
      EXPECT_EQ(job.get(cells, {0, 0, 0}), 300 / 4 * (0 + 1 + 2 + 3));
    };
    EXPECT_EQ(Hub(std::get<0>(one)).run(program), "");
  }
}

// The owner may be dead when the read comes.
TEST(AnyShape, ALargeFieldIsPublishedWithItsBoundary) {
  Hub hub("2x1");
  hub.save_every.clear();
  const Program program = [](Job& job) {
    job.array<Index>("on demand", {2, 2}, {.access = Access::kOpenOnDemand});
    Stencil<2> grid(job, "grid", {2100, 2100}, 1);
    const auto cells = grid.field<Index>();
    grid.advance(1, counting(cells));
    EXPECT_EQ(job.get(cells, {0, 0}), 1);
  };
  ASSERT_EQ(hub.run(program), "");
  const Round last = std::prev(hub.workers[0].sent.lower_bound({Level{1}, {}}))->first.second;
  const auto& read_round = hub.workers[0].sent.at({kJobLevel, Round{index(last) - 1}});
  EXPECT_TRUE(read_round.publication.contains(space_id(SpaceKind::kField, 0)));
}

Constant<Index> constant_from(Job& job, Stencil<2>& grid, Array<Index, 2> source) {
  return grid.constant<Index>([&job, source](const Box<2>& box, const FieldView<Index, 2>& view) {
    const std::vector<Index> cells = job.get_box(source, box);
    auto cell = cells.begin();
    for (Index y = box.begin[0]; y < box.end[0]; ++y) {
      for (Index x = box.begin[1]; x < box.end[1]; ++x) view(y, x) = *cell++;
    }
  });
}

void add_up(Job& job, Array<Index, 2> threes, Access access) {
  Stencil<2> grid(job, "sums", kExtents, 1, {.exchange_every = 1, .access = access});
  const auto sums = grid.field<Index>();
  const auto constant = constant_from(job, grid, threes);
  for (auto& step : job.once()) grid.own(step).set(sums, [](Index, Index) { return Index{1}; });
  for (int advance = 0; advance < 2; ++advance) {
    grid.advance(2, [&](const Slice<2>& slice) {
      slice.set(sums, [now = slice.read(sums), by = slice.read(constant)](Index y, Index x) {
        return now(y, x) + by(y, x);
      });
    });
  }
  for (auto& step : job.once()) {
    const Slice<2> own = grid.own(step);
    own.for_each_cell([&](Index y, Index x) { ASSERT_EQ(own.read(sums)(y, x), 13); });
  }
}

TEST(Constants, MayBeLoadedFromAnArrayThatIsOpenOnDemandOrFromAnotherStencil) {
  for (const Access access : {Access::kOpen, Access::kClosed}) {
    const Program from_array = [&](Job& job) {
      const auto source = job.array<Index>("source", {20, 20}, {.access = Access::kOpenOnDemand});
      for (auto& step : job.once())
        step.put(source, Box<2>{{}, kExtents}, std::vector<Index>(400, 3));
      add_up(job, source, access);
    };
    const Program from_field = [&](Job& job) {
      Stencil<2> other(job, "other", kExtents, 1);
      const auto source = other.field<Index>();
      other.advance(3, counting(source));
      add_up(job, source, access);
    };
    for (const Program& program : {from_array, from_field}) {
      run_and_resume_everywhere(program);
      run_and_replay("3x1", program);
    }
  }
}

// A worker that starts from a save prepares steps that the first execution had prepared before it.
TEST(Prepare, MayReadAnArrayThatIsOpenOnDemand) {
  run_and_replay("3x1", [](Job& job) {
    const auto rain = job.array<Index>("rain", {20, 20}, {.access = Access::kOpenOnDemand});
    Stencil<2> grid(job, "grid", kExtents, 1, {.exchange_every = 1});
    Rules<2> rules = counting(grid.field<Index>());
    rules.settle_before = [](const Step&, Index) {};
    rules.prepare = [&](const Box<2>&, Index first, Index) {
      EXPECT_EQ(job.get_box(rain, {{0, first}, {20, first + 1}}).at(0), first);
      return std::vector<Box<2>>();
    };
    for (auto& step : job.once()) {
      for (Index x = 0; x < 20; ++x) step.put(rain, {0, x}, x);
    }
    grid.advance(6, rules);
  });
}

TEST(Constants, RefuseWhatCouldNotBeLoadedAgain) {
  const Program from_own_field = [](Job& job) {
    Stencil<2> grid(job, "grid", kExtents, 1);
    constant_from(job, grid, grid.field<Index>());
    for (auto& step : job.once()) grid.own(step);
  };
  EXPECT_THAT(Hub("1").run(from_own_field), HasSubstr("by a constant of its own stencil"));
  const Program observed = [](Job& job) {
    Stencil<2> grid(job, "grid", kExtents, 1);
    grid.constant<int>([&](const Box<2>&, const auto&) { job.observe([] { return 1; }); });
    for (auto& step : job.once()) grid.own(step);
  };
  EXPECT_THAT(Hub("1").run(observed), HasSubstr("of a constant called observe()"));
}

std::string take_over(const Program& old_program,
                      const std::function<void(std::optional<Advanced>)>& check) {
  Hub old("3");
  EXPECT_EQ(old.run(old_program), "");
  Hub heir("3");
  heir.origins = job_saves_of(old).back();
  return heir.run([&](Job& job) {
    const auto predecessor = job.take_over("old");
    Stencil<2> grid(job, "grid", kExtents, 1);
    grid.inherit(grid.field<Index>("cells"));
    check(grid.advance_of(predecessor.value()));
  });
}

TEST(TakeOver, RefusesASaveWithWritesThatWaitForAField) {
  const Program old = [](Job& job) {
    job.state<int>("old");
    Stencil<2> grid(job, "grid", kExtents, 1);
    const auto cells = grid.field<Index>("cells");
    for (auto& step : job.once()) step.wait(), step.add(cells, {0, 0}, 1);
  };
  EXPECT_THAT(take_over(old, [](auto) {}), HasSubstr("writes or messages on their way"));
}

TEST(TakeOver, TellsThatAReviewHasEndedTheAdvance) {
  const Program old = [](Job& job) {
    job.state<int>("old");
    Stencil<2> grid(job, "grid", kExtents, 1);
    Rules<2> rules = counting(grid.field<Index>("cells"));
    rules.period = 5;
    rules.review = [](const Step&, Index taken) { return taken < 10; };
    grid.advance(1000, rules);
  };
  const auto check = [](std::optional<Advanced> advanced) {
    EXPECT_EQ(advanced.value().taken, 10);
    EXPECT_TRUE(advanced.value().was_ended);
  };
  EXPECT_EQ(take_over(old, check), "");
}

}  // namespace
}  // namespace polder::testing
