// The launcher's part in `--collect`: it tells its stand-ins the job, and judges in the end whether
// all results are here.
#pragma once

#include <thread>

#include "cli/launch/run_options.hpp"
#include "cli/remote/results/launcher_manifest.hpp"
#include "cli/status/job_status.hpp"

namespace polder::remote {

// For every run over ssh or Slurm, since a later one may collect what it has left on its hosts.
void note_run(const RunOptions& options, JobRun job);

class LauncherResults {
 public:
  LauncherResults(const RunOptions& options, std::string launch);

  void follow(const JobStatus& status);

  // Once the job has finished and the stand-ins have ended: what is amiss, or nothing.
  std::string find_fault() const;

  // If nothing is: removes the subfolders that the program has marked as of use only until then.
  // Hosts that wrote them may be gone, so none can say so.
  void remove_interim_folders() const;

 private:
  void keep_stays() const;  // in --dir, since the program may remove the collected folder
  std::set<std::uint64_t> runs_apart(JobRun job, const std::vector<results::Stay>& stays) const;

  const RunOptions& options_;
  std::string launch_;
  std::optional<JobRun> job_;
  std::jthread settling_;
};

// For a stand-in of the launcher with that --dir.
std::optional<JobRun> job_of_launch(const std::filesystem::path& directory,
                                    const std::string& launch);

// The run has a host with a folder of its own. --dir and the archive note that too, so that the
// loss of the collected folder cannot hide it. A job needs none of them, so this ignores failures.
void note_run_apart(const std::filesystem::path& directory, const std::filesystem::path& archive,
                    const std::filesystem::path& collect, JobRun job);

}  // namespace polder::remote
