// Rows, scans, places, fetches, ghosts, periodic halos and runs of messages.
#include <gmock/gmock.h>

#include <numeric>

#include "hub.hpp"

namespace polder::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Points = std::vector<Point<1>>;

TEST(Rows, InSlicesAreExactThroughSavesAndSplits) {
  run_and_replay("2x2", [](Job& job) {
    const auto sums = job.list<double>("sums");
    const auto least = job.list<int>("least");
    const auto open = job.array<int>("open", {4});
    const int across = (job.rank() + 2) % 4;
    std::vector<double> row(40'000);
    std::vector<double> expected(row.size());
    for (std::size_t i = 0; i < row.size(); ++i) {
      row[i] = std::array{1e200, static_cast<double>(i), -1e200, 0.5}[job.rank()];
      expected[i] = 2 * static_cast<double>(i) + 1;
    }
    for (auto& step : job.once()) {
      step.sum_each(sums, row);
      step.min_each(least, std::vector{job.rank(), -job.rank()});
      for (auto& inner : job.pod().once()) inner.put(open, job.rank(), 1);
      step.sum_each(sums, row);
      step.arrive();
      for (auto& inner : job.pod().once()) inner.put(open, job.rank(), 2);
    }
    EXPECT_EQ(job.get(sums), expected);
    EXPECT_THAT(job.get(least), ElementsAre(0, -3));
    EXPECT_EQ(job.get(open, across), 1);
  });
}

TEST(Rows, OfSeveralInstalmentsAreExactInALargeGroup) {
  run_and_replay("3x11", [](Job& job) {
    const auto sums = job.list<double>("sums");
    std::vector<double> row(17'000, job.rank() % 2 == 0 ? 1e200 : -1e200);
    std::vector<double> expected(row.size());
    std::iota(expected.begin(), expected.end(), 0.5);
    for (auto& step : job.once()) {
      step.sum_each(sums, job.rank() == 0 ? expected : row);
      step.arrive();
      for (auto& inner : job.pod().once()) inner.wait();
    }
    EXPECT_EQ(job.get(sums), expected);
  });
}

TEST(LongMessages, OfAnOddSizeAreWholeThroughSaves) {
  run_and_replay("2x1", [](Job& job) {
    using Triple = std::array<int, 3>;
    const auto mail = job.mailbox<Triple>("mail");
    std::vector<Triple> values(70'000);
    for (int at = 0; Triple & value : values) value = {++at, 1, 2};
    for (auto& step : job.supersteps(2)) {
      step.send(mail, 1 - job.rank(), std::span(values).first(5));
      step.send(mail, 1 - job.rank(), std::span(values).subspan(5));
      step.wait();
      for (auto& inner : job.pod().supersteps(step.number())) inner.wait();
      const auto messages = step.receive(mail);
      for (auto& inner : job.pod().once()) inner.wait();
      EXPECT_TRUE(std::ranges::equal(messages, values, {}, &Message<Triple>::value));
    }
  });
}

TEST(ScansAndPlaces, GoByRankWithinTheGroup) {
  run_and_replay("2x3", [](Job& job) {
    const auto offset = job.state<int>("offset");
    const auto highest = job.state<float>("highest");
    const auto place = job.state<Index>("place");
    const int member = job.pod().member();
    for (auto& step : job.pod().once()) {
      step.sum_before(offset, std::vector{member, 10});
      step.max_before(highest, member);
      step.arg_min(place, std::vector{5.0, member == 0 ? 4.0 : 3.0}, Index{2} * job.rank());
    }
    EXPECT_EQ(job.get(offset), (std::array{0, 10, 21}[member]));
    EXPECT_EQ(job.get(highest), (std::array{-INFINITY, 0.0F, 1.0F}[member]));
    EXPECT_EQ(job.get(place), 2 * job.pod().first_rank() + 3);
  });
}

TEST(Fetches, GiveWhatAClosedArrayHoldsAfterTheBoundary) {
  const auto hub = run_and_replay("2x2", [](Job& job) {
    const auto cells = job.array<Index>("cells", {4}, {.access = Access::kClosed});
    const auto found = job.list<Index>("found");
    for (auto& step : job.supersteps(2)) {
      step.fetch(found, cells, Points{3, job.rank()});
      for (auto& inner : job.pod().once()) inner.write(cells)(job.rank()) += job.rank();
      step.fetch(found, cells, Points{3});
    }
    EXPECT_THAT(job.get(found), ElementsAre(6, 2 * job.rank(), 6));
  });
  for (const auto& [round, sent] : hub->workers[3].sent) EXPECT_TRUE(sent.publication.empty());
}

TEST(Ghosts, HoldEarlierValuesAtOnceAndThenFollowInClosedRounds) {
  const auto hub = run_and_replay("2x2", [](Job& job) {
    const auto cells = job.array<int>("cells", {4}, {.access = Access::kClosed});
    const int self = job.rank();
    for (auto& step : job.once()) step.write(cells)(self) = self;
    const auto ghosts = job.ghosts("ghosts", cells, Points{self ^ 2, self, self ^ 1});
    EXPECT_THAT(job.get(ghosts), ElementsAre(self ^ 2, self, self ^ 1));
    for (auto& step : job.once()) {
      for (auto& inner : job.pod().once()) inner.write(cells)(self) += 10;
      EXPECT_THAT(step.get(ghosts), ElementsAre(self ^ 2, self + 10, (self ^ 1) + 10));
    }
    EXPECT_EQ(job.get(ghosts)[0], (self ^ 2) + 10);
  });
  EXPECT_THAT(hub->workers[0].sent.at({kJobLevel, Round{4}}).sources,
              ::testing::Optional(ElementsAre(Rank{2})));
}

TEST(PeriodicHalos, ShowTheOtherEndAfterWritesEvenToALoneWorker) {
  for (const char* shape : {"1", "2x1", "2x2"}) {
    run_and_replay(shape, [](Job& job) {
      const auto cells = job.array<int>("cells", {4, 4}, {periodic_halo(1)});
      for (auto& step : job.once()) step.put(cells, {3, 3}, 7);
      for (auto& step : job.once()) EXPECT_EQ(job.rank() == 0 ? step.read(cells)(-1, -1) : 7, 7);
    });
  }
}

TEST(Runs, JoinAllThatEachSenderHasSentSoFar) {
  run_and_replay("2x2", [](Job& job) {
    const auto box = job.mailbox<char>("box");
    for (auto& step : job.supersteps(2)) {
      if (job.rank() % 2 == 1) step.send(box, 2, std::vector<char>(job.rank() * 1'000'000UL, 'a'));
      if (job.rank() % 2 == 1) step.send(box, 2, '0' + step.number());
    }
    const auto runs = job.receive_runs(box);
    ASSERT_EQ(runs.size(), job.rank() == 2 ? 2 : 0);
    for (int from = 1; const auto& run : runs) {
      std::string expected(from * 2'000'000UL + 2, 'a');
      expected[from * 1'000'000UL] = '0';
      expected.back() = '1';
      EXPECT_EQ(run.from, std::exchange(from, 3));
      EXPECT_TRUE(std::ranges::equal(run.values, expected));
    }
  });
}

TEST(Misuse, OfRowsPlacesFetchesAndGhosts) {
  struct Handles {
    Array<int> cells;
    List<int> list;
    State<Index> place;
    List<int> ghosts;
  };
  const auto expect = [](const char* words, void (*mistake)(const Step&, const Handles&)) {
    const std::string message = Hub("2x2").run([&](Job& job) {
      const auto cells = job.array<int>("cells", {4});
      const Handles handles{cells, job.list<int>("list"), job.state<Index>("place"),
                            job.ghosts("ghosts", cells, {})};
      for (auto& step : job.once()) mistake(step, handles);
    });
    EXPECT_THAT(message, HasSubstr(words));
  };
  expect("with sum_each of 2 elements into 'list'", [](auto& step, auto& h) {
    step.sum_each(h.list, std::vector<int>(step.rank() == 1 ? 2 : 3));
  });
  expect("two different collectives",
         [](auto& step, auto& h) { step.max_each(h.list, {}), step.all_gather(h.list, 1); });
  expect("comes after arrive()",
         [](auto& step, auto& h) { step.arrive(), step.arg_max(h.place, 1, 0); });
  expect("not at -1", [](auto& step, auto& h) { step.arg_max(h.place, 1, -1); });
  expect("with fetch from 'cells' into 'list'", [](auto& step, auto& h) {
    if (step.rank() == 1) step.fetch(h.list, h.cells, Points{3});
  });
  expect("cannot be split",
         [](auto& step, auto& h) { step.fetch(h.list, h.cells, {}), step.arrive(); });
  expect("index [4] is out of range",
         [](auto& step, auto& h) { step.fetch(h.list, h.cells, Points{4}); });
  expect("Fetch it in a superstep of level 0", [](auto& step, auto& h) {
    for (auto& inner : step.pod().once()) inner.fetch(h.list, h.cells, Points{3});
  });
  expect("only boundaries change", [](auto& step, auto& h) { step.append(h.ghosts, 1); });
  expect("it has ghosts", [](auto& step, auto& h) { step.relayout(h.cells, Layout<1>{{0, 4}}); });
  EXPECT_THAT(Hub("1").run([](Job& job) { job.array<int>("ring", {2}, {periodic_halo(3)}); }),
              HasSubstr("cannot be wider than the array"));
}

}  // namespace
}  // namespace polder::testing
