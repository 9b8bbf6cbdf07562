#include "cli/remote/disk_claim.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "agent/disk/lock.hpp"
#include "agent/disk/save_folder.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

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
  return scratch / fmt::format("disk{}", number);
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
  const fs::path claims = folder / kClaims;
  fs::create_directories(claims);
  std::error_code taken;
  fs::create_symlink(claimant.owner, claims / kOwnerLink, taken);
  if (taken && taken != std::errc::file_exists)
    throw fs::filesystem_error("cannot claim", folder, taken);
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

fs::path claim_disk(const fs::path& scratch, const Claimant& claimant) {
  std::vector<fs::path> others;
  bool has_one = false;
  unsigned number = 0;
  for (; fs::exists(fs::symlink_status(folder_at(scratch, number))); ++number) {
    fs::path folder = folder_at(scratch, number);
    if (try_take(folder, claimant)) return folder;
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
  while (!try_take(folder_at(scratch, number), claimant)) ++number;
  return folder_at(scratch, number);
}

}  // namespace polder::remote
