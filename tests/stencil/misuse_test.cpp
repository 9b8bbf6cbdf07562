// Each misuse of a stencil ends the job with a message that says what is wrong.
#include <gmock/gmock.h>

#include "hub.hpp"
#include "polder/stencil.hpp"

namespace polder::testing {
namespace {

using ::testing::HasSubstr;

struct Plate : Stencil<2> {
  explicit Plate(Job& job, Index rows = 40, std::string_view name = "plate")
      : Stencil(job, name, {rows, 40}, 1), heat(field<int>()) {}

  Rules<2> rules() const {
    return {[this](const Slice<2>& slice) {
      slice.set(heat, [now = slice.read(heat)](Index y, Index x) { return now(y, x - 1) + 1; });
    }};
  }

  Field<int> heat;
};

std::string failure_of(const Program& program) { return Hub("2x2").run(program); }

std::string failure_to_declare(Point<2> extents, Index reach, StencilOptions options = {}) {
  return failure_of([&](Job& job) { const Stencil<2> bad(job, "plate", extents, reach, options); });
}

std::string failure_to_advance(Index steps, const std::function<void(Rules<2>&)>& change) {
  return failure_of([&](Job& job) {
    const Plate plate(job);
    Rules<2> rules = plate.rules();
    change(rules);
    plate.advance(steps, rules);
  });
}

TEST(StencilMisuse, NoneInTwoStencilsWithLikeFields) {
  const auto program = [](Job& job) {
    const Plate first(job, 40, "first");
    const Plate second(job, 40, "second");
    first.advance(3, first.rules());
    second.advance(3, second.rules());
  };
  EXPECT_EQ(failure_of(program), "");
}

std::string failure_to_link(const std::vector<Point<2>>& cells,
                            const std::vector<CellLink>& links) {
  return failure_of([&](Job& job) { Plate(job).network<int>("pipes", cells, links); });
}

TEST(StencilMisuse, NodeOrLinkThatCannotBe) {
  EXPECT_EQ(failure_to_link({{0, 0}, {3, 39}}, {{0, 1}, {1, 0, 39}}), "");
  EXPECT_THAT(failure_to_link({{0, 40}}, {}), HasSubstr("beyond the grid"));
  EXPECT_THAT(failure_to_link({{0, 0}}, {{0, 1}}), HasSubstr("only 1 nodes"));
  EXPECT_THAT(failure_to_link({{0, 0}, {3, 39}}, {{0, 1, 38}}), HasSubstr("a delay from 39"));
}

TEST(StencilMisuse, NetworksThatDifferBetweenWorkers) {
  const auto program = [](Job& job) {
    Plate plate(job);
    plate.network<int>("pipes", {{0, job.rank()}});
    plate.advance(3, plate.rules());
  };
  EXPECT_THAT(failure_of(program), HasSubstr("declar"));
}

TEST(StencilMisuse, HearingALinkThatLeadsElsewhere) {
  const auto program = [](Job& job) {
    Plate plate(job);
    const auto pipes = plate.network<int>("pipes", {{0, 0}, {0, 1}}, {{0, 1}});
    plate.advance(3, [&](const Slice<2>& slice) {
      slice.set(pipes, [](const Node<int, 2>& node) { return node.heard(0); });
    });
  };
  EXPECT_THAT(failure_of(program), HasSubstr("no link 0 that leads to node 0"));
}

TEST(StencilMisuse, PeriodicInTooManyDimensionsOrWithANetwork) {
  EXPECT_THAT(failure_to_declare({4, 4}, 1, {.periodic = {true, true, true}}),
              HasSubstr("one for each"));
  const auto program = [](Job& job) {
    Stencil<2>(job, "ring", {4, 4}, 1, {.periodic = {true}}).network<int>("pipes", {});
  };
  EXPECT_THAT(failure_of(program), HasSubstr("cannot have a network"));
}

TEST(StencilMisuse, ExtentOutOfRange) {
  for (const Index rows : {0, -3, (1 << 20) + 1}) {
    EXPECT_THAT(failure_to_declare({rows, 4}, 1),
                HasSubstr("stencil 'plate': each extent must be from 1 to 1048576"));
  }
}

TEST(StencilMisuse, ReachOutOfRange) {
  for (const Index reach : {0, 1025}) {
    EXPECT_THAT(failure_to_declare({4, 4}, reach), HasSubstr("reach must be from 1 to 1024"));
  }
}

TEST(StencilMisuse, OptionOutOfRange) {
  EXPECT_THAT(failure_to_declare({4, 4}, 1, {.exchange_every = 0}), HasSubstr("must be positive"));
  EXPECT_THAT(failure_to_declare({4, 4}, 1, {.cell_time = {}}), HasSubstr("must be positive"));
}

TEST(StencilMisuse, DeclaredInALoop) {
  const auto program = [](Job& job) {
    for ([[maybe_unused]] auto& step : job.once()) const Plate plate(job);
  };
  EXPECT_THAT(failure_of(program), HasSubstr("outside all loops"));
}

TEST(StencilMisuse, NoField) {
  const auto program = [](Job& job) {
    Stencil<2>(job, "plate", {9, 9}, 1).advance(1, [](const Slice<2>&) {});
  };
  EXPECT_THAT(failure_of(program), HasSubstr("needs a field"));
}

TEST(StencilMisuse, FieldAfterFirstUse) {
  const auto program = [](Job& job) {
    Plate plate(job);
    plate.advance(1, plate.rules());
    plate.record<int>();
  };
  EXPECT_THAT(failure_of(program), HasSubstr("must be declared before it is first used"));
}

TEST(StencilMisuse, WorkersDeclareOtherExtents) {
  const auto program = [](Job& job) {
    const Plate plate(job, job.rank() == 3 ? 41 : 40);
    plate.advance(5, plate.rules());
  };
  EXPECT_THAT(failure_of(program), HasSubstr("declarations"));
}

TEST(StencilMisuse, WorkersDeclareOtherFields) {
  const auto program = [](Job& job) {
    Plate plate(job);
    if (job.rank() == 3) plate.record<float>();
    plate.advance(5, plate.rules());
  };
  EXPECT_THAT(failure_of(program), HasSubstr("declarations"));
}

TEST(StencilMisuse, WorkersTakeOtherNumbersOfSteps) {
  const auto program = [](Job& job) {
    const Plate plate(job);
    plate.advance(job.rank() < 2 ? 3 : 2, plate.rules());
  };
  EXPECT_THAT(failure_of(program), ::testing::AllOf(HasSubstr("advance(3) at misuse_test.cpp"),
                                                    HasSubstr("advance(2) at")));
}

TEST(StencilMisuse, NegativeSteps) {
  EXPECT_THAT(failure_to_advance(-1, [](Rules<2>&) {}), HasSubstr("no fewer than 0 steps"));
}

TEST(StencilMisuse, NoKernel) {
  EXPECT_THAT(failure_to_advance(1, [](Rules<2>& rules) { rules.kernel = {}; }),
              HasSubstr("a kernel"));
}

TEST(StencilMisuse, WatchWithoutWatches) {
  EXPECT_THAT(failure_to_advance(1, [](Rules<2>& rules) { rules.watch = rules.kernel; }),
              HasSubstr("`watch` and `watches` together"));
}

TEST(StencilMisuse, AdvanceInAPodsLoop) {
  const auto program = [](Job& job) {
    const Plate plate(job);
    for ([[maybe_unused]] auto& step : job.pod().once()) plate.advance(1, plate.rules());
  };
  EXPECT_THAT(failure_of(program), HasSubstr("cannot lie in a superstep at level 1"));
}

TEST(StencilMisuse, AdvanceAfterOwnInOneSuperstep) {
  const auto program = [](Job& job) {
    const Plate plate(job);
    for (auto& step : job.once()) {
      plate.own(step);
      plate.advance(1, plate.rules());
    }
  };
  EXPECT_THAT(failure_of(program), HasSubstr("took a view before its inner loop"));
}

TEST(StencilMisuse, RevertWithoutKeep) {
  const auto program = [](Job& job) {
    const Plate plate(job);
    for (auto& step : job.once()) plate.revert(step);
  };
  EXPECT_THAT(failure_of(program), HasSubstr("revert() must follow a keep()"));
}

TEST(StencilMisuse, GoingOnAfterAKernelHasThrown) {
  const auto program = [](Job& job) {
    const Plate plate(job);
    try {
      plate.advance(3, [](const Slice<2>&) { throw std::domain_error("no such cell"); });
    } catch (const std::domain_error&) {
      plate.advance(3, plate.rules());
    }
  };
  EXPECT_THAT(failure_of(program), HasSubstr("exception"));
}

}  // namespace
}  // namespace polder::testing
