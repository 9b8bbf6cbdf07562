#include "cli/launch/saved_disks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "agent/disk/lock.hpp"
#include "agent/disk/save_folder.hpp"
#include "agent/output/report.hpp"
#include "cli/remote/disk_claim.hpp"
#include "model/errors.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMachinesFile = ".polder-machines";
constexpr const char* kOwnDirectory = ".";

// Of the last run on other hosts. It has no machines if there is nothing to resume.
struct Note {
  unsigned machines = 0;
  fs::path directory;
  fs::path scratch;
};

Note read_note(const fs::path& directory) {
  Note note;
  std::ifstream file(directory / kMachinesFile);
  return file >> note.machines >> note.directory >> note.scratch ? note : Note();
}

// The hosts know the job by the noted names, so those stay while they lead to the same folders.
Note names_of(const RunOptions& options) {
  const auto is_same = [](const fs::path& noted, const fs::path& given) {
    std::error_code missing;
    return noted == given || fs::equivalent(noted, given, missing);
  };
  const Note noted = read_note(options.directory);
  const Note given{0, fs::absolute(options.directory), fs::absolute(scratch_of(options))};
  return is_same(noted.directory, given.directory) && is_same(noted.scratch, given.scratch) ? noted
                                                                                            : given;
}

bool can_resume_from_archive(const RunOptions& options) {
  return !options.archive.empty() && SaveFolder(options.archive).holds_anything() &&
         !read_record(options.archive).record.value_or(DiskRecord()).finished;
}

// The hosts would take the disks for another job's, and begin anew.
void refuse_if_moved(const RunOptions& options, const Note& note) {
  if (note.machines == 0 ||
      remote::owner_name(note.directory, note.scratch) == disk_owner(options) ||
      can_resume_from_archive(options)) {
    return;
  }
  throw UsageError(fmt::format(
      "the job in {} was saved with --dir {} and --scratch {}, by which its hosts find the save. "
      "Resume it with those, or pass --start-over",
      options.directory.string(), note.directory.string(), note.scratch.string()));
}

bool is_blank(const fs::path& disk) {
  const auto [record, loss] = read_record(disk);
  return !record && loss.empty();
}

// The others are those of stand-ins.
std::vector<fs::path> local_disks(const fs::path& directory) {
  std::vector<fs::path> disks;
  for (const auto& [number, path] : machine_directories(directory)) {
    if (!is_blank(path)) disks.push_back(path);
  }
  return disks;
}

// To the first name with that prefix that is free.
fs::path move_disk(const fs::path& disk, const char* prefix) {
  const DirectoryLock has_no_agent(disk);
  remove_report(disk);
  for (unsigned number = 0;; ++number) {
    fs::path place = disk.parent_path() / fmt::format("{}{}", prefix, number);
    if (fs::exists(fs::symlink_status(place))) continue;
    rename_durably(disk, place);
    return place;
  }
}

// An agent discards only the job on its own disk.
void discard_untaken_disks(const fs::path& directory) {
  for (const fs::path& disk : remote::disks_of(directory, kOwnDirectory)) {
    if (remote::has_had_a_relay(disk)) continue;
    SaveFolder(disk).remove_all();
    fs::remove(disk / kRecordFile);
  }
}

}  // namespace

std::string disk_owner(const RunOptions& options) {
  const Note names = names_of(options);
  return remote::owner_name(names.directory, names.scratch);
}

SavedDisks survey_disks(const RunOptions& options) {
  if (options.start_over) return {};
  const Note note = read_note(options.directory);
  refuse_if_moved(options, note);
  SavedDisks saved{.machines = note.machines};
  std::vector<fs::path> disks = local_disks(options.directory);
  std::ranges::copy(remote::disks_of(options.directory, kOwnDirectory), std::back_inserter(disks));
  if (const std::string owner = disk_owner(options); owner != kOwnDirectory) {
    std::ranges::copy(remote::disks_of(options.scratch, owner), std::back_inserter(disks));
  }
  remote::sort_by_worth(disks);
  if (disks.empty()) return saved;
  const DiskRecord last = read_record(disks.front()).record.value_or(DiskRecord());
  if (last.finished) return saved;

  unsigned needed = 0;
  for (unsigned count = 0; const fs::path& disk : disks) {
    ++count;
    const DiskRecord record = read_record(disk).record.value_or(DiskRecord());
    if (record.run == last.run && !record.seats.empty()) needed = count;
    const SaveFolder folder(disk);
    for (const SaveFile& file : folder.labelled_files().files) {
      if (file.job != last.job ||
          job_superstep(file.save) < std::max(last.job_save, Superstep{1})) {
        continue;
      }
      saved.in_sight = count;
      if (saved.machines == 0 && !remote::has_had_a_relay(disks.front()))
        saved.local_file = folder.path_of(file).lexically_relative(options.directory);
    }
  }
  if (saved.in_sight == 0) return saved;
  saved.in_sight = std::max(saved.in_sight, needed);
  if (saved.machines == 0 && saved.local_file.empty()) saved.machines = last.seat_count;
  if (can_resume_from_archive(options)) saved.local_file.clear();
  return saved;
}

void note_saved_machines(const RunOptions& options, unsigned machines) {
  if (options.start_over) discard_untaken_disks(options.directory);
  const Note names = names_of(options);
  std::ostringstream note;  // which quotes the paths
  note << machines << '\n' << names.directory << '\n' << names.scratch << '\n';
  write_durably(options.directory / kMachinesFile, note.str());
}

void keep_disks_here(const RunOptions& options) {
  const fs::path& directory = options.directory;
  std::vector<fs::path> disks = remote::disks_of(directory, kOwnDirectory);
  std::erase_if(disks, is_blank);
  if (disks.empty() && read_note(directory).machines > 0 && local_disks(directory).empty() &&
      !options.start_over && !can_resume_from_archive(options)) {
    throw UsageError(fmt::format(
        "the job in {} has its save on the disks of the hosts that ran it. Resume it on several "
        "hosts, or pass --start-over to begin anew here",
        directory.string()));
  }
  for (const fs::path& disk : disks) remote::drop_claims(move_disk(disk, "m"));
  fs::remove(directory / kMachinesFile);
}

void offer_disks_to_hosts(const fs::path& directory) {
  for (const fs::path& disk : local_disks(directory)) {
    remote::give_to_owner(disk, kOwnDirectory);
    move_disk(disk, "disk");
  }
}

}  // namespace polder
