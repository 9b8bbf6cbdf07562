// Too long for every run. They print the figures in journal/etcd.md:
//   control_tests --gtest_also_run_disabled_tests --gtest_filter='*Measure*'
#include <algorithm>

#include "fleet.hpp"

namespace polder::control {
namespace {

namespace fs = std::filesystem;

// The field with this number, from 1, in a file of /proc.
long process_field(pid_t pid, const char* file, int field) {
  std::ifstream in(fmt::format("/proc/{}/{}", pid, file));
  std::string word;
  while (field-- > 0) in >> word;
  return std::stol(word);
}

long cpu_milliseconds(pid_t pid) {
  return (process_field(pid, "stat", 14) + process_field(pid, "stat", 15)) * 1000 /
         ::sysconf(_SC_CLK_TCK);
}

long resident_megabytes(pid_t pid) {
  return process_field(pid, "statm", 2) * ::sysconf(_SC_PAGESIZE) >> 20;
}

long open_files(pid_t pid) {
  return std::distance(fs::directory_iterator(fmt::format("/proc/{}/fd", pid)), {});
}

std::uintmax_t megabytes_under(const fs::path& directory) {
  std::uintmax_t bytes = 0;
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file()) bytes += entry.file_size();
  }
  return bytes >> 20;
}

class DISABLED_Measure : public Fleet {
 protected:
  void report_idle_cpu() {
    const std::vector<pid_t> pids{::getpid(), etcd_pid(0), etcd_pid(1), etcd_pid(2)};
    std::vector<long> used;
    for (pid_t pid : pids) used.push_back(-cpu_milliseconds(pid));
    loop_.run_for(10s);
    for (std::size_t i = 0; i < pids.size(); ++i) used[i] += cpu_milliseconds(pids[i]);
    fmt::print("ms of CPU in 10 idle seconds (all agents, each etcd): {}\n", fmt::join(used, ", "));
  }
};

TEST_F(DISABLED_Measure, Idle) {
  start({0, 1, 2});
  choose({0, 1, 2});
  report_idle_cpu();
  step(0);
}

TEST_F(DISABLED_Measure, FiveHundredCrashes) {
  start({0, 1, 2, 3, 4});
  // Machine 4 is never lost, so that what it leaks shows.
  std::vector<int> others{0, 1, 2, 3};
  choose({0, 1, 4});
  std::vector<Duration> times;
  for (int crashes = 1; crashes <= 512; ++crashes) {
    std::swap(others[0], others[random_() % 2]);
    std::ranges::rotate(others, others.begin() + 1);
    const Time start_time = now();
    crash_and_wipe(others.back());
    step(4);
    choose({others[0], others[1], 4});
    times.push_back(now() - start_time);
    start({others.back()});
    if (crashes % 64 != 0) continue;
    std::ranges::sort(times);
    fmt::print(
        "{} crashes: whole again in {} ms (worst {}); etcd {} MB, {} files, {} MB of disk; "
        "agents {} MB, {} files\n",
        crashes, times[times.size() / 2] / 1ms, times.back() / 1ms, resident_megabytes(etcd_pid(4)),
        open_files(etcd_pid(4)), megabytes_under(directory(4)), resident_megabytes(::getpid()),
        open_files(::getpid()));
    times.clear();
  }
}

}  // namespace
}  // namespace polder::control
