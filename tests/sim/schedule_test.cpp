#include "schedule.hpp"

#include <gmock/gmock.h>

#include <thread>

#include "check/violation.hpp"
#include "scale/barrier_shapes.hpp"
#include "scale/scale.hpp"

namespace polder::sim {
namespace {

using testing::ContainsRegex;

// The full 10,000 are `polder-sim --count 10000`.
TEST(Schedules, KeepThePromises) {
  const Seeds seeds{.count = 500, .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) { return run_schedule(seed); });
  EXPECT_EQ(score.passed, seeds.count);
  for (const char* met :
       {"noted: rollback", "noted: halt", "resumed from a job save", "fault: crash in every pod",
        "fault: power cut", "fault: drain", "spilled a log", "sent a letter through a relay"}) {
    EXPECT_GT(score.coverage[met], 10) << met;
  }
  for (const char* met :
       {"hosts came late", "old disks came back", "cleared another job's disks",
        "moved to blank hosts with an archive", "fault: several drains", "fault: dead disk",
        "chose between two histories", "disks came back to a restored job's chain"}) {
    EXPECT_GT(score.coverage[met], 0) << met;
  }
}

TEST(Schedules, KeepThePromisesThroughBadLinksAndDisksInPodsOfOver16) {
  using enum FaultKind;
  constexpr std::size_t kEach = 4;
  std::vector<std::uint64_t> chosen;
  const std::array kinds{kBrokenLink, kSlowLinks, kHungDisk, kDeadDisk};
  for (const FaultKind kind : kinds) {
    const std::size_t enough = chosen.size() + kEach;
    for (std::uint64_t seed = 1; chosen.size() < enough; ++seed) {
      const Scenario scenario = random_scenario(seed);
      if (scenario.settings.shape.sizes.back() > 16 && scenario.faults.front().kind == kind)
        chosen.push_back(seed);
    }
  }
  const Seeds seeds{
      .first = 0, .count = chosen.size(), .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [&](std::uint64_t at) { return run_schedule(chosen[at]); });
  EXPECT_EQ(score.passed, seeds.count);
  for (const FaultKind kind : kinds)
    EXPECT_GT(score.coverage[fmt::format("fault: {}", name_of(kind))], 0) << name_of(kind);
}

// Half of all swaps are followed by a crash in their pod.
TEST(Schedules, KeepThePromisesWhileSlowMachinesAreSwapped) {
  const Seeds seeds{.count = 500, .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) {
    return run_schedule(seed, Verbosity::kSilent, Plant::kNone, {FaultKind::kSlowDown});
  });
  EXPECT_EQ(score.passed, seeds.count);
  EXPECT_GT(score.coverage["noted: slow"], 50);
}

TEST(Schedules, KeepThePromisesWhileMachinesFallSickAndFleetsShrink) {
  const Seeds seeds{.count = 200, .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) {
    return run_schedule(seed, Verbosity::kSilent, Plant::kNone,
                        {FaultKind::kSickMachine, FaultKind::kCrashNeighbours});
  });
  EXPECT_EQ(score.passed, seeds.count);
  EXPECT_GT(score.coverage["moved a sick machine's seats"], 50);
  EXPECT_GT(score.coverage["resumed short-handed"], 0);
}

TEST(Schedules, KeepThePromisesWhileSeveralMachinesAreDrained) {
  const Seeds seeds{.count = 500, .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) {
    return run_schedule(seed, Verbosity::kSilent, Plant::kNone, {FaultKind::kDrainSeveral});
  });
  EXPECT_EQ(score.passed, seeds.count);
  EXPECT_GT(score.coverage["fault: several drains"], 200);
}

// A schedule's own check lets a pod that has swapped restart any number of times.
TEST(Schedules, ASwapAloneCostsOneRestartAndNoRollback) {
  const Seeds seeds{.count = 1200, .processes = std::thread::hardware_concurrency()};
  Score score = try_seeds(seeds, [](std::uint64_t seed) {
    const std::vector favoured{FaultKind::kSlowDown};
    Coverage met = run_schedule(seed, Verbosity::kSilent, Plant::kNone, favoured);
    for (const auto& [name, kind] : kinds_by_name()) {
      if (kind > FaultKind::kSlowDown && met.contains("fault: " + name)) return Coverage{};
    }
    const std::size_t pods = random_scenario(seed, favoured).settings.shape.pod_count();
    require(met["noted: view"] <= pods + met["noted: slow"] &&
                met["noted: restart"] <= met["noted: slow"] && met["noted: rollback"] == 0,
            "{} swaps made {} restarts", met["noted: slow"], met["noted: restart"]);
    return met;
  });
  EXPECT_EQ(score.passed, seeds.count);
  EXPECT_GT(score.coverage["noted: slow"], 10);
}

TEST(Schedules, RepeatExactly) {
  const auto trace = [](std::uint64_t seed) {
    testing::internal::CaptureStdout();
    run_schedule(seed, Verbosity::kMessages);
    return testing::internal::GetCapturedStdout();
  };
  for (std::uint64_t seed = 1; seed <= 5; ++seed) EXPECT_TRUE(trace(seed) == trace(seed)) << seed;
}

