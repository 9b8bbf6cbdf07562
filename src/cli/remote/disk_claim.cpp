#include "cli/remote/disk_claim.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <map>

#include "agent/disk/lock.hpp"
#include "agent/disk/save_folder.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "disk";
constexpr const char* kRunPrefix = "run-";
constexpr const char* kClaims = "claim";
constexpr const char* kOwnerLink = "owner";

// Some shared file systems keep locks to each host, as BeeGFS does by default. But on all of them,
// only one host can make a directory.
bool take_for_run(const fs::path& claims, const std::string& run, std::string machine) {
  std::ranges::replace(machine, '/', '+');
  const fs::path token = claims / (kRunPrefix + run);
  if (!fs::create_directory(token)) return fs::exists(token / machine);
  fs::create_directory(token / machine);
  for (const fs::path& path : list_directory(claims)) {
    if (path != token && path.filename().native().starts_with(kRunPrefix)) fs::remove_all(path);
  }
  return true;
}

fs::path folder_at(const fs::path& scratch, unsigned number) {
  return scratch / fmt::format("{}{}", kPrefix, number);
}

std::vector<fs::path> all_disks(const fs::path& scratch) {
  std::map<unsigned, fs::path> numbered;
  for (const fs::path& path : list_directory(scratch)) {
    const std::string name = path.filename();
    unsigned number = 0;
    std::from_chars(name.data() + std::min(name.size(), kPrefix.size()), name.data() + name.size(),
                    number);
    if (name == folder_at(scratch, number).filename()) numbered[number] = path;
  }
  std::vector<fs::path> disks;
  for (const auto& [number, path] : numbered) disks.push_back(path);
  return disks;
}

// Empty if it has none.
std::string owner_of(const fs::path& folder) {
  std::error_code missing;
  return fs::read_symlink(folder / kClaims / kOwnerLink, missing);
}

bool is_halted(const fs::path& folder) {
  return !DirectoryLock::is_held(folder) && SaveFolder(folder).holds_anything() &&
         !read_record(folder).record.value_or(DiskRecord{}).finished;
}

bool has_finished(const fs::path& folder) {
  return !DirectoryLock::is_held(folder) &&
         read_record(folder).record.value_or(DiskRecord{}).finished;
}

// Whether it was nobody's or the owner's, and is now this machine's.
bool try_take(const fs::path& folder, const Claimant& claimant) {
  if (!is_free_for_a_machine(folder)) return false;
  mark_machine_folder(folder);
  give_to_owner(folder, claimant.owner);
  const fs::path claims = folder / kClaims;
  if (owner_of(folder) != claimant.owner) return false;
  const auto is_of_this_run = [&] { return fs::exists(claims / (kRunPrefix + claimant.run)); };
  if (!await_exit([&] { return !DirectoryLock::is_held(folder) || is_of_this_run(); })) {
    throw UsageError(fmt::format(
        "an earlier run of this job is still alive there. End it with `polder stop --dir {}` on "
        "that host",
        folder.string()));
  }
  // An agent of this run may have lost its relay.
  return !DirectoryLock::is_held(folder) && take_for_run(claims, claimant.run, claimant.machine);
}

// Its record would make the new owner's job pass for finished. A run frees it one relay at a time.
void free_finished(const fs::path& folder, const Claimant& claimant) {
  const fs::path turn = folder / kClaims / ("freeing-" + claimant.run);
  std::error_code lost;
  if (!fs::create_directory(turn, lost)) return;
  if (owner_of(folder) != claimant.owner && has_finished(folder)) {
    SaveFolder(folder).remove_all();
    fs::remove(folder / kRecordFile);
    fs::remove(folder / kClaims / kOwnerLink);
  }
  fs::remove(turn);
}

}  // namespace

std::string owner_name(const fs::path& directory, const fs::path& scratch) {
  const auto whole = [](const fs::path& path) {
    return fs::absolute(path / "").lexically_normal();
  };
  return whole(directory).lexically_relative(whole(scratch));
}

std::vector<fs::path> disks_of(const fs::path& scratch, const std::string& owner) {
  std::vector<fs::path> disks = all_disks(scratch);
  std::erase_if(disks, [&](const fs::path& disk) { return owner_of(disk) != owner; });
  return disks;
}

void sort_by_worth(std::vector<fs::path>& disks) {
  std::map<fs::path, std::tuple<std::uint64_t, bool, Superstep>> worth;
  for (const fs::path& disk : disks) {
    const DiskRecord record = read_record(disk).record.value_or(DiskRecord());
    worth[disk] = {record.run, !record.seats.empty(), record.job_save};
  }
  std::ranges::stable_sort(disks, std::greater(),
                           [&](const fs::path& disk) { return worth[disk]; });
}

void give_to_owner(const fs::path& disk, const std::string& owner) {
  fs::create_directories(disk / kClaims);
  std::error_code taken;
  fs::create_symlink(owner, disk / kClaims / kOwnerLink, taken);
  if (taken && taken != std::errc::file_exists)
    throw fs::filesystem_error("cannot claim", disk, taken);
}

void drop_claims(const fs::path& disk) { fs::remove_all(disk / kClaims); }

bool has_had_a_relay(const fs::path& disk) {
  return std::ranges::any_of(list_directory(disk / kClaims), [](const fs::path& path) {
    return path.filename().native().starts_with(kRunPrefix);
  });
}

fs::path claim_disk(const fs::path& scratch, const Claimant& claimant) {
  std::vector<fs::path> own = disks_of(scratch, claimant.owner);
  sort_by_worth(own);
  for (const fs::path& folder : own) {
    if (try_take(folder, claimant)) return folder;
  }
  std::vector<fs::path> others;
  bool has_one = false;
  for (const fs::path& folder : all_disks(scratch)) {
    if (std::ranges::count(own, folder) == 0 && try_take(folder, claimant)) return folder;
    has_one = has_one || owner_of(folder) == claimant.owner;
    if (!owner_of(folder).empty() && owner_of(folder) != claimant.owner) others.push_back(folder);
  }
  // Its --dir may only have been renamed.
  if (const auto halted = std::ranges::find_if(others, is_halted);
      !has_one && halted != others.end()) {
    throw UsageError(fmt::format(
        "{} holds the save of a halted job, whose --dir is {}. Give that --dir to resume it, or "
        "give this job another --scratch",
        halted->string(), (scratch / owner_of(*halted)).lexically_normal().string()));
  }
  for (const fs::path& folder : others) {
    if (has_finished(folder)) free_finished(folder, claimant);
    if (try_take(folder, claimant)) return folder;
  }
  unsigned number = 0;
  while (!try_take(folder_at(scratch, number), claimant)) ++number;
  return folder_at(scratch, number);
}

}  // namespace polder::remote
