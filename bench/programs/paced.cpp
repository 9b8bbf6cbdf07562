// The flood model's pattern of halos, exchanges and saves, on small tiles and with a sleep as the
// step. It lets one host run thousands of workers, and says nothing of a forecast's speed.
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <ctime>
#include <thread>

#include "common/hash.hpp"
#include "programs/program.hpp"

namespace bench {
namespace {

using polder::Index;

constexpr Index kRowsEach = 4;
constexpr Index kColumns = 64;
constexpr Index kSides = 4;
constexpr timespec kStepTime{.tv_nsec = 4'000'000};

struct Options {
  Index steps = 2000;
  Index exchange_every = 500;
  Index slack = 100;
  bool flat = false;
  bool wait_for_all = false;
};

class Paced {
 public:
  explicit Paced(polder::Job& job)
      : rows_(kRowsEach * job.pod().size()),
        cells_(strips(job, "cells", kColumns, {{1, 0}, {1, 0}})),
        ring_(strips(job, "ring", kSides, {})) {
    // Pods lie on a square that wraps around, and give each neighbour a column.
    const int pods = job.pod().count();
    const auto across = static_cast<int>(std::sqrt(pods));
    for (int pod = 0; pod < pods; ++pod) {
      for (Index side = 0; const int offset : {1, pods - 1, across, pods - across}) {
        const polder::Box<2> column{{0, side}, {rows_, side + 1}};
        job.transfer(0, cells_.part(pod, column), ring_.part((pod + offset) % pods, column));
        ++side;
      }
    }
  }

  void advance(const polder::Step& step) const {
    const auto old = step.read(cells_);
    const auto ring = step.read(ring_);
    const auto next = step.overwrite(cells_);
    for (Index row = old.tile().begin[0]; row < old.tile().end[0]; ++row) {
      for (Index column = 0; column < kColumns; ++column) {
        const std::uint64_t around = old(row - 1, column) + 3 * old(row + 1, column);
        next(row, column) = mix(old(row, column) + around + ring(row, column % kSides) +
                                step.rank() * kColumns + column);
      }
    }
    step.arrive();
    // Not sleep_for, whose way here leads over one more cold page.
    timespec left = kStepTime;
    while (::clock_nanosleep(CLOCK_MONOTONIC, 0, &left, &left) == EINTR) continue;
  }

  std::uint64_t digest(const polder::Step& step) const {
    const auto cells = step.read(cells_);
    std::uint64_t sum = 0;
    for (Index row = cells.tile().begin[0]; row < cells.tile().end[0]; ++row) {
      for (Index column = 0; column < kColumns; ++column) sum += cells(row, column);
    }
    return sum;
  }

 private:
  using Grid = polder::Array<std::uint64_t, 2>;

  Grid strips(polder::Job& job, const char* name, Index columns, const polder::Halo& halo) const {
    const auto layout = [&](int /*pod*/) {
      return polder::Layout<2>::strips({{0, 0}, {rows_, columns}}, job.pod().size());
    };
    return job.pod_array<std::uint64_t, 2>(name, layout, {halo, polder::Access::kClosed});
  }

  Index rows_;
  Grid cells_;
  Grid ring_;
};

// A timer interrupt for each sleep would take a sixth of a virtual machine's time. With slack, one
// ends several sleeps, none of them early. Such a crowd waits far longer for a core anyway.
void share_timer_interrupts(const polder::Job& job) {
  constexpr unsigned kCrowdOnCore = 64;
  constexpr unsigned long kSlackNanoseconds = 500'000;
  if (std::cmp_greater(job.group(0).size(), kCrowdOnCore * std::thread::hardware_concurrency())) {
    ::prctl(PR_SET_TIMERSLACK, kSlackNanoseconds);
  }
}

void run(polder::Job& job, const Options& options) {
  share_timer_interrupts(job);
  const Paced paced(job);
  const auto total = job.state<std::uint64_t>("total");
  const Index span = options.flat ? 1 : options.exchange_every;
  for (auto& epoch : job.supersteps((options.steps + span - 1) / span)) {
    const Index steps = std::min(span, options.steps - epoch.number() * span);
    const Index slack = std::min(options.slack, steps / 2);
    for (auto& step : epoch.pod().supersteps(steps - slack)) paced.advance(step);
    // A reduction makes every pod wait for all.
    if (options.flat || options.wait_for_all) epoch.max(total, 0);
    epoch.arrive();
    for (auto& step : epoch.pod().supersteps(slack)) paced.advance(step);
  }
  print_digest(job, total, [&](const polder::Step& step) { return paced.digest(step); });
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  CLI::App app("The flood model's boundaries, with a sleep as the step");
  bench::Options options;
  app.add_option("--steps", options.steps, "Steps of 4 ms");
  app.add_option("--exchange-every", options.exchange_every, "Steps between job boundaries")
      ->check(CLI::PositiveNumber);
  app.add_option("--slack", options.slack, "Steps between a job boundary's arrive and wait")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("--wait-for-all", options.wait_for_all,
               "At job boundaries, not just for neighbours");
  app.add_flag("--flat", options.flat, "A barrier of the whole job at every step");
  return bench::run_polder(app, argc, argv, [&](polder::Job& job) { bench::run(job, options); });
}
