// Tells when a later run of `polder check` will not end as the first did, as when its loop waits
// for a clock that each rollback sets back.
#pragma once

#include <fmt/core.h>

#include "cli/status/job_status.hpp"

namespace polder {

class RunLimits {
 public:
  // Of the first run: the ordinal of its last round, and how long it took.
  RunLimits(std::uint64_t last_ordinal, Duration took)
      : last_ordinal_(last_ordinal), longest_standstill_(kSlack + kMostSlowdown * took) {}

  // Why to give up on the run, in words that follow "the job".
  std::optional<std::string> operator()(const JobStatus& job) {
    std::vector<std::uint64_t> ordinals;
    for (const PodStatus& pod : job.pods) {
      ordinals.push_back(pod.position.ordinal());
      if (ordinals.back() > last_ordinal_ + kLastRounds)
        return "went on beyond the superstep at which it had ended before";
    }
    const Time now = Time::clock::now();
    if (std::exchange(ordinals_, ordinals) != ordinals) moved_ = now;
    if (now - moved_ < longest_standstill_) return std::nullopt;
    return fmt::format("stood still for {} s",
                       std::chrono::duration_cast<std::chrono::seconds>(now - moved_).count());
  }

 private:
  static constexpr std::uint64_t kLastRounds = 2;  // whose passing no worker reports
  static constexpr Duration kSlack = std::chrono::seconds(10);
  static constexpr int kMostSlowdown = 10;

  std::uint64_t last_ordinal_;
  Duration longest_standstill_;
  std::vector<std::uint64_t> ordinals_;  // by pod
  Time moved_ = Time::clock::now();
};

}  // namespace polder
