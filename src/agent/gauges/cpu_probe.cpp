#include "agent/gauges/cpu_probe.hpp"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <numeric>
#include <vector>

#include "os/process/thread_time.hpp"

namespace polder {
namespace {

constexpr std::chrono::milliseconds kGap{100};
constexpr std::size_t kProbes = 40;
constexpr std::size_t kOutliers = 4;  // probe times that met an interrupt

// About 40 us of work that fills a core's arithmetic units, and so feels whatever shares them.
// Time on the processor counts, because this machine's own workers may interrupt it.
ProbeTime run_probe() {
  std::array<float, 1024> values{};
  const Duration start = thread_cpu_time();
  for (int round = 0; round < 400; ++round) {
    for (float& value : values) value = (value * 0.5F + 1) * 0.75F + 1;
    asm volatile("" : : "r"(values.data()) : "memory");
  }
  return std::chrono::duration_cast<ProbeTime>(thread_cpu_time() - start);
}

void move_to_next_core(const cpu_set_t& usable, int& core) {
  do core = (core + 1) % CPU_SETSIZE;
  while (!CPU_ISSET(core, &usable));
  cpu_set_t only{};
  CPU_SET(core, &only);
  ::sched_setaffinity(0, sizeof only, &only);
}

ProbeTime trimmed_mean(const std::deque<ProbeTime>& probe_times) {
  std::vector<ProbeTime> sorted(probe_times.begin(), probe_times.end());
  std::ranges::sort(sorted);
  sorted.resize(sorted.size() - kOutliers);
  return std::reduce(sorted.begin(), sorted.end()) / sorted.size();
}

}  // namespace

void CpuProbe::run(const std::stop_token& stop) {
  ::pthread_setname_np(::pthread_self(), "polder-probe");
  cpu_set_t usable;
  if (::sched_getaffinity(0, sizeof usable, &usable) != 0) return;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any sleep;
  std::deque<ProbeTime> probe_times;
  for (int core = -1; !sleep.wait_for(lock, stop, kGap, [&] { return stop.stop_requested(); });) {
    move_to_next_core(usable, core);
    probe_times.push_back(run_probe());
    if (probe_times.size() < kProbes) continue;
    probe_time_ = trimmed_mean(probe_times);
    probe_times.pop_front();
  }
}

}  // namespace polder
