// Whole forecasts on workers that are threads, each of which is then replayed from its saves.
#include "cluster/forecast.hpp"

#include <gmock/gmock.h>

#include <atomic>

#include "../worker/hub.hpp"
#include "core/digest.hpp"
#include "core/mix.hpp"
#include "core/serial.hpp"
#include "kept_results.hpp"
#include "problems.hpp"

namespace flood {
namespace {

// Every number that is handed over.
std::vector<double> numbers_of(const Kept& kept) {
  std::vector<double> all;
  for (const auto& [time, gauges, sums] : kept.reports) {
    all.insert(all.end(), {time, sums.stored, sums.inflow, sums.rain, sums.level, sums.outflow});
    for (const GaugeReading& gauge : gauges) all.insert(all.end(), {gauge.depth, gauge.level});
  }
  for (const FinalCell& cell : kept.cells) {
    all.insert(all.end(), {cell.bed, cell.depth, cell.greatest_depth, cell.arrival_time});
  }
  return all;
}

void expect_serial_results(const Problem& problem, const char* shape, Rhythm rhythm, bool replay) {
  SCOPED_TRACE(testing::Message() << shape << ", every " << rhythm.exchange_every << ", slack "
                                  << rhythm.slack);
  Kept expected = room_for(problem);
  KeptResults collector(problem, expected);
  const std::string digest = digest_line(run_serial(problem, &collector).digest);

  Kept kept = room_for(problem);
  const auto program = [&](polder::Job& job) {
    run_forecast(job, problem, rhythm,
                 [&] { return std::make_unique<KeptResults>(problem, kept); });
  };
  std::unique_ptr<polder::testing::Hub> hub;
  if (replay) {
    hub = polder::testing::run_and_replay(shape, program);
  } else {
    hub = std::make_unique<polder::testing::Hub>(shape);
    hub->save_every.clear();
    ASSERT_EQ(hub->run(program), "");
  }
  ASSERT_FALSE(hub->lines.empty());
  EXPECT_EQ(hub->lines.back(), digest);
  EXPECT_TRUE(numbers_of(kept) == numbers_of(expected));
}

TEST(Forecast, HasTheSerialResultsForAnyCut) {
  Problem problem = crowded_basin(149, 173);
  problem.gauge_every = 1.75;
  for (const char* shape : {"1", "5", "2x3", "9x2", "2x2x4", "16x1"}) {
    for (const Rhythm rhythm : {Rhythm{1, 0}, {2, 1}, {13, 0}, {13, 5}, {37, 99}, {500, 150}}) {
      expect_serial_results(problem, shape, rhythm, false);
    }
  }
}

TEST(Forecast, HasTheSerialResultsWithBandsAndPanels) {
  Problem wide = puddles(197, 10'271, 29);  // in four panels, so that a seam's store is reused
  wide.gauge_every = 4.25;
  expect_serial_results(wide, "1", {500, 0}, false);
  expect_serial_results(wide, "2x2", {19, 9}, false);
  Problem square = crowded_basin(431, 61);
  square.gauge_every = 5.75;
  expect_serial_results(square, "4x1", {40, 21}, false);
  expect_serial_results(square, "9x2", {23, 7}, false);
}

// Lone drops wake and dry out chunks on both sides of every kind of seam.
TEST(Forecast, SkipsOnlyWhatIsDry) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    const auto draw = [&](int what, Index below) {
      return static_cast<Index>(mix(mix(seed) + what) % below);
    };
    Problem problem = puddles(100 + draw(0, 150), seed % 4 ? 150 + draw(1, 150) : 7000, 45);
    problem.rains.clear();
    problem.dry_depth = 0.05F;
    problem.initial_depth = field_of([seed](Index row, Index column) {
      return mix(mix(mix(seed) + row) + column) % 400 == 0 ? 0.6 : 0;
    });
    const char* shape = std::array{"2x1", "4x2", "9x1", "6x2"}[seed % 4];
    expect_serial_results(problem, shape, {1 + draw(2, 30), draw(3, 20)}, false);
  }
}

TEST(Forecast, ChoosesTheSameTimeStepsForAnyCut) {
  Problem problem = crowded_basin(41, 1500);
  problem.time_step.reset();
  expect_serial_results(problem, "3", {500, 150}, false);
  expect_serial_results(problem, "4x2", {7, 2}, false);
  expect_serial_results(problem, "2x2", {700, 9}, false);
}

TEST(Forecast, TakesAPeriodAgainWithAllItsResults) {
  Problem problem = crowded_basin(41, 600);
  problem.time_step.reset();
  problem.gauge_every = 7;
  problem.inflows[0].discharge = {{0, 60, 61}, {0, 0, 4000}};
  ASSERT_GT(run_serial(problem, nullptr).steps_taken_back, 32);
  expect_serial_results(problem, "3", {500, 150}, false);
  expect_serial_results(problem, "4x2", {7, 2}, false);
  problem.duration = 10;
  problem.inflows[0].discharge = {{0, 3, 4}, {0, 0, 40'000}};
  ASSERT_GT(run_serial(problem, nullptr).steps_taken_back, 0);
  expect_serial_results(problem, "2x1", {11, 2}, true);
}

TEST(Forecast, NeedsNoCellForEachWorker) {
  for (const Index cells : {1, 2, 5}) {
    expect_serial_results(crowded_basin(cells, 20), "4x6", {3, 1}, false);
  }
}

TEST(Forecast, GoesOnFromEverySave) {
  Problem problem = crowded_basin(60, 17);
  problem.gauge_every = 0.75;
  expect_serial_results(problem, "4x2", {7, 3}, true);
  problem.time_step.reset();
  expect_serial_results(problem, "2x2", {7, 3}, true);
}

TEST(Forecast, GoesOnFromEverySaveWithItsOwnGuess) {
  Problem problem = crowded_basin(60, 17);
  problem.wetness = nullptr;
  expect_serial_results(problem, "4x2", {7, 3}, true);
}

TEST(Forecast, GivesFewerCellsToWorkersWhoHaveWater) {
  Problem problem{.rows = 400, .columns = 40, .duration = 1, .time_step = 0.1};
  problem.bed = field_of([](Index row, Index) { return row < 100 ? -1 : 1; });
  problem.initial_level = 0;
  std::atomic<Index> first_strip_rows = 0;
  problem.bed = [&, bed = problem.bed](const Window& window, std::span<float> values) {
    if (window.top == 0 && window.size() > 1) first_strip_rows = window.rows();
    bed(window, values);
  };
  polder::testing::Hub hub("4");
  ASSERT_EQ(hub.run([&](polder::Job& job) { run_forecast(job, problem, {5, 0}, {}); }), "");
  EXPECT_NEAR(first_strip_rows, 47, 5);  // an even cut gives it 100
}

TEST(Forecast, SendsBordersOnlyBetweenEpochs) {
  const Problem problem = crowded_basin(60, 30);
  polder::testing::Hub hub("2x1");
  hub.save_every.clear();
  Kept kept = room_for(problem);
  const auto open = [&] { return std::make_unique<KeptResults>(problem, kept); };
  ASSERT_EQ(hub.run([&](polder::Job& job) { run_forecast(job, problem, {10, 3}, open); }), "");
  constexpr std::size_t kRingBytes = std::size_t{60} * 10 * Water::kPlaneCount * sizeof(float);
  int rings = 0;
  for (const auto& [round, message] : hub.workers[0].sent) {
    for (const polder::Parcel& parcel : message.parcels) {
      rings += polder::size_of(parcel.body) >= kRingBytes;
    }
  }
  EXPECT_EQ(rings, 2);
}

TEST(Forecast, GoesOnFromASaveInTheMiddleOfABatch) {
  Problem problem = puddles(199, 211, 19);
  problem.gauge_every = 3.25;
  expect_serial_results(problem, "2x2", {11, 5}, true);
}

}  // namespace
}  // namespace flood
