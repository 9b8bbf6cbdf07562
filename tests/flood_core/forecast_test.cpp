// Whole forecasts on workers that are threads, each of which is then replayed from its saves.
#include "cluster/forecast.hpp"

#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "../worker/hub.hpp"
#include "core/digest.hpp"
#include "core/mix.hpp"
#include "core/serial.hpp"
#include "kept_forecast.hpp"
#include "problems.hpp"

namespace flood {
namespace {

void expect_serial_results(const Problem& problem, const char* shape, std::optional<Index> every,
                           bool replay) {
  SCOPED_TRACE(testing::Message() << shape << ", every " << every.value_or(0));
  Kept expected = room_for(problem);
  KeptResults collector(problem, expected);
  const std::string digest = digest_line(run_serial(problem, &collector).digest);

  Kept kept = room_for(problem);
  const auto program = [&](polder::Job& job) {
    run_forecast(job, commission(problem, every, kept));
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

// The larger grid takes the editor several turns.
TEST(Forecast, ResultsReachTheEditorThroughOneWorkerOfEachPod) {
  for (const auto& [side, is_shared] : {std::pair(600, true), {600, false}, {1500, false}}) {
    Problem problem = crowded_basin(side, side);
    problem.duration = 2 * problem.time_step.value();
    Kept expected = room_for(problem);
    KeptResults collector(problem, expected);
    run_serial(problem, &collector);

    Kept kept = room_for(problem);
    kept.is_shared = is_shared;
    polder::testing::Hub hub("9x4");
    hub.save_every.clear();
    ASSERT_EQ(hub.run([&](polder::Job& job) { run_forecast(job, commission(problem, 2, kept)); }),
              "");
    EXPECT_TRUE(numbers_of(kept) == numbers_of(expected));
    std::set<polder::Rank> senders;
    for (const auto& [round, delivery] : hub.workers[0].delivered) {
      for (const auto& parcel : delivery.parcels) senders.insert(parcel.from);
    }
    const std::size_t most_neighbours = 8;
    EXPECT_LE(senders.size(), 3 + 8 + most_neighbours);
  }
}

TEST(Forecast, WritesThroughTheEditorAgainFromEverySave) {
  Problem problem = crowded_basin(40, 1100);
  problem.duration = 2 * problem.time_step.value();
  Kept kept = room_for(problem);
  kept.is_shared = false;
  const auto open = [&] { return std::make_unique<KeptResults>(problem, kept); };
  polder::testing::run_and_replay(
      "2x2", [&](polder::Job& job) { run_forecast(job, commission(problem, 2, kept)); });
  const std::vector<double> found = numbers_of(kept);
  run_serial(problem, open().get());
  EXPECT_TRUE(found == numbers_of(kept));
}

TEST(Forecast, OnlyOneWorkerOfEachMachineReadsTheProblem) {
  Problem problem = crowded_basin(60, 70);
  problem.time_step.reset();
  problem.hazard = Hazard::kRating;
  problem.records.peak_time = problem.records.time_flooded = true;
  Kept expected = room_for(problem);
  KeptResults collector(problem, expected);
  run_serial(problem, &collector);

  Kept kept = room_for(problem);
  polder::testing::Hub hub("2x3");
  hub.seat_starts = {polder::Rank{0}, polder::Rank{3}};
  std::array<bool, 6> has_read{};
  const auto program = [&](polder::Job& job) {
    Commission watched = commission(problem, {}, kept);
    watched.problem = [&]() -> const Problem& {
      has_read.at(job.rank()) = true;
      return problem;
    };
    run_forecast(job, watched);
  };
  ASSERT_EQ(hub.run(program), "");
  EXPECT_TRUE(numbers_of(kept) == numbers_of(expected));
  EXPECT_THAT(has_read, testing::ElementsAre(true, false, false, true, false, false));
}

TEST(Forecast, HasTheSerialResultsForAnyCut) {
  Problem problem = crowded_basin(149, 173);
  problem.gauge_every = 1.75;
  for (const char* shape : {"1", "5", "2x3", "9x2", "2x2x4", "16x1"}) {
    expect_serial_results(problem, shape, std::nullopt, false);
    for (const Index every : {1, 13, 500}) expect_serial_results(problem, shape, every, false);
  }
}

TEST(Forecast, HasTheSerialResultsWhereDeepWaterTakesShortSteps) {
  Problem problem = with_warnings(with_weather(bay_with_deeps()));
  problem.duration = 400;
  problem.gauge_every = 70;
  problem.outflows = {Edge::kSouth};
  problem.outflows[0].slope = 1e-6F;
  ASSERT_LT(run_serial(problem, nullptr).steps, 400);
  for (const char* shape : {"1", "2x3", "9x2"})
    expect_serial_results(problem, shape, std::nullopt, false);
  expect_serial_results(problem, "4x1", 40, false);
  problem.duration = 12;
  expect_serial_results(problem, "2x1", 40, true);
}

TEST(Forecast, HasTheSerialResultsWithASurgeAndStructures) {
  Problem problem = with_structures(with_surge(bay_with_deeps()));
  problem.duration = 400;
  problem.gauge_every = 70;
  problem.inflows = {{{{44, 44, 46, 46}}, Series{{200, 201, 210}, {0, 3000, 0}}}};
  const Summary serial = run_serial(problem, nullptr);
  ASSERT_LT(serial.steps, 500);
  ASSERT_GT(serial.steps_taken_back, 0);
  for (const char* shape : {"1", "2x3", "9x2"})
    expect_serial_results(problem, shape, std::nullopt, false);
  problem.duration = 12;
  expect_serial_results(problem, "2x1", 40, true);
  problem.duration = 50;
  problem.time_step = 0.15;
  expect_serial_results(problem, "4x2", 7, false);
}

TEST(Forecast, HasTheSerialResultsInManyTiles) {
  Problem wide = puddles(197, 10'271, 29);
  wide.gauge_every = 4.25;
  expect_serial_results(wide, "1", 500, false);
  expect_serial_results(wide, "2x2", 19, false);
  Problem square = crowded_basin(431, 61);
  square.gauge_every = 5.75;
  expect_serial_results(square, "4x1", 40, false);
  expect_serial_results(square, "9x2", 23, false);
}

// Lone drops wake and dry out blocks on both sides of every cut.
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
    expect_serial_results(problem, shape, 1 + draw(2, 30), false);
  }
}

TEST(Forecast, ChoosesTheSameTimeStepsForAnyCut) {
  Problem problem = crowded_basin(41, 1500);
  problem.time_step.reset();
  expect_serial_results(problem, "3", 500, false);
  expect_serial_results(problem, "4x2", 7, false);
  expect_serial_results(problem, "2x2", 700, false);
}

TEST(Forecast, TakesAPeriodAgainWithAllItsResults) {
  Problem problem = crowded_basin(41, 600);
  problem.time_step.reset();
  problem.gauge_every = 7;
  problem.inflows[0].discharge = {{0, 60, 61}, {0, 0, 20'000}};
  ASSERT_GT(run_serial(problem, nullptr).steps_taken_back, 32);
  expect_serial_results(problem, "3", 500, false);
  expect_serial_results(problem, "4x2", 7, false);
  problem.duration = 10;
  problem.inflows[0].discharge = {{0, 3, 4}, {0, 0, 40'000}};
  ASSERT_GT(run_serial(problem, nullptr).steps_taken_back, 0);
  expect_serial_results(problem, "2x1", 11, true);
}

TEST(Forecast, HasTheSerialWarnings) {
  Problem problem = with_warnings(crowded_basin(97, 173));
  problem.gauge_every = 1.75;
  for (const char* shape : {"1", "9x2", "2x2x4"}) expect_serial_results(problem, shape, 13, false);
  problem = with_warnings(crowded_basin(41, 40));
  problem.gauge_every = 1.75;
  problem.time_step.reset();
  problem.inflows[0].discharge = {{0, 3, 4}, {0, 0, 40'000}};
  ASSERT_GT(run_serial(problem, nullptr).steps_taken_back, 0);
  expect_serial_results(problem, "2x1", 11, true);
}

TEST(Forecast, HasTheSerialWeather) {
  const Problem problem = with_weather(puddles(70, 1500, 90));
  for (const char* shape : {"1", "9x2"}) expect_serial_results(problem, shape, 13, false);
  expect_serial_results(with_weather(crowded_basin(60, 17)), "4x2", 7, true);
}

TEST(Forecast, NeedsNoCellForEachWorker) {
  for (const Index cells : {1, 2, 5}) {
    expect_serial_results(crowded_basin(cells, 20), "4x6", 3, false);
  }
}

TEST(Forecast, GoesOnFromEverySave) {
  Problem problem = crowded_basin(60, 17);
  problem.gauge_every = 0.75;
  expect_serial_results(problem, "4x2", 7, true);
  problem.time_step.reset();
  expect_serial_results(problem, "2x2", 7, true);
}

TEST(Forecast, GoesOnFromASaveAmongPuddles) {
  Problem problem = puddles(199, 211, 19);
  problem.gauge_every = 3.25;
  expect_serial_results(problem, "2x2", 11, true);
}

// The old end lies within a step.
TEST(Forecast, HasTheBitsOfALongOneThoughItIsLengthenedInItsLastPeriod) {
  Problem problem = crowded_basin(41, 100);
  const double step = problem.time_step.value();
  problem.gauge_every = 16 * step;
  problem.duration = 60 * step;
  const std::uint64_t expected = run_serial(problem, nullptr).digest;

  problem.duration = 20.5 * step;
  const auto duration = [=](double now, double) {
    return Series::constant((now > 0 ? 60 : 20.5) * step);
  };
  problem.feeds = {{"duration", duration}};
  EXPECT_EQ(run_serial(problem, nullptr).digest, expected);
  expect_serial_results(problem, "2x2", 12, true);
}

TEST(Forecast, IsNotLengthenedAfterItsLastGivenStep) {
  Problem problem = crowded_basin(41, 100);
  const double end = 20.5 * problem.time_step.value();
  problem.duration = end;
  const std::uint64_t expected = run_serial(problem, nullptr).digest;

  const auto duration = [=](double now, double) {
    return Series::constant(now < end ? end : 3 * end);
  };
  problem.feeds = {{"duration", duration}};
  EXPECT_EQ(run_serial(problem, nullptr).digest, expected);
  expect_serial_results(problem, "2x2", 12, true);
}

// The run ends between two reports, and is lengthened there.
TEST(Forecast, GoesOnFromEverySaveAmongUpdatesAndResultsSoFar) {
  Problem problem = crowded_basin(41, 100);
  problem.time_step.reset();
  problem.duration = 23;
  problem.gauge_every = 5;
  problem.rains[0].rate.feed = 1;
  const auto duration = [](double now, double) { return Series::constant(now < 23 ? 23 : 40); };
  const auto rain = [](double now, double) { return Series{{now}, {1e-5 * (1 + now)}}; };
  problem.feeds = {{"duration", duration}, {"rain", rain}};
  Kept expected = room_for(problem);
  KeptResults collector(problem, expected);
  const std::string digest = digest_line(run_serial(problem, &collector).digest);
  ASSERT_EQ(expected.reports.size(), 9);
  EXPECT_EQ(expected.reports[5].time, 25);

  std::once_flag has_slept;
  problem.feeds[0].read = [&](double now, double asked) {
    const auto until_rasters_are_due = [] { std::this_thread::sleep_for(std::chrono::seconds(3)); };
    if (now > 0) std::call_once(has_slept, until_rasters_are_due);
    return duration(now, asked);
  };
  Kept kept = room_for(problem);
  Kept so_far = room_for(problem);
  const auto hub = polder::testing::run_and_replay("2x2", [&](polder::Job& job) {
    KeptBulletins bulletins(problem, so_far);
    Commission with_bulletins = commission(problem, 40, kept);
    with_bulletins.bulletins = [&]() -> Bulletins& { return bulletins; };
    run_forecast(job, with_bulletins);
  });
  ASSERT_FALSE(hub->lines.empty());
  EXPECT_EQ(hub->lines.back(), digest);
  EXPECT_TRUE(numbers_of(kept) == numbers_of(expected));
  ASSERT_THAT(so_far.reports.size(), testing::AllOf(testing::Gt(1), testing::Lt(9)));
  EXPECT_EQ(so_far.reports.back().balance.stored,
            expected.reports[so_far.reports.size() - 1].balance.stored);
}

}  // namespace
}  // namespace flood
