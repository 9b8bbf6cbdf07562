// Loops, re-entry, and what saves cost.
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <set>

#include "hub.hpp"
#include "worker/saves/format_1.hpp"

namespace polder::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::size_t bytes_not_in(const from_worker::Saved& save, const from_worker::Saved& older = {}) {
  const auto pieces_of = [](const Snapshot& state) {
    std::set<Piece> pieces;
    for (const auto& [space, chain] : state) {
      for (const Segment& segment : chain)
        pieces.insert(segment.pages.begin(), segment.pages.end());
    }
    return pieces;
  };
  Blob added;
  std::ranges::set_difference(pieces_of(save.state), pieces_of(older.state),
                              std::back_inserter(added));
  return size_of(added);
}

TEST(Reentry, TakesTheSameBranchesAndRepeatsNoEffect) {
  const auto hub = run_and_replay("3x2", [](Job& job) {
    const auto counts = job.array<Index>("counts", {6});
    const auto total = job.state<Index>("total");
    const auto history = job.list<Index>("history");
    if (job.rank() == 0) job.print("start");
    for (auto& epoch : job.supersteps()) {
      const Index before = epoch.get(counts, job.rank());
      epoch.append(history, before);
      epoch.add(counts, 5, 100);
      for (auto& step : epoch.pod().supersteps(job.pod().index())) step.add(counts, job.rank(), 1);
      for (auto& step : epoch.pod().supersteps()) {
        step.add(counts, job.rank(), 1);
        if (step.number() == epoch.number() % 2) break;
      }
      epoch.sum(total, epoch.get(counts, job.rank()) - before);
      epoch.wait();
      if (job.rank() == 0) epoch.print(std::to_string(epoch.get(total)));
      if (epoch.get(history).size() == 3) break;
    }
    const auto later = job.array<Index>("later", {job.get(total)});
    for (auto& step : job.supersteps(2)) {
      EXPECT_EQ(step.get(later, 11), step.number() * 6);
      step.add(later, 11, 1);
      step.set(history, {});
    }
    EXPECT_EQ(job.get(counts, 5), 3 * 600 + 3 * 2 + 4);
  });
  EXPECT_THAT(hub->lines, ElementsAre("start", "212", "218", "212"));
}

TEST(Reentry, HandsBackLargeReadsAmongSmallOnes) {
  static constexpr Index kEach = 100'000;
  run_and_replay("3", [](Job& job) {
    const auto cells = job.array<Index>("cells", {3 * kEach});
    for (auto& epoch : job.supersteps(3)) {
      // Of one other worker, of two, and of all three.
      for (const Index count : {kEach - 7, 2 * kEach, 3 * kEach}) {
        std::vector<Index> read(count);
        epoch.get(cells, Box<1>{3 * kEach - count, 3 * kEach}, std::span(read));
        EXPECT_EQ(read.back(), epoch.number());
        EXPECT_EQ(epoch.get(cells, kEach), epoch.number());
        EXPECT_EQ(std::ranges::count(read, epoch.number()), count);
      }
      for (auto& step : epoch.pod().supersteps(2)) {
        const std::vector<Index> values(kEach, epoch.number() + 1);
        step.put(cells, step.tile(cells), std::span(values));
      }
    }
  });
}

Program with_loop_of(Index count, Index extent) {
  return [=](Job& job) {
    const auto cells = job.array<int>("cells", {extent});
    for (auto& step : job.supersteps(count)) step.put(cells, 0, 1);
  };
}

TEST(Reentry, RefusesAnotherProgram) {
  const auto hub = run_and_replay("1", with_loop_of(3, 8));
  const auto& save = hub->workers[0].saves.at(1);
  EXPECT_THAT(hub->replay({}, save, with_loop_of(4, 8)), HasSubstr("took another path"));
  EXPECT_THAT(hub->replay({}, save, with_loop_of(3, 9)), HasSubstr("array 'cells' has changed"));
  EXPECT_THAT(hub->replay({}, save, [](Job&) {}), HasSubstr("took another path"));
}

TEST(Reentry, RefusesTheSameLoopAtAnotherSite) {
  const auto hub = run_and_replay("1", with_loop_of(3, 8));
  const Program elsewhere = [](Job& job) {
    const auto cells = job.array<int>("cells", {8});
    for (auto& step : job.supersteps(3)) step.put(cells, 0, 1);
  };
  EXPECT_THAT(hub->replay({}, hub->workers[0].saves.at(1), elsewhere),
              HasSubstr("took another path"));
}

TEST(Inputs, MustBeReadable) {
  const Program program = [](Job& job) { job.input(::testing::TempDir() + "no such input"); };
  EXPECT_THAT(Hub("1").run(program), HasSubstr("cannot read input"));
}

TEST(Inputs, AreComparedWithWhatASaveOfFormat1KnowsOfThem) {
  const auto path = ::testing::TempDir() + "polder-input-" + std::to_string(getpid());
  const worker::Declaration saved{"input '" + path + "'",
                                  0x5f26af2c0393b6e2};  // from commit b48aecc
  std::ofstream(path) << "rain";
  EXPECT_TRUE(worker::format_1::is_same_input(saved, {saved.what}));
  std::ofstream(path) << "snow";
  EXPECT_FALSE(worker::format_1::is_same_input(saved, {saved.what}));
  std::filesystem::remove(path);
}

