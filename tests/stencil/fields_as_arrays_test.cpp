#include <gmock/gmock.h>

#include <random>

#include "hub.hpp"
#include "polder/stencil.hpp"

namespace polder::testing {
namespace {

using ::testing::HasSubstr;

constexpr Index kRows = 41;
constexpr Index kColumns = 37;
constexpr Box<2> kGrid{{0, 0}, {kRows, kColumns}};

float rule(float own, float above, float right) { return 0.5F * own + 0.3F * above + 0.2F * right; }

// Every worker draws what all of them do, and plays that on a serial copy of the field.
class RandomProgram {
 public:
  RandomProgram(Job& job, unsigned seed) : job_(job), random_(seed) {}

  void run() {
    for (int turn = 0; turn < 14; ++turn) {
      if (draw(3) == 0) advance();
      read(job_, random_);
      // A loop that has run out is skipped on the way back in, but the copy must go on.
      const std::mt19937 own(random_());
      const std::vector<float> before = cells_;
      for (auto& step : job_.once()) superstep(&step, own);
      cells_ = before;
      superstep(nullptr, own);
    }
    if (job_.rank() == 0) expect(job_.get_box(heat_, kGrid) == cells_);
  }

 private:
  static Index draw(std::mt19937& random, Index choices) {
    return static_cast<Index>(random() % choices);
  }
  Index draw(Index choices) { return draw(random_, choices); }
  static Point<2> point(std::mt19937& random) {
    return {draw(random, kRows), draw(random, kColumns)};
  }
  static Box<2> box(std::mt19937& random) {
    const Point<2> first = point(random);
    return intersection(kGrid, {first, {first[0] + draw(random, 30), first[1] + draw(random, 30)}});
  }
  static void visit(std::vector<float>& cells, const Box<2>& box, auto call) {
    for (Index y = box.begin[0]; y < box.end[0]; ++y) {
      for (Index x = box.begin[1]; x < box.end[1]; ++x) call(cells[y * kColumns + x]);
    }
  }
  void expect(bool is_right) const {
    if (!is_right) job_.fail("wrong read");
  }

  void advance() {
    const Index steps = 1 + draw(12);
    grid_.advance(steps, [&](const Slice<2>& slice) {
      slice.set(heat_, [now = slice.read(heat_)](Index y, Index x) {
        return rule(now(y, x), now(y - 1, x), now(y, x + 1));
      });
    });
    for (Index step = 0; step < steps; ++step) {
      const std::vector<float> old = cells_;
      for (Index at = 0; at < kGrid.size(); ++at) {
        cells_[at] = rule(old[at], at < kColumns ? 0 : old[at - kColumns],
                          (at + 1) % kColumns == 0 ? 0 : old[at + 1]);
      }
    }
  }

  void read(const Scope& scope, std::mt19937 random) {
    random.discard(7UL * job_.rank());
    const std::vector points{point(random), point(random), point(random)};
    const std::vector<float> found = scope.gather(heat_, points);
    for (std::size_t i = 0; i < points.size(); ++i)
      expect(found[i] == cells_[points[i][0] * kColumns + points[i][1]]);
    const Box<2> part = box(random);
    std::vector<float> expected;
    visit(cells_, part, [&](float cell) { expected.push_back(cell); });
    expect(scope.get_box(heat_, part) == expected);
  }

  // With no step, on the copy alone.
  void superstep(const Step* step, std::mt19937 random) {
    std::vector<float> next = cells_;
    const bool changes_in_place = draw(random, 3) == 0;
    const bool splits = draw(random, 3) == 0;
    if (changes_in_place) visit(next, kGrid, [](float& cell) { cell += 1; });
    for (int rank = 0; rank < job_.ranks(); ++rank) {
      for (Index left = draw(random, 3); left > 0; --left)
        write(rank == job_.rank() ? step : nullptr, random, next);
    }
    if (step != nullptr) {
      for (auto& inner : job_.pod().supersteps(changes_in_place && job_.levels() > 1 ? 1 : 0))
        add_one(inner);
      if (changes_in_place && job_.levels() == 1) add_one(*step);
      read(*step, random);
      if (splits) step->arrive();
      if (splits && job_.levels() > 1)
        for (auto& inner : job_.pod().once()) inner.wait();
      if (!splits && draw(random, 2) == 0) fetch(*step, random, next);
    }
    cells_ = next;
  }

  void fetch(const Step& step, std::mt19937 random, const std::vector<float>& next) const {
    random.discard(job_.rank());
    std::vector<Point<2>> points(draw(random, 5));
    std::vector<float> expected;
    for (Point<2>& one : points) {
      one = point(random);
      expected.push_back(next[one[0] * kColumns + one[1]]);
    }
    step.fetch(fetched_, heat_, points);
    step.wait();
    expect(step.get(fetched_) == expected);
  }

  void add_one(const Step& step) const {
    const Slice<2> own = grid_.own(step);
    own.set(heat_, [now = own.read(heat_)](Index y, Index x) { return now(y, x) + 1; });
  }

