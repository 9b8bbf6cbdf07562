// A job's runs form a chain, and a resume goes on from its tip. A run that began without seeing
// another, as after a restore, makes a second tip. Two tips are never merged, and never ranked:
// only the user knows which is meant. journal/one-chain.md has the reasons.
#pragma once

#include "protocol/messages/records.hpp"

namespace polder {

// The last run of one history.
struct Tip {
  // All that the records of this one run say. Its `ids` are the votes of all the job's disks.
  DiskRecord record;
  std::vector<std::string> hosts;  // that have such a record, or else the run's files
  bool is_archived = false;
  bool is_unrecorded = false;  // only its files are left, so its program is not known
};

using SeenRuns = std::map<std::uint64_t, Superstep>;  // with the last job save of each

struct JobChain {
  std::vector<Tip> tips;  // never empty
  SeenRuns runs;
};

// Of a job that has a record on one of the disks, or in the archive.
JobChain read_chain(JobId job, const std::vector<Volunteer>& disks);

// Whether a run that goes on from that record may use the file.
bool names_file(const DiskRecord& record, const SaveFile& file);

// Whether the run with that link has taken account of every save that the record names.
bool accounts_for(const ChainLink& link, const DiskRecord& record);

// For a plan that goes on from `parent`, and has its origins and its first mark.
ChainLink link_after(const DiskRecord& parent, const SeenRuns& runs, const Plan& plan);

// The id of the run with that link, which is above `latest_run`.
std::uint64_t name_run(const ChainLink& link, std::uint64_t latest_run, std::uint64_t random);

// What an agent tells the planner. Only founders and voters list all the runs that they follow.
Volunteer abridged(Volunteer volunteer);

}  // namespace polder
