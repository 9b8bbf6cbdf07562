// From when to when the latest job of a --dir has been on this host. Every relay notes it, since
// `--collect` may first be given at a resume.
#pragma once

#include "agent/disk/lock.hpp"
#include "cli/folder_listing.hpp"
#include "cli/remote/transport/messages.hpp"

namespace polder::remote {

struct Stay {
  JobId job{};
  std::string run;  // its latest here
  FileTime since;
  FileTime until = FileTime::max();
  POLDER_FIELDS(job, run, since, until)
};

DirectoryLock await_lock(const std::filesystem::path& directory);

// A file name, which is the same however the path is spelt.
std::string key_of_folder(const std::filesystem::path& folder);

// In the scratch folder, and of this user, host and --dir alone.
std::filesystem::path collecting_folder(const Order& order);

// Copies the latest of the job's under a former --dir there. The caller locks the parent folder.
void inherit_collecting_folder(const Order& order);

// A run does not need the note, so these ignore failures.
std::optional<Stay> read_stay(const Order& order);
void note_arrival(const Order& order, JobId job, FileTime agent_began);
void note_departure(const Order& order, bool had_arrived);

// Of the job of that stay. These ignore failures too.
std::optional<HostRoster> read_roster(const Order& order);
void keep_roster(const Order& order, const HostRoster& roster);

// After this, no worker of that job wrote on this host, even if it crashed. The end of time if that
// is unknown, as when the disks of the run that `began` then are gone. Call it before an agent
// starts.
FileTime end_of_work(const Order& order, FileTime began);

}  // namespace polder::remote