  void write(const Step* step, std::mt19937& random, std::vector<float>& next) const {
    const float value = static_cast<float>(draw(random, 100'000)) / 7;
    const Box<2> part = box(random);
    const Point<2> one = point(random);
    visit(next, part, [&](float& cell) { cell += value; });
    next[one[0] * kColumns + one[1]] = -value;
    next[0] = std::max(next[0], value);
    if (step == nullptr) return;
    step->add(heat_, part, std::vector(part.size(), value));
    step->put(heat_, one, -value);
    step->max(heat_, {0, 0}, value);
  }

  Job& job_;
  std::mt19937 random_;
  Stencil<2> grid_{job_, "grid", {kRows, kColumns}, 1, {.exchange_every = 2}};
  Field<float, 2> heat_ = grid_.field<float>("heat");
  List<float> fetched_ = job_.list<float>("fetched");
  std::vector<float> cells_ = std::vector<float>(kGrid.size());
};

TEST(FieldsAsArrays, EqualASerialCopyFromEverySave) {
  for (unsigned seed = 0; const char* shape : {"1", "3", "2x1", "2x2", "3x2"}) {
    ++seed;
    run_and_replay(shape, [seed](Job& job) { RandomProgram(job, seed).run(); });
  }
}

TEST(FieldsAsArrays, EqualItTooIfTheirHoldersAnswer) {
  for (unsigned seed = 10; const char* shape : {"2x1", "2x2", "3x2"}) {
    run_and_replay(shape, [seed = ++seed](Job& job) {
      job.array<float>("beside which fields are withheld", {1, 1},
                       {.access = Access::kOpenOnDemand});
      RandomProgram(job, seed).run();
    });
  }
}

TEST(FieldsAsArrays, TakeWritesBeforeAnAdvanceOfTheSameSuperstep) {
  run_and_replay("2x2", [](Job& job) {
    Stencil<3> grid(job, "grid", {9, 10, 11}, 1);
    const auto cells = grid.field<int>();
    for (auto& step : job.supersteps(3)) {
      step.add(cells, {8, 9, 10}, step.get(cells, {8, 9, 10}) + 1);
      grid.advance(1, [&](const Slice<3>& slice) {
        slice.set(cells, [now = slice.read(cells)](auto... at) { return 2 * now(at...); });
      });
    }
    EXPECT_EQ(job.get(cells, {8, 9, 10}), 888);
  });
}

TEST(FieldsAsArrays, CanBeReadAfterTheAdvanceOfAClosedStencil) {
  run_and_replay("2x2", [](Job& job) {
    Stencil<2> open(job, "open", {20, 20}, 1);
    Stencil<2> closed(job, "closed", {20, 20}, 1, {.access = Access::kClosed});
    const auto shown = open.field<int>();
    const auto hidden = closed.field<int>();
    for (auto& step : job.once()) step.add(shown, {19, 19}, 2);
    closed.advance(
        9, [&](const Slice<2>& slice) { slice.set(hidden, [](Index, Index) { return 1; }); });
    EXPECT_EQ(job.get(shown, {19, 19}), 8);
  });
}

TEST(FieldsAsArrays, AreNotPublishedIfNoCallReadsTheirKind) {
  Hub hub("2x1");
  const std::string message = hub.run([](Job& job) {
    Stencil<3> grid(job, "grid", {8, 8, 8}, 1);
    const Array<std::uint32_t, 3> cells = grid.field<std::uint32_t>();
    for (auto& step : job.once()) step.add(cells, {0, 0, 0}, 1);
    std::array<std::byte, 4> value{};
    job.untyped().gather({}, cells.id, Point<3>().at, value);  // as a plug-in would
  });
  EXPECT_THAT(message, HasSubstr("Call polder::allow_reads"));
  for (const auto& [round, sent] : hub.workers[0].sent)
    EXPECT_TRUE(sent.publication.empty() && sent.withheld_bytes == 0);
}

TEST(FieldsAsArrays, RefuseEachMisuse) {
  using Mistake = void (*)(const Step&, const Stencil<2>&, Field<int, 2>);
  const auto expect = [](const char* words, Mistake mistake, Access access = Access::kOpen) {
    const std::string message = Hub("2x1").run([&](Job& job) {
      Stencil<2> grid(job, "grid", {8, 8}, 1, {.access = access});
      const auto cells = grid.field<int>("cells");
      for (auto& step : job.once()) mistake(step, grid, cells);
    });
    EXPECT_THAT(message, HasSubstr(words));
  };
  expect(
      "its stencil is closed",
      [](auto& step, auto&, auto cells) {
        step.get(cells, {0, 0});
      },
      Access::kClosed);
  expect(
      "either open or closed", [](auto&, auto&, auto) {}, Access::kOpenInPod);
  expect("index [8, 0] is out of range for field 'cells'", [](auto& step, auto&, auto cells) {
    step.put(cells, {8, 0}, 1);
  });
  expect("4 cells of field 'cells' were named", [](auto& step, auto&, auto cells) {
    step.put(cells, Box<2>{{0, 0}, {2, 2}}, std::vector{1});
  });
  expect("has no fixed tiles", [](auto& step, auto&, auto cells) { step.owner(cells, {0, 0}); });
  expect("read between the job's arrive() and wait()", [](auto& step, auto&, auto cells) {
    step.arrive(), step.get(cells, {0, 0});
  });
  expect("revert() of an open stencil",
         [](auto& step, auto& grid, auto) { grid.keep(step), step.arrive(), grid.revert(step); });
  expect("during an advance()", [](auto&, auto& grid, auto cells) {
    grid.advance(1, Rules<2>{.kernel =
                                 [&](const Slice<2>& slice) {
                                   slice.set(cells, [](Index, Index) { return 0; });
                                 },
                             .settle =
                                 [&](const Step& step) {
                                   step.put(cells, {0, 0}, 1);
                                 }});
  });
}

}  // namespace
}  // namespace polder::testing
