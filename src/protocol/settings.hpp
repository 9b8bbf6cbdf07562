#pragma once

#include <map>
#include <optional>

#include "model/shape.hpp"
#include "protocol/identity.hpp"

namespace polder {

// That a protected pod starts on: two for its copies, and a third to make a majority.
inline constexpr std::size_t kDomains = 3;

// By default. An array that is rewritten has a second buffer, and its next publication lies on two
// machines. See journal/open-array-memory.md.
inline constexpr std::uint64_t kStatesInLogBudget = 3;

// The first seats of a group exchange their subtotals directly. The others hang below them.
struct BarrierShape {
  std::size_t top_seats = 16;
  std::size_t fan_out = 16;
};

// The same on every machine of a run.
struct Settings {
  Shape shape;
  std::size_t machines = 1;  // agents, without spares; at least one for each pod
  bool lone = false;         // all agents share one host, so each keeps the only copy of its saves
  bool protect = true;
  std::map<Level, std::uint64_t> save_every;      // fixed intervals, in supersteps
  std::optional<std::uint64_t> log_budget_bytes;  // for each seat; by default, see log_budget()
  Duration cut_off = std::chrono::seconds(60);
  Duration dead_after = std::chrono::milliseconds(700);     // of silence
  Duration expected_crash_gap = std::chrono::seconds(200);  // in the whole fleet, until measured
  // The least time for which a machine is slow before a spare takes over. None: it never does.
  std::optional<Duration> slow_after = std::chrono::seconds(3);
  // The least time for which a worker keeps others waiting before it counts as hung. None: never.
  std::optional<Duration> hung_after = std::chrono::minutes(2);
  bool resumes_by_itself = false;       // after a halt, by --resume-attempts
  bool start_over = false;              // ignore job saves
  bool accept_changed_program = false;  // resume although the program or its scripts differ
  bool accept_changed_inputs = false;   // or its settings and other data files
  bool without_majority = false;        // resume although half the voters or more are absent
  bool accept_older_save = false;       // or although parts of the job save are
  bool accept_incomplete_save = false;  // or although an earlier release left values out of it
  std::string resume_from;              // the run to go on from, if the job has several histories
  bool has_every_disk = false;          // all the job's disks are on this host, so none can be late
  // The job that this very command has run, or is to begin. `start_over` spares it.
  std::optional<JobId> own_job;
  // One that the launcher's --dir has run. `start_over` discards it even if no disk has it.
  // Without that flag, a host or the archive is known to have it, so the run waits for its record.
  std::optional<JobId> former_job;
  // A message takes no more observed values once it has this many bytes of them.
  std::size_t observed_part_bytes = std::size_t{256} << 10;

  std::optional<std::pair<JobId, std::uint64_t>> first_run;  // of this command, once that is over
  // The last job save that the launcher has heard of from other hosts. No resume goes behind it.
  std::optional<std::pair<JobId, Superstep>> reported_save;
  BarrierShape barrier;
  std::optional<std::size_t> watched_pods;       // overrides the function of that name
  std::optional<std::size_t> most_direct_seats;  // overrides the Router's own limit
  bool crowded = false;                          // this host has more workers than cores
  bool delivers_results = false;  // this host's result files are copied to the launcher's
  // Above 1, all machines share one host that has far more workers than cores. An agent there may
  // wait long for a core, so it does its chores that many times less often.
  unsigned overload = 1;
};

// The user's, or else one that suits a seat with that state, and that much sent in a round.
std::uint64_t log_budget(const Settings& settings, std::uint64_t state_bytes = 0,
                         std::uint64_t sent_bytes = 0);

// How many pods every machine knows: enough to hold the keepers.
std::size_t watched_pods(const Settings& settings);

// How long a link may take to carry its first message, or its first after a long rest. Address
// caches and tunnels wake slowly when many machines dial at once, so it grows with the fleet.
Duration wake_time(const Settings& settings);

// For one host that runs all these workers.
unsigned overload_of(std::size_t workers, std::size_t cores);
inline constexpr unsigned kMaxOverload = 4;

// Throws UsageError if the shape cannot be seated and protected on that many machines.
void check(const Settings& settings);

}  // namespace polder
