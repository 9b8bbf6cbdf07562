// Which job a command means, where its --dir alone cannot tell. A new --dir may be a new job, or
// may stand in for a folder that was lost with its launcher.
#pragma once

#include "cli/remote/fleet.hpp"
#include "cli/remote/survey.hpp"
#include "os/files/directory_lock.hpp"
#include "protocol/lifecycle/ownership.hpp"

namespace polder::remote {

Circumstances circumstances_of(const RunOptions& options);

// An unfinished job with a save, as one owner's disks have it. A copy of a job keeps its id.
struct SeenJob {
  std::string owner;
  Circumstances circumstances;  // of its last launch
  Past past;
  bool is_running = false;
  bool is_discarded = false;  // by a --start-over, since which it has not come back from an archive
  std::set<std::string> hosts;

  const DiskRecord& record() const { return *past.last; }
};

// The saved job that this command goes on with. Throws UsageError if one may or may not be meant.
std::optional<SeenJob> job_to_adopt(const Survey& survey, const RunOptions& options);

// The saved job that the run must not pass over, if the archive or a host is seen to have it. A
// --dir that knows of no job may become that of a saved one, and then the fleet is assembled anew.
// That takes the lock of --dir, unless the caller has it already.
// Throws UsageError if --dir knows of a save that these hosts would pass over.
std::optional<JobId> find_meant_job(const RunOptions& options, Fleet& fleet,
                                    std::optional<DirectoryLock>& lock);

// Asks the hosts, and adds a spare for each disk of the saved job that had no agent. False if none.
bool enlist_idle_disks(const RunOptions& options, Fleet& fleet);

// Asks the hosts, if need be, for ports that are free under Slurm and for their addresses on
// --network. Throws UsageError if one has none.
void find_ports_and_addresses(RunOptions& options, Fleet& fleet);

// Whether the archive or a host shows that the job has finished, or was given up.
bool is_seen_to_be_over(JobId job, const RunOptions& options, const Fleet& fleet);

}  // namespace polder::remote
