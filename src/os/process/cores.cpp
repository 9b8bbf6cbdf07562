#include "os/process/cores.hpp"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "os/process/control_groups.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

// No quota reads "max" in version 2 of control groups, and -1 in version 1.
std::optional<double> quota_in(const fs::path& folder) {
  double time = 0;
  double period = 0;
  if (!(std::ifstream(folder / "cpu.max") >> time >> period)) {
    std::ifstream(folder / "cpu.cfs_quota_us") >> time;
    std::ifstream(folder / "cpu.cfs_period_us") >> period;
  }
  return time > 0 && period > 0 ? std::optional(time / period) : std::nullopt;
}

}  // namespace

std::optional<double> cpu_quota(const fs::path& root) {
  std::optional<double> least;
  for (const fs::path& folder : control_group_folders("cpu", root)) {
    if (const auto quota = quota_in(folder)) least = std::min(least.value_or(*quota), *quota);
  }
  return least;
}

std::size_t usable_cores() {
  cpu_set_t set;
  const int cores = ::sched_getaffinity(0, sizeof set, &set) == 0 ? CPU_COUNT(&set) : CPU_SETSIZE;
  // Rounded down, as a thread that passes the quota stops all the others too.
  return static_cast<std::size_t>(
      std::clamp<double>(std::floor(cpu_quota().value_or(cores)), 1, cores));
}

}  // namespace polder
