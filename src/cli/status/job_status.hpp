// One picture of a job, merged from the reports that its machines keep in a directory.
#pragma once

#include "agent/disk/folder.hpp"
#include "agent/output/report.hpp"

namespace polder {

enum class JobState : std::uint8_t { kStarting, kRunning, kHalted, kFailed, kFinished };

struct MachineStatus {
  std::filesystem::path directory;
  AgentReport report;
  bool present = false;  // its agent exists, and has not left
  bool paused = false;   // by a signal
  bool exiting = false;  // it has left or was killed, but may still write to its disk
  bool live = false;     // present, and neither evicted nor a spare that stays paused
};

struct JobStatus {
  JobState state{};
  std::optional<Ending> ending;
  Shape shape;
  std::optional<Superstep> resumed_from;
  Superstep superstep{};
  Superstep saved{};
  Superstep job_save{};
  std::optional<Forecast> forecast;
  std::optional<ShownProgress> shown;  // the furthest
  std::vector<PodStatus> pods;
  std::vector<MachineStatus> machines;  // the dead too
  std::vector<Member> elsewhere;        // seated machines whose directories are on other hosts

  bool has_ended() const { return state != JobState::kStarting && state != JobState::kRunning; }
};

// `is_local`: all machines of the job are in sight. `is_held`: a `polder run` has the directory.
JobStatus merge(std::vector<MachineStatus> machines, bool is_local, bool is_held);

// None if no job has run in this directory. A halted job names the job save that was last reported
// while a machine is still exiting, and afterwards the one that a resume will find.
std::optional<JobStatus> read_job_status(const std::filesystem::path& directory);

// Zero for a position that is not known yet.
Superstep superstep_at(const Position& position, Level level);

// Whether a job that has ended should wait for this machine, before it says what is left.
bool is_winding_up(const MachineStatus& machine);

// And whether for as long as a slow reader takes.
bool is_still_writing(const MachineStatus& machine);

bool is_seated(const JobStatus& job, MachineId machine);

// Who holds the job up: pods that others wait for at a boundary, and ranks that their pod has been
// waiting for a while.
struct Laggards {
  std::vector<Pod> pods;
  std::vector<Rank> ranks;
};
Laggards laggards_of(const JobStatus& job);

int exit_status(Outcome outcome);

}  // namespace polder
