// toiler PLOT SECONDS FOLDER: ranks that work alone for so long, or hang.
// For "gated mount", SECONDS is the rank.
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <polder/polder.hpp>
#include <thread>

namespace {

using namespace std::chrono_literals;
using std::chrono::seconds;
using std::this_thread::sleep_for;

void toil(const polder::Job& job, seconds length) {
  std::fprintf(stderr, "rank %d toils\n", static_cast<int>(job.rank()));
  sleep_for(length);
}

// With closed boundaries, the last rank gets to its chore while the first is still at its own.
void toil_one_step_apart(polder::Job& job, seconds length) {
  const auto row = job.array<double>("row", {600}, {polder::halo(1), polder::Access::kClosed});
  for (auto& step : job.supersteps(20)) {
    if (job.rank() == 0 && step.number() == 5) toil(job, length);
    if (job.rank() == job.ranks() - 1 && step.number() == 6) toil(job, length);
    const auto next = step.overwrite(row);
    for (auto x = next.tile().begin[0]; x < next.tile().end[0]; ++x) next(x) = 1;
  }
}

void freeze_an_owner_and_read_it(polder::Job& job, const std::filesystem::path& folder) {
  constexpr polder::Index kCells = 4'000'000;
  const auto table =
      job.array<long>("table", {job.ranks() * kCells}, {{}, polder::Access::kOpenOnDemand});
  if (job.rank() == 2) std::ofstream(folder / "owner") << getpid();
  for (auto& step : job.supersteps(8)) {
    if (job.rank() == 0 && step.number() == 5) {
      sleep_for(700ms);  // so the owner is as a rule at the boundary
      pid_t owner = 0;
      std::ifstream(folder / "owner") >> owner;
      if (owner > 0 && create_directory(folder / "frozen")) kill(owner, SIGSTOP);
      job.print(std::to_string(step.get(table, 2 * kCells)));
      std::fputs("rank 0 has read\n", stderr);
    }
    const auto tile = step.overwrite(table);
    for (auto x = tile.tile().begin[0]; x < tile.tile().end[0]; ++x) tile(x) = step.number();
  }
}

// Only on the machine that first comes here.
void hang_on_a_dead_mount(const std::filesystem::path& folder) {
  const std::filesystem::path own = folder / "mount" / std::to_string(getppid());
  if (create_directory(folder / "mount")) create_directory(own);
  if (exists(own)) pause();
}

void replay_slowly_up_to_a_dead_mount(polder::Job& job, seconds length,
                                      const std::filesystem::path& folder) {
  const auto total = job.state<long>("steps");
  const polder::Index last = length / 100ms;
  for (auto& step : job.supersteps(last + 1)) {
    if (exists(folder / "mount")) sleep_for(100ms);
    if (job.rank() == 2 && step.number() == last) hang_on_a_dead_mount(folder);
    step.sum(total, 1L);
  }
}

}  // namespace

int main(int, char** words) {
  const std::string plot = words[1];
  const seconds length(std::stoi(words[2]));
  const std::filesystem::path folder = words[3];
  const rlimit no_core{};
  setrlimit(RLIMIT_CORE, &no_core);

  static bool hangs_at_exit = false;
  std::atexit([] {
    if (hangs_at_exit) pause();
  });

  polder::Job job;
  hangs_at_exit = plot == "exit" && job.rank() == 3 && create_directory(folder / "stuck");
  const auto total = job.state<long>("total");
  if (plot == "two") toil_one_step_apart(job, length);
  if (plot == "owner") freeze_an_owner_and_read_it(job, folder);
  if (plot == "mount") replay_slowly_up_to_a_dead_mount(job, length, folder);
  for (auto& step : job.supersteps(4)) {
    if (plot == "gated mount" && step.number() == 2) {
      while (!exists(folder / "go")) sleep_for(50ms);
      if (job.rank() == length.count()) hang_on_a_dead_mount(folder);
    }
    const bool is_due =
        plot == "every" || (step.number() == 2 && (plot == "once" || plot == "crash"));
    if (job.rank() == 0 && is_due) toil(job, length);
    if (job.rank() == 0 && is_due && plot == "crash") std::raise(SIGSEGV);
    const bool is_stuck = plot == "pod" && step.number() == 2 && job.rank() >= job.ranks() / 2;
    while (is_stuck && !exists(folder / "go")) sleep_for(50ms);
    step.sum(total, 1L);
  }
}
