#include "cli/remote/finished_jobs.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "agent/disk/folder.hpp"
#include "agent/disk/save_folder.hpp"
#include "cli/remote/disk_claim.hpp"
#include "model/operations.hpp"
#include "os/files/files.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

fs::path shelf_of(const fs::path& disk, const std::string& owner) {
  return disk / kClaims / "finished" / fmt::format("{:016x}", digest_of(bytes_in(owner))[0]);
}

// The record comes last, since without its ledger it would pass for that of an outdated job.
void copy_job(const fs::path& from, const fs::path& to) {
  create_directories_durably(to / kLedgersFolder);
  for (const fs::path& file : list_directory(from / kLedgersFolder)) {
    if (file.filename().native().starts_with(kLedgerPrefix))
      write_durably(to / kLedgersFolder / file.filename(), read_file(file));
  }
  write_durably(to / kRecordFile, read_file(from / kRecordFile));
}

}  // namespace

void shelve_finished_job(const fs::path& disk) {
  const fs::path shelf = shelf_of(disk, owner_of(disk));
  fs::remove_all(shelf);
  copy_job(disk, shelf);
  const std::vector<fs::path> shelves = list_directory(shelf.parent_path());
  if (shelves.size() <= kMostJobsOver) return;
  fs::remove_all(
      std::ranges::min(shelves, {}, [](const fs::path& one) { return fs::last_write_time(one); }));
}

void unshelve_finished_job(const fs::path& disk, const std::string& owner) {
  if (fs::exists(disk / kRecordFile) || SaveFolder(disk).holds_anything()) return;
  const fs::path taken = disk / kClaims / "unshelved";
  // Hosts may share the folder, and only one of them can rename a shelf.
  for (const fs::path& other : all_disks(disk.parent_path())) {
    std::error_code missing;
    if (!fs::exists(taken)) fs::rename(shelf_of(other, owner), taken, missing);
  }
  if (fs::exists(taken / kRecordFile)) copy_job(taken, disk);
  fs::remove_all(taken);
}

}  // namespace polder::remote
