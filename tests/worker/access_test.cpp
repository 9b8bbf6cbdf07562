// Reads on demand, one-sided writes, collectives and messages.
#include <gmock/gmock.h>

#include <numeric>
#include <ranges>

#include "hub.hpp"

namespace polder::testing {
namespace {

using ::testing::ElementsAre;

TEST(Writes, ApplyViewsThenInnerLevelsThenRankThenProgramOrder) {
  run_and_replay("2x2", [](Job& job) {
    // A float sum of these values depends on their order.
    const auto term = [](int rank, int i) { return std::pow(-37.1F, (rank * 3 + i * 2) % 5); };
    const auto cells = job.array<float>("cells", {4});
    for (auto& step : job.once()) {
      for (int i = 0; i < 2; ++i) step.add(cells, 3, term(job.rank(), i));
      if (job.rank() == 3) step.write(cells)(3) = 0.3F;
      EXPECT_EQ(step.get(cells, 3), 0);
    }
    float expected = 0.3F;
    for (const int rank : {2, 3, 0, 1}) {
      for (int i = 0; i < 2; ++i) expected += static_cast<float>(term(rank, i));
    }
    EXPECT_EQ(job.get(cells, 3), expected);
  });
}

TEST(Reads, OfManyInstalmentsOrOfCrowdedPointsGiveEveryCell) {
  run_and_replay("2", [](Job& job) {
    constexpr Index kEach = 1'200'001;
    const auto cells = job.array<Index>("cells", {2 * kEach});
    for (auto& step : job.once()) {
      Index* const own = step.update(cells).row();
      std::iota(own, own + kEach, job.rank() * kEach);
    }
    for (auto& step : job.once()) {
      std::vector<Index> all(2 * kEach);
      step.get(cells, {0, 2 * kEach}, all);
      EXPECT_TRUE(std::ranges::equal(all, std::views::iota(Index{0}, 2 * kEach)));
      for (const Index spread : {kEach / 1000, 2 * kEach}) {
        std::vector<Index> wanted(3000);
        for (Index i = 0; Index & index : wanted)
          index = kEach - spread / 2 + i++ / 2 * 7919 % spread;
        EXPECT_EQ(step.gather(cells, std::vector<Point<1>>(wanted.begin(), wanted.end())), wanted);
      }
    }
  });
}

TEST(Writes, OfManyPiecesWaitThroughSavesAndLandWhole) {
  run_and_replay("2x1", [](Job& job) {
    constexpr Index kEach = 900'001;
    const auto cells = job.array<Index>("cells", {2 * kEach});
    const Index first = (1 - job.rank()) * kEach;
    const Box<1> theirs{first, first + kEach};
    std::vector<Index> values(kEach);
    std::iota(values.begin(), values.end(), first);
    for (auto& outer : job.once()) {
      outer.put(cells, theirs, values);
      for (auto& step : outer.pod().supersteps(2)) step.add(cells, theirs, values);
    }
    for (auto& step : job.once()) step.add(cells, first + kEach / 2, 1);
    for (Index& value : values) value *= 3;
    ++values[kEach / 2];
    EXPECT_TRUE(job.get_box(cells, theirs) == values);
  });
}

TEST(Reads, SeeTheLastBoundaryOfTheirLevel) {
  run_and_replay("2x2x2", [](Job& job) {
    const auto clock = job.array<Index>("clock", {8});
    for (auto& outer : job.supersteps(2)) {
      for (auto& middle : outer.group(1).supersteps(2)) {
        for (auto& step : middle.pod().supersteps(2)) {
          const Index at_outer = outer.number() * 4;
          const Index at_middle = at_outer + middle.number() * 2;
          const int me = job.rank();
          EXPECT_THAT(step.gather(clock, std::vector<Point<1>>{me, me ^ 1, me ^ 2, me ^ 4}),
                      ElementsAre(at_middle + step.number(), at_middle + step.number(), at_middle,
                                  at_outer));
          step.add(clock, me ^ 1, 1);
        }
      }
    }
  });
}

TEST(Reads, OfNeighbouringCellsShareARoundTrip) {
  const auto hub = run_and_replay("2", [](Job& job) {
    const auto cells = job.array<Index>("cells", {20});
    for (auto& step : job.supersteps(2)) {
      for (Index i = 0; i < 20; ++i) EXPECT_EQ(step.get(cells, i), 2 * i * step.number());
      for (Index i = 0; i < 20; ++i) step.add(cells, i, i);
    }
  });
  EXPECT_EQ(hub->workers[0].reads, 1);
}

TEST(Boxes, SpanTilesAndPieces) {
  struct Odd {
    std::int32_t a, b, c;
  };
  run_and_replay("2x2", [](Job& job) {
    const auto numbers = job.array<double>("numbers", {4, 300, 200});
    const auto structs = job.array<Odd>("structs", {3000});
    const Box<3> box{{1, 3, 5}, {4, 299, 190}};
    std::vector<double> values(box.size());
    std::iota(values.begin(), values.end(), 1);
    for (auto& step : job.once()) {
      step.add(numbers, box, values);
      step.max(numbers, {0, 0, 0}, job.rank());
      step.min(numbers, {0, 0, 1}, -job.rank());
      step.put(structs, Box<1>{0, 3000}, std::vector<Odd>(3000, {1, 2, job.rank()}));
      step.arrive();
    }
    for (double& value : values) value *= 4;
    EXPECT_EQ(job.get_box(numbers, box), values);
    EXPECT_THAT(job.get_box(numbers, {{0, 0, 0}, {1, 1, 3}}), ElementsAre(3, -3, 0));
    for (Index i = 0; i < 3000; ++i) ASSERT_EQ(job.get(structs, i).c, i < 1500 ? 3 : 1);
  });
}

TEST(SplitBoundaries, ShowValuesAtArrivePlusTheirWrites) {
  run_and_replay("2x1", [](Job& job) {
    const auto cells = job.array<int>("cells", {2}, {halo(1)});
    const int me = job.rank();
    for (auto& epoch : job.once()) {
      for (auto& step : epoch.pod().once()) step.put(cells, me, 1);
      epoch.add(cells, 1 - me, 10);
      epoch.arrive();
      epoch.add(cells, 1 - me, 1000);
      for (auto& step : epoch.pod().supersteps(2)) step.add(cells, me, 100);
      epoch.wait();
      EXPECT_EQ(epoch.get(cells, me), 211);
      EXPECT_EQ(epoch.get(cells, 1 - me), 11);
      for (auto& step : epoch.pod().once()) EXPECT_EQ(step.read(cells)(1 - me), 11);
    }
    for (auto& epoch : job.once()) EXPECT_EQ(epoch.get(cells, 1 - me), 11);
    EXPECT_EQ(job.get(cells, 1 - me), 1211);
  });
}

TEST(SplitBoundaries, CompleteBeforeAnInnerLoopOfTheSameLevel) {
  run_and_replay("3", [](Job& job) {
    const auto total = job.state<int>("total");
    for (auto& epoch : job.supersteps(2)) {
      epoch.sum(total, epoch.number());
      epoch.arrive();
      for (auto& step : epoch.pod().supersteps(2)) EXPECT_EQ(step.get(total), 3 * epoch.number());
      epoch.wait();
    }
  });
}

TEST(Collectives, CoverTheirSuperstepsGroup) {
  run_and_replay("2x3", [](Job& job) {
    const auto sum = job.state<double>("sum");
    const auto least = job.state<int>("least");
    const auto most = job.state<float>("most");
    const auto word = job.state<char>("word");
    const auto all = job.list<int>("all");
    const int first = job.pod().first_rank();
    for (auto& epoch : job.once()) {
      for (auto& step : epoch.pod().supersteps(2)) {
        epoch.sum(sum, std::vector{step.number() == 0 ? 1e300 : -1e300, 0.25});
        step.min(least, job.rank());
        step.max(most, job.rank());
        step.broadcast(word, static_cast<char>('a' + job.rank()), first + 1);
        step.all_gather(all, std::vector(job.pod().member(), job.rank()));
      }
      EXPECT_EQ(epoch.get(least), first);
      EXPECT_EQ(epoch.get(most), first + 2);
      EXPECT_EQ(epoch.get(word), 'b' + first);
      EXPECT_THAT(epoch.get(all), ElementsAre(first + 1, first + 2, first + 2));
      EXPECT_EQ(epoch.get(sum), 0);
    }
    EXPECT_EQ(job.get(sum), 3);
  });
}

TEST(Messages, ArriveAtTheirLevelInOrderOfSenderAndSequence) {
  run_and_replay("2x2", [](Job& job) {
    const auto box = job.mailbox<std::int16_t>("box");
    const auto take = [&](const Scope& scope) {
      std::vector<int> seen;
      for (const auto& message : scope.receive(box))
        seen.push_back(message.from * 10 + message.value);
      return seen;
    };
    const auto for_last = [&](std::vector<int> all) {
      return job.rank() == 3 ? all : decltype(all){};
    };
    for (auto& epoch : job.once()) {
      for (auto& step : epoch.pod().once()) step.send(box, 3, 1);
      EXPECT_EQ(take(epoch), for_last({21, 31}));
      for (auto& step : epoch.pod().once()) step.send(box, 3, 2);
    }
    EXPECT_EQ(take(job), for_last({1, 2, 11, 12, 22, 32}));
    EXPECT_THAT(take(job), ElementsAre());
  });
}

}  // namespace
}  // namespace polder::testing
