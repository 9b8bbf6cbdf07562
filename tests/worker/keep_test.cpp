// A variable that the program keeps has the values of the first run, from every save.
#include <gmock/gmock.h>
#include <malloc.h>
#include <sys/resource.h>
#include <unistd.h>

#include <random>

#include "hub.hpp"

namespace polder::testing {
namespace {

using ::testing::HasSubstr;

void idle(const Job& job) {
  for (auto& step : job.supersteps(2)) step.wait();
}

TEST(Keep, AVariableGoesOnThroughSeveralLoops) {
  run_and_replay("2", [](Job& job) {
    Index total = 0;
    job.keep(total);
    for (auto& step : job.supersteps(5)) total += step.number();
    const Index first = total;
    for (auto& step : job.supersteps(3)) total += first * step.number();
    idle(job);
    EXPECT_EQ(first, 10);
    EXPECT_EQ(total, 40);
  });
}

TEST(Keep, CodeThatRunsAgainSeesTheValuesOfItsTime) {
  run_and_replay("2x2", [](Job& job) {
    Index time = 0;
    job.keep(time);
    for (auto& epoch : job.supersteps(3)) {
      EXPECT_EQ(time++, 5 * epoch.number());
      for (auto& step : epoch.pod().supersteps()) {
        if (++time == 5 * epoch.number() + 3) break;
        EXPECT_LT(step.number(), 1);
      }
      EXPECT_EQ(time, 5 * epoch.number() + 3);
      for (auto& step : epoch.pod().supersteps(2)) time += 2 * step.number();
    }
    EXPECT_EQ(time, 15);
  });
}

TEST(Keep, TakesVectorsStringsArraysAndGenerators) {
  run_and_replay("1", [](Job& job) {
    std::vector<Index> squares;
    std::string word;
    double sums[2] = {};
    std::minstd_rand random(7);
    job.keep(squares), job.keep(word), job.keep(sums), job.keep(random);
    for (auto& step : job.supersteps(4)) {
      squares.push_back(step.number() * step.number());
      word += static_cast<char>('a' + step.number());
      sums[step.number() % 2] += 1.5;
      random();
    }
    std::minstd_rand expected(7);
    expected.discard(4);
    EXPECT_EQ(std::tuple(squares, word, sums[1], random),
              std::tuple(std::vector<Index>{0, 1, 4, 9}, "abcd", 3.0, expected));
  });
}

TEST(Keep, GoesWithLayoutsThatChange) {
  run_and_replay("2", [](Job& job) {
    const auto cells = job.array<int>("cells", {10});
    Index cut = 1;
    job.keep(cut);
    for (auto& step : job.supersteps(3)) step.relayout(cells, {{0, 10}, {{{cut *= 2}}}});
    idle(job);
    EXPECT_EQ(std::pair(cut, job.tile(cells, 0).end[0]), std::pair(Index{8}, Index{8}));
  });
}

Index count_to(const Job& job, Index end) {
  Index count = 0;
  const Keeping keeping(job, count);
  for (auto& step : job.supersteps()) {
    if (++count == end) step.end_loop();
  }
  return count;
}

TEST(Keep, EndsWithItsGuardOrItsSuperstep) {
  run_and_replay("1", [](Job& job) {
    EXPECT_EQ(count_to(job, 3) + count_to(job, 2), 5);
    for (auto& epoch : job.supersteps(2)) {
      std::vector<Index> counts;
      epoch.keep(counts);
      for (auto& step : job.supersteps(2)) counts.push_back(count_to(job, step.number() + 1));
      EXPECT_THAT(counts, ::testing::ElementsAre(1, 2));
    }
  });
}

TEST(Keep, OutlastsAnyShorterKeepOfTheSameAddress) {
  run_and_replay("1", [](Job& job) {
    std::array<Index, 2> counts{};
    job.keep(counts);
    job.keep(counts.front());
    { const Keeping keeping(job, counts); }
    for (auto& step : job.once()) step.keep(counts);
    for (auto& step : job.supersteps(5)) counts.back() += step.number();
    idle(job);
    EXPECT_EQ(counts.back(), 10);
  });
}

TEST(Keep, ASuperstepsOwnKeepLeavesTheOrderAsItWas) {
  run_and_replay("1", [](Job& job) {
    Index ones = 0;
    Index tens = 0;
    job.keep(ones), job.keep(tens);
    for (auto& step : job.supersteps(3)) {
      const Keeping keeping(step, ones);
      ones += 1, tens += 10;
      idle(job);
    }
    EXPECT_EQ(std::pair(ones, tens), std::pair(Index{3}, Index{30}));
  });
}

TEST(Keep, EachOfManyLoopsLeavesItsOwnValues) {
  run_and_replay("1", [](Job& job) {
    std::mt19937 random;
    std::mt19937 expected;
    std::vector<std::uint64_t> draws;
    job.keep(draws), job.keep(random);
    for (int call = 0; call < 12; ++call) {
      for (auto& step : job.supersteps(2)) {
        draws.resize(1 + random() % 40);
        draws.back() = random();
        if (call % 3 == 0 && step.number() == 1) break;
      }
      expected.discard(2);
      EXPECT_EQ(draws.size(), 1 + expected() % 40);
      EXPECT_EQ(draws.back(), expected());
      if (call % 5 == 0) count_to(job, 2);
    }
  });
}

std::string run_loops_that_change(std::size_t bytes, std::size_t& growth) {
  return Hub("1").run([&](Job& job) {
    std::vector<char> cells(1 << 20);
    job.keep(cells);
    const auto in_use = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
    const std::size_t before = in_use();
    for (int call = 0; call < 700; ++call) {
      std::fill_n(cells.begin(), bytes, static_cast<char>(call));
      for (auto& step : job.supersteps(0)) step.wait();
    }
    growth = in_use() - before;
  });
}

TEST(Keep, ALoopTakesMemoryOnlyForItsChangesAndWithinABound) {
  std::size_t growth = 0;
  EXPECT_EQ(run_loops_that_change(1, growth), "");
  EXPECT_LT(growth, 20 << 20);
  rlimit memory{};
  ::getrlimit(RLIMIT_RSS, &memory);
  const rlimit little{rlim_t{2} << 30, memory.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_RSS, &little), 0);
  EXPECT_THAT(run_loops_that_change(1 << 20, growth), HasSubstr("supersteps of an outer loop"));
  ::setrlimit(RLIMIT_RSS, &memory);
}

TEST(Keep, LoopsMayChangeWhatTheMemoryHolds) {
  if (::sysconf(_SC_PHYS_PAGES) * ::getpagesize() < std::int64_t{6} << 30) GTEST_SKIP();
  std::size_t growth = 0;
  EXPECT_EQ(run_loops_that_change(1 << 20, growth), "");
}

void spin_up(const Job& job) {
  Index steps = 0;
  job.keep(steps);
}

void cover_the_stack(const Job& job) {
  std::array<volatile Index, 1000> cover{};
  idle(job);
  cover[0] = 1;
}

TEST(Keep, ADeadLocalIsFoundBeneathAnotherFunction) {
  const Program program = [](Job& job) {
    spin_up(job);
    cover_the_stack(job);
  };
  EXPECT_THAT(Hub("1").run(program), HasSubstr("polder::Keeping"));
}

[[gnu::noinline]] void keep_a_local(const Job& job) {
  std::array<Index, 1000> locals{};
  job.keep(locals.front());
}

TEST(Keep, ALocalOfAFunctionThatHasReturnedFailsTheJob) {
  const Program program = [](Job& job) {
    keep_a_local(job);
    idle(job);
  };
  EXPECT_THAT(Hub("1").run(program), HasSubstr("polder::Keeping"));
}

TEST(Keep, ASaveWithOtherVariablesIsRefused) {
  const auto keeping = [](auto... variables) -> Program {
    return [=](Job& job) mutable {
      (job.keep(variables), ...);
      idle(job);
    };
  };
  const std::vector programs{keeping(), keeping(1), keeping(1.0), keeping(1, 1)};
  for (const Program& saver : programs) {
    Hub hub("1");
    ASSERT_EQ(hub.run(saver), "");
    for (const Program& other : programs) {
      const std::string failure = hub.replay({}, hub.workers[0].saves.at(0), other);
      EXPECT_EQ(failure.find("keep()") == std::string::npos, &other == &saver) << failure;
    }
  }
}

}  // namespace
}  // namespace polder::testing
