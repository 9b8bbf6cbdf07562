#include <fmt/core.h>
#include <malloc.h>
#include <sys/mman.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "scale/barrier_shapes.hpp"
#include "scale/roles.hpp"
#include "scale/scale.hpp"
#include "scale/storm.hpp"
#include "schedule.hpp"

namespace polder::sim {
namespace {

// Handing memory back to the system after each schedule would cost more than the schedule. Huge
// pages save a further sixth, and the allocator keeps this block for what follows.
void prepare_heap() {
  constexpr std::size_t kBytes = std::size_t{30} << 20;
  constexpr std::size_t kPageBytes = 4096;
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
  mallopt(M_MMAP_THRESHOLD, kBytes + 2 * kPageBytes);
  void* block = std::aligned_alloc(kPageBytes, kBytes);
  madvise(block, kBytes, MADV_HUGEPAGE);
  std::free(block);
}

int run_seeds(const Seeds& seeds, Verbosity verbosity, Plant plant,
              const std::vector<FaultKind>& favoured) {
  const Score score = try_seeds(
      seeds, [&](std::uint64_t seed) { return run_schedule(seed, verbosity, plant, favoured); });
  if (seeds.count > 1) {
    for (const auto& [name, count] : score.coverage) fmt::print("{:>10} {}\n", count, name);
  }
  fmt::print("{} schedules passed, {} failed\n", score.passed, score.failed);
  if (score.failed > 0 && verbosity == Verbosity::kSilent) {
    fmt::print("To see what happened in one: polder-sim --seed N --verbose\n");
  }
  return score.failed == 0 ? 0 : 1;
}

}  // namespace
}  // namespace polder::sim

int main(int argc, char** argv) try {
  using namespace polder::sim;
  CLI::App app("Runs Polder's protocol and worker library through seeded faults, on virtual time");
  Seeds seeds{.processes = std::thread::hardware_concurrency()};
  int verbosity = 0;
  Plant plant = Plant::kNone;
  app.add_option("--seed", seeds.first, "The first seed")->capture_default_str();
  app.add_option("--count", seeds.count, "How many seeds to run")->capture_default_str();
  app.add_option("--jobs", seeds.processes, "Processes at once")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", seeds.max_failures, "Stop after this many")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_flag("-v,--verbose", verbosity, "Trace events; twice, every message too");
  app.add_option("--plant", plant, "Plant a bug, to see it caught")
      ->transform(CLI::CheckedTransformer(plants_by_name()));
  std::vector<FaultKind> favoured;
  app.add_option("--favour", favoured, "Make most faults of these kinds")
      ->delimiter(',')
      ->transform(CLI::CheckedTransformer(kinds_by_name()));
  std::size_t machines = 0;
  app.add_option("--scale", machines, "Measure a fleet of this many machines, in pods of 64")
      ->check(CLI::Range(2 * kMachinesPerPod, 256 * kMachinesPerPod));
  bool all_to_all = false;
  app.add_flag("--all-to-all", all_to_all, "In that fleet, every worker sends to every other")
      ->needs("--scale");
  unsigned wake_ms = 0;
  app.add_option("--wake", wake_ms, "In that fleet, an idle link takes up to this long to wake")
      ->type_name("MILLISECONDS")
      ->needs("--scale");
  bool by_role = false;
  app.add_flag("--roles", by_role, "In that fleet, count each role's messages")->needs("--scale");
  std::optional<unsigned> storm_us;
  app.add_option("--storm", storm_us,
                 "Start that fleet with nine machines to a core, at this CPU cost a message")
      ->type_name("MICROSECONDS")
      ->needs("--scale");
  std::size_t crashes = 0;
  app.add_option("--crashes", crashes, "And then crash so many times")->needs("--storm");
  bool every_pod = false;
  app.add_flag("--every-pod", every_pod, "Or crash a machine in every pod at once")
      ->needs("--storm")
      ->excludes("--crashes");
  std::optional<unsigned> message_us;
  app.add_option("--barriers", message_us,
                 "Time the barrier's shapes, with this CPU cost a message")
      ->type_name("MICROSECONDS")
      ->check(CLI::Range(0, 200));
  CLI11_PARSE(app, argc, argv);

  if (message_us) {
    print_barrier_shapes(std::chrono::microseconds(*message_us), seeds.first);
    return 0;
  }
  machines -= machines % kMachinesPerPod;
  if (storm_us) {
    const StormReport report = run_storm({.machines = machines,
                                          .seed = seeds.first,
                                          .message_cpu = std::chrono::microseconds(*storm_us),
                                          .crashes = crashes,
                                          .hits_every_pod = every_pod});
    print(report);
    if (every_pod && !report.all_protected) return 1;
    return report.evicted_alive == 0 && report.all_step && report.ending.empty() ? 0 : 1;
  }
  if (by_role) {
    print(measure_roles(machines, seeds.first));
    return 0;
  }
  if (machines > 0) {
    print(measure_scale(machines, seeds.first,
                        all_to_all ? Audience::kEverybody : Audience::kNextPod,
                        std::chrono::milliseconds(wake_ms)));
    return 0;
  }

  prepare_heap();
  if (verbosity > 0) seeds.processes = 1;
  return run_seeds(seeds, static_cast<Verbosity>(std::min(verbosity, 2)), plant, favoured);
} catch (const std::exception& error) {
  fmt::print(stderr, "polder-sim: {}\n", error.what());
  return 1;
}
