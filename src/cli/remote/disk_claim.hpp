// Chooses an agent's folder: disk0, disk1 and so on, in a folder that hosts may or may not share.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace polder::remote {

struct Claimant {
  std::string owner;  // the launcher's --dir, as seen from the scratch folder
  std::string run;
  std::string machine;
};

// The worthiest of the owner's that is free. So each finds an agent again in a resume, in whatever
// order the hosts are named. Within a run, a folder stays with the machine that took it. Throws
// UsageError if an earlier run is alive in one. Folders of unfinished jobs and of other users are
// passed over.
std::filesystem::path claim_disk(const std::filesystem::path& scratch, const Claimant& claimant);

std::string owner_name(const std::filesystem::path& directory,
                       const std::filesystem::path& scratch);

// With those that may be anybody's, as they were used without an owner.
std::vector<std::filesystem::path> disks_of(const std::filesystem::path& scratch,
                                            const std::string& owner);

// The --dir of each job that has an unfinished save there and does not run, but for the owner's.
std::set<std::filesystem::path> other_saved_jobs(const std::filesystem::path& scratch,
                                                 const std::string& owner);

// Those of the latest run come first, and among them those that had a seat.
void sort_by_worth(std::vector<std::filesystem::path>& disks);

// Unless it has one.
void give_to_owner(const std::filesystem::path& disk, const std::string& owner);

// For disks that pass between a job on one host and a job on several.
void drop_claims(const std::filesystem::path& disk);
bool has_had_a_relay(const std::filesystem::path& disk);

}  // namespace polder::remote
