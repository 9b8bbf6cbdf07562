// Shows a running job to the person who started it. It sees only what `polder status` sees.
#pragma once

#include <fstream>
#include <mutex>
#include <thread>

#include "cli/launch/run_options.hpp"
#include "cli/status/page.hpp"
#include "cli/status/time_account.hpp"

namespace polder {

class ProgressDisplay {
 public:
  // Throws UsageError now if the page cannot be served or the trace cannot be written.
  ProgressDisplay(const RunOptions& options, const Settings& settings);

  // Shows progress and hints, from a thread of its own.
  void start();

  // From a launcher that knows it, so that no folder need be read. None if it no longer does.
  void take(std::optional<JobStatus> job);

  // Gives the summary and the trace, if they were asked for.
  void finish();

 private:
  void look();

  const RunOptions& options_;
  std::optional<StatusPage> page_;
  std::ofstream trace_;
  TimeAccount account_;
  Superstep expected_origin_{};  // until the run has begun
  std::set<std::string> hints_shown_;
  std::mutex mutex_;
  std::optional<JobStatus> given_;  // under the mutex
  std::jthread thread_;
};

}  // namespace polder
