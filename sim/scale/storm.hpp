// A start and some crashes on crowded hosts, where too many messages get live machines evicted.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "world/clock.hpp"

namespace polder::sim {

struct Storm {
  std::size_t machines = 0;  // in pods of 64. Nine share a core
  std::uint64_t seed = 1;
  Duration message_cpu = 200us;
  bool has_slow_cores = true;  // one in 150, and at least one, is three times as slow
  // From 30 s on, one silent crash comes every 3 s: of a member, a leader, two neighbours, and a
  // leader with a deputy and a member, in turn.
  std::size_t crashes = 0;
  bool hits_every_pod = false;  // instead, all at once. Every fourth pod loses its leader
};

struct StormReport {
  std::optional<Duration> plan;
  std::optional<Duration> all_led;        // when every leader had taken its seat
  std::optional<Duration> all_started;    // when every worker had been told to start
  std::optional<Duration> all_step;       // when every worker had passed the opening rounds
  std::optional<Duration> all_protected;  // after a crash in every pod
  std::size_t evicted_alive = 0;
  std::size_t leaders_evicted_alive = 0;
  std::vector<Duration> evictions;  // after the crash of each machine
  std::vector<Duration> restarts;   // after each crash in a pod
  double messages_per_second = 0;   // that a machine sends
  std::string ending;               // if the job came to one
};

StormReport run_storm(const Storm& storm);
void print(const StormReport& report);

}  // namespace polder::sim
