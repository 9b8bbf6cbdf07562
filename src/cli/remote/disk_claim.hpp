// Chooses an agent's folder: disk0, disk1 and so on, in a folder that hosts may or may not share.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "protocol/messages/records.hpp"

namespace polder::remote {

inline constexpr const char* kClaims = "claim";     // a folder in each disk
inline constexpr std::size_t kMostJobsOver = 1024;  // that a disk remembers

// What a command says of the job that it means.
struct Intent {
  Fingerprint command;
  std::string resume_from;
  bool starts_over = false;
};

struct Claimant {
  std::string owner;  // the launcher's --dir, as seen from the scratch folder
  std::string run;
  std::string machine;
  std::optional<JobId> job;      // the owner's
  std::vector<JobId> discarded;  // by a --start-over that may not have reached this host
  Intent intent;
  std::string former_owner;  // from which it has adopted that job
};

// The worthiest of the owner's that is free. So each finds an agent again in a resume, in whatever
// order the hosts are named. Within a run, a folder stays with the machine that took it. Throws
// UsageError if an earlier run is alive in one. Folders of unfinished jobs and of other users are
// passed over.
std::filesystem::path claim_disk(const std::filesystem::path& scratch, const Claimant& claimant);

std::string owner_name(const std::filesystem::path& directory,
                       const std::filesystem::path& scratch);

std::filesystem::path directory_named(const std::string& owner,
                                      const std::filesystem::path& scratch);

// But for those of other users.
std::vector<std::filesystem::path> all_disks(const std::filesystem::path& scratch);

bool was_taken_by(const std::filesystem::path& disk, const std::string& run);

// Empty if it has none.
std::string owner_of(const std::filesystem::path& disk);

// Those that its record, or an earlier owner's, shows to be finished or discarded. Oldest first.
std::vector<JobId> jobs_over_on(const std::filesystem::path& disk, const DiskRecord& record);

// With those that may be anybody's, as they were used without an owner.
std::vector<std::filesystem::path> disks_of(const std::filesystem::path& scratch,
                                            const std::string& owner);

// The --dir of each job that has an unfinished save there and does not run, but for the owner's.
std::set<std::filesystem::path> other_saved_jobs(const std::filesystem::path& scratch,
                                                 const std::string& owner);

// As `worth_of` ranks them. Of disks with no owner, those that the command has run on come first.
// Throws UsageError if they hold two histories and the command chooses neither, since only the
// first few may get an agent.
void sort_by_worth(std::span<std::filesystem::path> disks, const Intent& intent);

// Unless it has one.
void give_to_owner(const std::filesystem::path& disk, const std::string& owner);

bool holds_one_of(const std::filesystem::path& disk, const std::vector<JobId>& jobs);

// Gives the owner those disks of its job that the former owner has, or that an adoption took from
// it. Any others with that job are a copy's.
void inherit_disks(const std::filesystem::path& scratch, const Claimant& claimant);

// Deletes its saves and its record.
void discard_job_on(const std::filesystem::path& disk);

// For disks that pass between a job on one host and a job on several.
void drop_claims(const std::filesystem::path& disk);
bool has_had_a_relay(const std::filesystem::path& disk);

}  // namespace polder::remote
