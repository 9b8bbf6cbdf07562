// Views, halos and transfers.
#include <gmock/gmock.h>

#include <random>

#include "hub.hpp"

namespace polder::testing {
namespace {

template <class Visit>
void for_each_cell(const Box<2>& box, Visit visit) {
  for (Index y = box.begin[0]; y < box.end[0]; ++y) {
    for (Index x = box.begin[1]; x < box.end[1]; ++x) visit(y, x);
  }
}

Index label(Index y, Index x, Index step) { return 1 + y + 1000 * x + 1000000 * step; }

TEST(Halos, ShowEachOwnersLastBoundaryAtTheLevelBetween) {
  for (const auto* shape : {"1", "5", "2x3", "4x1", "2x2x2"}) {
    run_and_replay(shape, [](Job& job) {
      const auto cells = job.array<Index>("cells", {7, 9}, {{{1, 3}, {2, 0}}, Access::kClosed});
      const Box<2> own = job.tile(cells);
      const Box<2> seen{{own.begin[0] - 1, own.begin[1] - 3}, {own.end[0] + 2, own.end[1]}};
      for (auto& epoch : job.supersteps(2)) {
        for (auto& step : epoch.pod().supersteps(3)) {
          const Index now = epoch.number() * 3 + step.number();
          const auto old = step.read(cells);
          for_each_cell(own.empty() ? own : seen, [&](Index y, Index x) {
            Index as_of = 0;
            if (job.bounds(cells).contains({y, x})) {
              const bool near = job.owner(cells, {y, x}) / job.pod().size() == job.pod().index();
              as_of = near ? now : epoch.number() * 3;
            }
            EXPECT_EQ(old(y, x), as_of == 0 ? 0 : label(y, x, as_of));
          });
          const auto next = step.overwrite(cells);
          for_each_cell(own, [&](Index y, Index x) { next(y, x) = label(y, x, now + 1); });
        }
      }
    });
  }
}

TEST(Halos, TakeOneClosedRoundAStepAndTravelOnlyWhenChanged) {
  const auto hub = run_and_replay("1x3", [](Job& job) {
    const auto bed = job.pod_array<float>("bed", {6, 500}, {halo(1), Access::kClosed});
    for (auto& step : job.pod().supersteps(4)) {
      if (step.number() == 0) std::fill_n(step.update(bed).row(job.tile(bed).begin[0]), 100, 1.0F);
    }
  });
  const auto& sent = hub->workers[1].sent;
  for (std::uint64_t round = 1; round <= 4; ++round) {
    const auto& send = sent.at({Level{1}, Round{round}});
    EXPECT_EQ(index(send.position[Level{1}].superstep), round - 1);
    EXPECT_THAT(send.sources.value(), ::testing::ElementsAre(Rank{0}, Rank{2}));
    EXPECT_EQ(size_of(send.parcels.at(0).body) > 1, round == 1);
  }
}

TEST(Halos, MayBeSentBeforeTheInteriorIsWritten) {
  run_and_replay("2x3", [](Job& job) {
    const auto cells =
        job.pod_array<Index, 2>("cells",
                                [](int pod) {
                                  return Layout<2>::strips({{pod, 5}, {14 + 4 * pod, 9}}, 3);
                                },
                                {{{1, 0}, {1, 0}}, Access::kClosed});
    const Box<2> own = job.tile(cells);
    const Box<2> seen{{own.begin[0] - 1, 5}, {own.end[0] + 1, 9}};
    const Box<2> interior{{own.begin[0] + 1, 5}, {own.end[0] - 1, 9}};
    for (auto& step : job.pod().supersteps(5)) {
      const auto old = step.read(cells);
      const auto next = step.overwrite(cells);
      const auto advance = [&](bool inside) {
        for_each_cell(own, [&](Index y, Index x) {
          if (interior.contains({y, x}) == inside) next(y, x) = label(y, x, step.number() + 1);
        });
      };
      advance(false);
      step.arrive();
      advance(true);
      for_each_cell(intersection(seen, job.bounds(cells)), [&](Index y, Index x) {
        EXPECT_EQ(old(y, x), step.number() == 0 ? 0 : label(y, x, step.number()));
      });
    }
  });
}

TEST(Views, KeepWhateverNoBoxNames) {
  run_and_replay("1", [](Job& job) {
    const auto cells = job.array<Index>("cells", {12, 700});
    const auto expected = job.list<Index>("expected");
    for (auto& step : job.supersteps(60)) {
      std::vector<Index> model = step.get(expected);
      model.resize(12 * 700);
      ASSERT_EQ(step.get_box(cells, job.bounds(cells)), model);
      std::mt19937 random(step.number());
      const bool in_place = random() % 4 == 0;
      for (auto calls = random() % 4; calls > 0; --calls) {
        const Point<2> first{random() % 12, random() % 700};
        const Box<2> box = intersection({first, {first[0] + 5, first[1] + 600}}, job.tile(cells));
        const auto view = in_place ? step.update(cells, box) : step.write(cells, box);
        for_each_cell(box, [&](Index y, Index x) { view(y, x) += y, model[y * 700 + x] += y; });
      }
      step.add(cells, {3, step.number()}, 7);
      model[3 * 700 + step.number()] += 7;
      step.set(expected, model);
    }
  });
}

TEST(Views, HaveAlignedRowsThatMayBeOverrun) {
  Hub hub("2");
  EXPECT_EQ(hub.run([](Job& job) {
    const auto cells = job.array<float>("cells", {4, 3, 16}, {halo(1)});
    const Box<3> own = job.tile(cells);
    for (auto& step : job.once()) {
      const auto view = step.write(cells);
      for (Index z = own.begin[0]; z < own.end[0]; ++z) {
        for (Index y = own.begin[1]; y < own.end[1]; ++y) {
          EXPECT_EQ(reinterpret_cast<std::uintptr_t>(view.row(z, y)) % 64, 0);
          std::fill_n(view.row(z, y) - 17, 16, 9.0F);
          std::fill_n(view.row(z, y) + own.extent(2) + 1, 16, 9.0F);
        }
      }
    }
    EXPECT_THAT(job.get_box(cells, job.bounds(cells)), ::testing::Each(0.0F));
  }),
            "");
}

TEST(Transfers, LandAtTheirLevelWithTheValuesAtArrive) {
  for (const auto* shape : {"3x2", "1x3", "2x1x2"}) {
    run_and_replay(shape, [](Job& job) {
      const int pods = job.pod().count();
      const auto own = job.pod_array<Index>("own", {5, 4}, {.access = Access::kClosed});
      const auto ring = job.pod_array<Index, 2>("ring",
                                                [](int pod) {
                                                  return Layout<2>{{{0, 0}, {4 + pod, 9}}};
                                                },
                                                {halo(1)});
      for (int pod = 0; pod < pods; ++pod) {
        job.transfer(0, own.part(pod, {{1, 1}, {5, 4}}),
                     ring.part((pod + 1) % pods, {{0, 3}, {4, 6}}));
      }
      const auto fill = [&](Step& outer, Index stamp) {
        for (auto& step : outer.pod().once()) {
          const auto view = step.write(own);
          for_each_cell(view.tile(), [&](Index y, Index x) {
            view(y, x) = label(y, x, stamp + 10 * job.pod().index());
          });
        }
      };
      for (auto& epoch : job.once()) {
        fill(epoch, 1);
        epoch.arrive();
        fill(epoch, 2);
        EXPECT_EQ(epoch.get(ring, {0, 3}), 0);
        epoch.wait();
        const Index stamp = 1 + 10 * ((job.pod().index() + pods - 1) % pods);
        for_each_cell({{0, 3}, {4, 6}}, [&](Index y, Index x) {
          EXPECT_EQ(epoch.get(ring, {y, x}), label(y + 1, x - 2, stamp));
        });
      }
    });
  }
}

TEST(Transfers, ShowInHalosAtTheSameBoundary) {
  for (const bool split : {false, true}) {
    run_and_replay("2", [split](Job& job) {
      const auto from = job.array<int>("from", {4}, {.access = Access::kClosed});
      const auto to = job.array<int>("to", {4}, {halo(2), Access::kClosed});
      job.transfer(0, from.part({0, 3}), to.part({1, 4}));
      for (auto& step : job.supersteps(3)) {
        const auto seen = step.read(to);
        for (Index i = 1; i < 4; ++i) EXPECT_EQ(seen(i), step.number() * i);
        const auto view = step.write(from);
        for (Index i = view.tile().begin[0]; i < view.tile().end[0]; ++i) view(i) += i + 1;
        if (split) step.arrive();
      }
    });
  }
}

// The first worker's tile goes to the last one's and to a part of its own.
TEST(Transfers, CopyOnlyTheCellsThatAWorkerArrivesWith) {
  for (const auto& [shape, level] : {std::pair("2", 0), {"2x1", 0}, {"1x2", 1}}) {
    run_and_replay(shape, [level = level](Job& job) {
      const Layout<2> layout{{{0, 0}, {4, 6}}, {{{2}, {}}}};
      const auto from = job.array<int>("from", layout, {.access = Access::kClosed});
      const auto to = job.array<int>("to", layout, {.access = Access::kClosed});
      job.transfer(level, from.part({{0, 1}, {2, 6}}), to.part({{0, 0}, {2, 5}}));
      job.transfer(level, from.part({{0, 1}, {2, 6}}), to.part({{2, 0}, {4, 5}}));
      const std::vector<Box<2>> boxes{{{0, 0}, {1, 3}}, {{0, 2}, {2, 4}}, {}};
      for (auto& step : job.group(level).supersteps(3)) {
        const auto seen = step.read(to);
        for_each_cell(seen.tile(), [&](Index y, Index x) {
          const bool is_sent = x == 1 || x == 2 || (x == 0 && y % 2 == 0);
          EXPECT_EQ(seen(y, x), is_sent ? step.number() * (10 * (y % 2) + x + 1) : 0);
        });
        const auto view = step.write(from);
        for_each_cell(view.tile(), [&](Index y, Index x) { view(y, x) += 10 * y + x; });
        step.arrive_with(from, job.rank() == 0 ? boxes : std::vector<Box<2>>());
      }
    });
  }
}

}  // namespace
}  // namespace polder::testing