TEST(Saves, AreTakenWhereOrdered) {
  Hub hub("1");
  hub.save_every = {{kJobLevel, 5}};
  hub.orders = {{{kJobLevel, Superstep{7}}}, {{kJobLevel, Superstep{2}}}};
  ASSERT_EQ(hub.run(with_loop_of(11, 1)), "");
  std::vector<std::size_t> points;
  for (const auto& save : hub.workers[0].saves) points.push_back(index(save.point.superstep));
  EXPECT_THAT(points, ElementsAre(2, 5, 7, 10));
}

// In two job supersteps, of three of the pod's each.
std::vector<std::size_t> supersteps_saved(std::vector<to_worker::SaveAt> orders) {
  Hub hub("1x1");
  hub.save_every.clear();
  hub.orders = std::move(orders);
  EXPECT_EQ(hub.run([](Job& job) {
    for (auto& epoch : job.supersteps(2)) {
      for (auto& step : epoch.pod().supersteps(3)) step.wait();
    }
  }),
            "");
  std::vector<std::size_t> points;
  for (const auto& save : hub.workers[0].saves) points.push_back(index(save.point.superstep));
  return points;
}

TEST(Saves, ALineOrTheNextPeriodicOrderCancelsOnlyAPeriodicOrder) {
  const auto periodic = [](std::uint64_t at) {
    return to_worker::SaveAt{{Level{1}, Superstep{at}}, true};
  };
  const to_worker::SaveAt line{{kJobLevel, Superstep{1}}};
  const to_worker::SaveAt firm{{Level{1}, Superstep{5}}};
  EXPECT_THAT(supersteps_saved({periodic(2), line, firm}), ElementsAre(2, 1, 5));
  EXPECT_THAT(supersteps_saved({periodic(4), line, firm}), ElementsAre(1, 5));
  EXPECT_THAT(supersteps_saved({firm, periodic(4), periodic(2)}), ElementsAre(2, 5));
}

TEST(Saves, HoldOneBufferAndOnlyWhatChanged) {
  constexpr Index kCells = 1 << 20;
  const auto hub = run_and_replay("1", [&](Job& job) {
    const auto bed = job.array<float>("bed", {kCells}, {.access = Access::kClosed});
    const auto depth = job.array<float>("depth", {kCells}, {.access = Access::kClosed});
    for (auto& step : job.once()) std::fill_n(step.write(bed).row(), kCells, 1.0F);
    for (auto& step : job.supersteps(3)) {
      const Box<1> wet{0, kCells / 16};
      std::fill_n(step.overwrite(depth, wet).row(), wet.size(), step.number() + 1.0F);
    }
  });
  const auto& saves = hub->workers[0].saves;
  EXPECT_LT(bytes_not_in(saves.at(3)), 1.1 * kCells * sizeof(float));
  EXPECT_LT(bytes_not_in(saves.at(3), saves.at(2)), 0.07 * kCells * sizeof(float));
}

TEST(Saves, OfAHugeSparseArrayFollowWhatWasWritten) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer leaves too little address space";
#endif
  constexpr Index kCells = Index{1} << 38;  // 2 TiB
  constexpr Index kRun = 1 << 14;
  const auto hub = run_and_replay("2x1", [&](Job& job) {
    const auto huge = job.array<double>("huge", {kCells});
    for (auto& step : job.supersteps(2)) {
      const Index first = step.number() == 0 ? 0 : kCells - kRun;
      step.add(huge, Box<1>{first, first + kRun}, std::vector(kRun, 1.5));
      const Index own = job.tile(huge).begin[0] + kCells / 4;
      step.write(huge, Box<1>{own, own + 1})(own) += 1;
    }
    EXPECT_THAT(job.gather(huge, std::vector<Point<1>>{0, kCells / 4, kCells / 3, kCells - 1}),
                ElementsAre(3, 2, 0, 3));
  });
  EXPECT_LT(bytes_not_in(hub->workers[1].saves.at(1)), 1.2 * kRun * sizeof(double));
}

TEST(Saves, HoldLargeReadsOnlyIfAnInnerLoopFollowsThem) {
  constexpr Index kBand = 1 << 17;
  for (const bool loops_after : {false, true}) {
    const auto hub = run_and_replay("2", [&](Job& job) {
      const auto cells = job.array<Index>("cells", {8 * kBand});
      const auto count = job.state<Index>("count", 7);
      for (auto& step : job.once()) step.put(cells, kBand + job.rank(), 5);
      for (auto& step : job.once()) {
        if (job.rank() == 1) {
          for (Index band = 0; band < 4; ++band) {
            EXPECT_EQ(step.get_box(cells, {band * kBand, (band + 1) * kBand})[1],
                      band == 1 ? 5 : 0);
            EXPECT_EQ(step.get(count), 7);
          }
        }
        step.put(cells, kBand + 1, 6);
        if (!loops_after) continue;
        step.wait();
        for (auto& inner : step.pod().once()) inner.set(count, 8);
      }
    });
    EXPECT_EQ(hub->workers[1].reads, loops_after ? 8 : 4);
  }
}

TEST(Hints, NameAnArrayThatCouldBeClosed) {
  Hub hub("2");
  hub.save_every.clear();
  ASSERT_EQ(hub.run([](Job& job) {
    job.array<int>("idle", {2});
    with_loop_of(1000, 2)(job);
  }),
            "");
  EXPECT_THAT(hub.workers[0].hints, ElementsAre(HasSubstr("'idle'")));
}

}  // namespace
}  // namespace polder::testing
