// What a launcher can tell of the saved job before it starts a machine. A job on one host has its
// disks in m0, m1 and so on of --dir. A job on several has them in disk0, disk1 and so on of
// --scratch, which the launcher may or may not see.
#pragma once

#include "cli/launch/run_options.hpp"
#include "protocol/fingerprint.hpp"

namespace polder {

struct SavedDisks {
  unsigned machines = 0;  // of the last run. Zero if no unfinished job is known to have a save
  unsigned in_sight = 0;  // so many agents here would take every disk that has a part in the job

  // One of its files, within --dir, if it last ran on this host alone and no archive has it.
  std::filesystem::path local_file;

  std::optional<JobId> job;  // these three as in Claimant
  std::string former_owner;
  std::vector<JobId> discarded;
};

bool can_resume_from_archive(const RunOptions& options);

// Its program, arguments and shape.
Fingerprint command_of(const RunOptions& options);

// The name under which the hosts keep the disks of this job.
std::string disk_owner(const RunOptions& options);

// For a run on other hosts. Throws UsageError if they would not find the save under these names.
SavedDisks survey_disks(const RunOptions& options);

struct JobOnHosts {
  JobId job{};
  unsigned machines = 0;  // zero if there is nothing to resume
  std::string hosts;
  bool is_finished = false;
  std::string former_owner;  // these two only at an adoption
  std::vector<JobId> discarded;

  bool operator==(const JobOnHosts&) const = default;
};

// Only for a run that has started. Under --start-over it discards the job that was noted. Then, and
// at a finish, it empties the disks in --dir that no host has taken.
void note_job(const RunOptions& options, const JobOnHosts& now);

struct SavedElsewhere {
  JobId job{};
  std::string where;
  bool has_moved = false;  // it last ran on other hosts or in another folder than now
};

// If the command is to resume a job from the disks of its hosts.
std::optional<SavedElsewhere> saved_elsewhere(const RunOptions& options, const std::string& hosts);

// The last that has run on other hosts from that --dir, or zero if it is over.
std::optional<JobId> noted_job(const std::filesystem::path& directory);

// As in Settings. None unless the job last ran on other hosts.
decltype(Settings::reported_save) save_reported_by_hosts(const std::filesystem::path& directory);

// The archive's job, if the note or a disk in --dir shows that it has run from there.
std::optional<JobId> own_archived_job(const RunOptions& options);

// Those that a --start-over in --dir has discarded, or that this command's will.
std::vector<JobId> discarded_jobs(const RunOptions& options);

// Whether neither the command's --dir nor its flags say which job it means.
bool knows_of_no_job(const RunOptions& options);

// These rename the disks in --dir for the coming run. The first throws UsageError if the job's save
// is on other hosts. It returns what was noted of those, to be put back if the run is refused.
std::string keep_disks_here(const RunOptions& options);
void offer_disks_to_hosts(const std::filesystem::path& directory);

void put_note_back(const std::filesystem::path& directory, const std::string& note);

}  // namespace polder
