#include "os/process/cores.hpp"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <regex>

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
  static const std::regex kLine(R"(\d+:((?:\w+,)*cpu(?:,\w+)*)?:/(.*))");
  std::optional<double> least;
  std::ifstream groups(root / "proc/self/cgroup");
  std::smatch parts;
  for (std::string line; std::getline(groups, line);) {
    if (!std::regex_match(line, parts, kLine)) continue;
    const fs::path mount = root / "sys/fs/cgroup" / (parts[1].matched ? "cpu" : "");
    for (fs::path group = parts[2].str();; group = group.parent_path()) {
      if (const auto quota = quota_in(mount / group))
        least = std::min(least.value_or(*quota), *quota);
      if (group.empty()) break;
    }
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