TEST(Pool, CountsSeedsThatThrowOrDie) {
  const Score score = try_seeds({.count = 10, .processes = 2}, [](std::uint64_t seed) {
    if (seed == 3) throw Violation("as planned");
    if (seed == 6) raise(SIGKILL);
    return Coverage{{"sum", seed}};
  });
  EXPECT_EQ(score.passed, 8);
  EXPECT_EQ(score.failed, 2);
  EXPECT_EQ(score.coverage.at("sum"), 55 - 3 - 6);
}

// The bug may do its `harm` in a schedule before the check that is meant for it has had a chance.
std::string first_violation(Plant plant, const char* harm = nullptr,
                            const std::vector<FaultKind>& favoured = {}) {
  for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
    try {
      run_schedule(seed, Verbosity::kSilent, plant, favoured);
    } catch (const Violation& violation) {
      if (harm == nullptr || !testing::Value(violation.what(), ContainsRegex(harm)))
        return violation.what();
    }
  }
  return "none";
}

TEST(PlantedBug, SaveCountedBeforeItsCopyExists) {
  EXPECT_THAT(first_violation(Plant::kEarlyCount), ContainsRegex("lacks a copy"));
}

TEST(PlantedBug, FileCountedBeforeItIsSynced) {
  EXPECT_THAT(first_violation(Plant::kEarlySync), ContainsRegex("lacks a copy on disk"));
}

TEST(PlantedBug, EarlyTrim) {
  EXPECT_THAT(first_violation(Plant::kEarlyTrim), ContainsRegex("no progress|more than it can"));
}

TEST(PlantedBug, MissedDuplicate) {
  EXPECT_THAT(first_violation(Plant::kMissedDuplicate), ContainsRegex("wrong read"));
}

TEST(PlantedBug, StaleVersion) {
  EXPECT_THAT(first_violation(Plant::kStaleVersion), ContainsRegex("wrong read"));
}

TEST(PlantedBug, TwoCopiesInOneDomain) {
  EXPECT_THAT(first_violation(Plant::kSharedDomain, "lost both copies|leaves with a copy"),
              ContainsRegex("lacks a copy"));
}

TEST(PlantedBug, DrainedMachineLeavesBeforeItsFilesAreCopied) {
  EXPECT_THAT(first_violation(Plant::kEarlyLeave), ContainsRegex("leaves with a copy of job save"));
}

TEST(PlantedBug, AnotherJobsDiskIsTakenForBlank) {
  EXPECT_THAT(first_violation(Plant::kHiddenStranger), ContainsRegex("another job's save"));
}

TEST(PlantedBug, ResumeOverlooksTheJobSave) {
  EXPECT_THAT(first_violation(Plant::kHiddenSave), ContainsRegex("resumed from superstep"));
}

TEST(PlantedBug, ResumeKeepsLinesThatItMayContradict) {
  EXPECT_THAT(first_violation(Plant::kHiddenCauses), ContainsRegex("observed afresh|and again by"));
  EXPECT_THAT(first_violation(Plant::kEarlyCauses), ContainsRegex("its causes were on"));
}

TEST(PlantedBug, TwoHistoriesPassForOne) {
  EXPECT_THAT(first_violation(Plant::kHiddenFork),
              ContainsRegex("although a record names job save"));
}

TEST(PlantedBug, ResumeWithoutItsVoters) {
  EXPECT_THAT(first_violation(Plant::kEveryVote, "two sides could both resume",
                              {FaultKind::kCrashNeighbours, FaultKind::kCrashPod}),
              ContainsRegex("without most of its voters"));
}

TEST(Scale, FourTimesTheFleetCostsAMachineLittleMore) {
  const ScaleReport small_fleet = measure_scale(128, 1);
  const ScaleReport large_fleet = measure_scale(512, 1);
  EXPECT_LE(large_fleet.memory_bytes.mean, 1.6 * small_fleet.memory_bytes.mean);
  for (const std::size_t steady_or_job_save : {1, 2}) {
    const Phase& small = small_fleet.phases.at(steady_or_job_save);
    const Phase& large = large_fleet.phases.at(steady_or_job_save);
    EXPECT_LT(large.messages.mean, 1.5 * small.messages.mean) << small.name;
    EXPECT_LT(large.links.worst, 2 * small.links.worst) << small.name;
  }
}

TEST(Scale, AllToAllLinksAMachineOnlyToItsPodItsRowAndItsColumn) {
  const Phase steady = measure_scale(128, 1, Audience::kEverybody).phases.at(1);
  EXPECT_LT(steady.links.mean, kMachinesPerPod + 2 * 12);
}

TEST(Scale, OneHopSuitsASmallPodAndNotALargeOne) {
  const auto time = [](std::size_t machines, BarrierShape shape) {
    return time_barrier(machines, shape, 60us, 20, 1).median;
  };
  constexpr BarrierShape kOneHop{64, 1};
  constexpr BarrierShape kTree{4, 16};
  EXPECT_LT(time(8, kOneHop), time(8, kTree));
  EXPECT_GT(time(64, kOneHop), time(64, kTree));
}

}  // namespace
}  // namespace polder::sim
