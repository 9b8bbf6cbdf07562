// Where a run's time went, put together from its status as it goes.
#pragma once

#include <deque>

#include "cli/status/status_json.hpp"
#include "cli/status/stencil_account.hpp"
#include "protocol/timer.hpp"

namespace polder {

// Named parts that add up to the total.
std::vector<std::pair<std::string, Duration>> activities(const TimeSpent& spent);

class TimeAccount {
 public:
  // Of the `workers` on this host.
  TimeAccount(WallTime began, std::size_t workers)
      : began_(began), now_(began), workers_(static_cast<Duration::rep>(workers)) {}

  // Call several times a second: an outage is measured to the gap between calls.
  void observe(const JobStatus& job, WallTime now);

  std::string summary() const;

  // In the Trace Event format, which Perfetto opens.
  Json trace(const std::deque<Json>& events) const;

 private:
  // From a pod's last progress before a rollback until it is past that position again.
  struct Outage {
    Pod pod{};
    WallTime stalled;
    WallTime detected;
    std::optional<WallTime> restored;
    std::optional<WallTime> replayed;
  };

  struct PodAccount {
    TimeSpent spent;
    std::uint32_t rollbacks = 0;
    std::uint64_t furthest = 0;  // ordinal
    WallTime advanced;
    std::optional<std::size_t> open_outage;
  };

  struct Sample {
    WallTime time;
    std::vector<TimeSpent> pods;
  };

  void follow(Pod pod, const PodStatus& status);
  void sample();
  std::string average_worker(Duration elapsed) const;
  std::array<std::pair<const char*, Duration>, 3> phases(const Outage& outage) const;
  void trace_shares(Json& events) const;
  double microseconds(WallTime time) const;

  WallTime began_;
  WallTime now_;
  Duration::rep workers_;
  std::optional<WallTime> started_;
  std::vector<PodAccount> pods_;
  std::map<MachineId, TimeSpent> counted_;
  StencilAccount stencil_;
  std::vector<Outage> outages_;
  std::vector<Sample> samples_;
  Duration sample_gap_ = std::chrono::seconds(1);
};

}  // namespace polder
