// Measures how fast this machine's cores are, which changes with what shares them. It accuses no
// machine, but only tells whether one that others wait for is slow or has more work.
#pragma once

#include <atomic>
#include <thread>

#include "model/ids.hpp"

namespace polder {

class CpuProbe {
 public:
  CpuProbe() : thread_([this](const std::stop_token& stop) { run(stop); }) {}

  // The mean of the last few seconds, over all usable cores. Zero at first.
  ProbeTime probe_time() const { return probe_time_; }

 private:
  void run(const std::stop_token& stop);

  std::atomic<ProbeTime> probe_time_{};
  std::jthread thread_;
};

}  // namespace polder
