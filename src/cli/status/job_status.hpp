// One picture of a job, merged from the reports that its machines keep in a directory.
#pragma once

#include "agent/disk/folder.hpp"
#include "cli/status/machine_status.hpp"

namespace polder {

// It is unknown to a machine or a launcher that has lost touch with its job.
enum class JobState : std::uint8_t { kStarting, kRunning, kUnknown, kHalted, kFailed, kFinished };

struct JobStatus {
  JobState state{};
  std::optional<Ending> ending;
  Shape shape;
  std::optional<Superstep> resumed_from;
  Superstep superstep{};
  Superstep saved{};
  Superstep job_save{};
  // While it runs, the time since the stalest pod last saved, and since the last job save. Before
  // a run's first, since it began.
  std::optional<Duration> pod_save_age;
  std::optional<Duration> job_save_age;
  std::optional<Forecast> forecast;
  std::optional<ShownProgress> shown;  // the furthest
  std::vector<PodStatus> pods;
  std::vector<MachineStatus> machines;  // the dead too
  std::vector<Member> elsewhere;        // seated machines whose directories are on other hosts

  std::optional<JobId> id() const;  // none until a machine has reported its start
  bool has_ended() const { return state != JobState::kStarting && state != JobState::kRunning; }
};

// `is_local`: all machines of the job are in sight. `is_held`: a `polder run` has the directory.
JobStatus merge(std::vector<MachineStatus> machines, bool is_local, bool is_held);

// None if no job has run in this directory. A halted job names the job save that was last reported
// while a machine is still exiting, and afterwards the one that a resume will find.
std::optional<JobStatus> read_job_status(const std::filesystem::path& directory);

// For the user. Agents whose disk hangs cannot take back that the job is running, so their last
// word counts only for a time.
JobStatus doubt_old_reports(JobStatus job);

// Zero for a position that is not known yet.
Superstep superstep_at(const Position& position, Level level);

// Under --join, most machines hear of only a few pods.
inline bool is_known(const PodStatus& pod) { return !pod.view.seats.empty(); }

bool is_seated(const JobStatus& job, MachineId machine);

int exit_status(Outcome outcome);

}  // namespace polder
