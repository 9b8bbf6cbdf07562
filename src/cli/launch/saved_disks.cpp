#include "cli/launch/saved_disks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <iomanip>
#include <sstream>

#include "agent/disk/save_folder.hpp"
#include "agent/fingerprint.hpp"
#include "agent/output/report.hpp"
#include "cli/remote/disk_claim.hpp"
#include "cli/status/history.hpp"
#include "model/errors.hpp"
#include "os/files/directory_lock.hpp"
#include "os/files/files.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMachinesFile = ".polder-machines";
constexpr const char* kOwnDirectory = ".";
constexpr std::size_t kMostDiscarded = 64;

// Of the last run on other hosts. It has no machines if there is nothing to resume.
struct Note {
  unsigned machines = 0;
  fs::path directory;
  fs::path scratch;
  JobId job{};
  std::string hosts;
  std::string former_owner;
  std::vector<JobId> discarded;  // of which some hosts may still have a save
};

Note read_note(const fs::path& directory) {
  Note note;
  std::ifstream file(directory / kMachinesFile);
  if (!(file >> note.machines >> note.directory >> note.scratch)) return {};
  if (std::uint64_t id = 0; file >> id) note.job = JobId{id};
  file >> std::quoted(note.hosts) >> std::quoted(note.former_owner);
  for (std::uint64_t id = 0; file >> id;) note.discarded.push_back(JobId{id});
  return note;
}

void write_note(const fs::path& directory, const Note& note) {
  std::ostringstream text;  // which quotes the paths
  text << note.machines << '\n'
       << note.directory << '\n'
       << note.scratch << '\n'
       << index(note.job) << '\n'
       << std::quoted(note.hosts) << '\n'
       << std::quoted(note.former_owner) << '\n';
  for (const JobId job : note.discarded) text << index(job) << '\n';
  write_durably(directory / kMachinesFile, text.str());
}

void discard_noted_job(Note& note) {
  if (note.job != JobId{}) note.discarded.push_back(std::exchange(note.job, {}));
  if (note.discarded.size() > kMostDiscarded) note.discarded.erase(note.discarded.begin());
}

// The hosts know the job by the noted names, so those stay while they lead to the same folders.
Note names_of(const RunOptions& options) {
  const auto is_same = [](const fs::path& noted, const fs::path& given) {
    std::error_code missing;
    return noted == given || fs::equivalent(noted, given, missing);
  };
  Note note = read_note(options.directory);
  const fs::path directory = fs::absolute(options.directory);
  const fs::path scratch = fs::absolute(scratch_of(options));
  if (!is_same(note.directory, directory) || !is_same(note.scratch, scratch)) {
    note.directory = directory;
    note.scratch = scratch;
  }
  return note;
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
void discard_untaken_disks(const fs::path& directory, std::optional<JobId> only_of = {}) {
  for (const fs::path& disk : remote::disks_of(directory, kOwnDirectory)) {
    if (remote::has_had_a_relay(disk) || (only_of && !remote::holds_one_of(disk, {*only_of})))
      continue;
    remote::discard_job_on(disk);
  }
}

}  // namespace

bool can_resume_from_archive(const RunOptions& options) {
  return !options.archive.empty() && SaveFolder(options.archive).holds_anything() &&
         !read_record(options.archive).record.value_or(DiskRecord()).finished;
}

Fingerprint command_of(const RunOptions& options) {
  return without_files(fingerprint_of(options.program, {.shape = Shape::parse(options.shape)}));
}

std::string disk_owner(const RunOptions& options) {
  const Note names = names_of(options);
  return remote::owner_name(names.directory, names.scratch);
}

SavedDisks survey_disks(const RunOptions& options) {
  if (options.start_over) return {};
  const Note note = read_note(options.directory);
  refuse_if_moved(options, note);
  SavedDisks saved{.machines = note.machines, .discarded = note.discarded};
  if (note.machines > 0) saved.job = note.job;
  saved.former_owner = note.former_owner;
  std::vector<fs::path> disks = local_disks(options.directory);
  std::ranges::copy(remote::disks_of(options.directory, kOwnDirectory), std::back_inserter(disks));
  if (const std::string owner = disk_owner(options); owner != kOwnDirectory) {
    std::ranges::copy(remote::disks_of(options.scratch, owner), std::back_inserter(disks));
  }
  std::erase_if(disks, [&](const fs::path& disk) {
    return remote::has_had_a_relay(disk) && remote::holds_one_of(disk, note.discarded);
  });
  remote::sort_by_worth(disks, {command_of(options), options.resume_from});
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
  // The run gives up only the histories that it sees.
  saved.in_sight = options.resume_from.empty() ? std::max(saved.in_sight, needed) : disks.size();
  if (saved.machines == 0 && saved.local_file.empty()) saved.machines = last.seat_count;
  if (can_resume_from_archive(options)) saved.local_file.clear();
  return saved;
}

void note_job(const RunOptions& options, const JobOnHosts& now) {
  Note note = names_of(options);
  if (options.start_over) discard_untaken_disks(options.directory);
  if (now.is_finished) discard_untaken_disks(options.directory, now.job);
  if (options.start_over && note.job != now.job && now.job != JobId{}) discard_noted_job(note);
  if (note.job != now.job) note.former_owner = now.former_owner;
  std::ranges::copy(now.discarded, std::back_inserter(note.discarded));
  std::erase(note.discarded, now.job);  // it may have come back from an archive
  note.job = now.is_finished ? JobId{} : now.job;
  note.machines = now.machines;
  note.hosts = now.hosts;
  write_note(options.directory, note);
}

std::optional<JobId> noted_job(const fs::path& directory) {
  const Note note = read_note(directory);
  return note.directory.empty() ? std::nullopt : std::optional(note.job);
}

decltype(Settings::reported_save) save_reported_by_hosts(const fs::path& directory) {
  const Note note = read_note(directory);
  if (note.machines == 0) return std::nullopt;
  return std::pair(note.job, last_announced_save(directory));
}

std::optional<JobId> own_archived_job(const RunOptions& options) {
  if (options.archive.empty()) return std::nullopt;
  const std::optional<DiskRecord> record = read_record(options.archive).record;
  const auto names = SaveFolder(options.archive).count_names();
  if (!record && names.empty()) return std::nullopt;
  const JobId job = record ? record->job : names.begin()->first.job;
  const Note note = read_note(options.directory);
  std::vector<fs::path> disks = local_disks(options.directory);
  std::ranges::copy(remote::disks_of(options.directory, kOwnDirectory), std::back_inserter(disks));
  const auto has_it = [&](const fs::path& disk) { return remote::holds_one_of(disk, {job}); };
  const bool is_own = note.job == job || std::ranges::count(note.discarded, job) > 0 ||
                      std::ranges::any_of(disks, has_it);
  return is_own ? std::optional(job) : std::nullopt;
}

std::optional<SavedElsewhere> saved_elsewhere(const RunOptions& options, const std::string& hosts) {
  const Note note = read_note(options.directory);
  if (note.machines == 0 || options.start_over) return std::nullopt;
  return SavedElsewhere{note.job,
                        fmt::format("with --dir {} and --scratch {}, on {:.200}",
                                    note.directory.string(), note.scratch.string(), note.hosts),
                        note.hosts != hosts || note.scratch != names_of(options).scratch};
}

std::vector<JobId> discarded_jobs(const RunOptions& options) {
  Note note = read_note(options.directory);
  if (options.start_over) discard_noted_job(note);
  return note.discarded;
}

bool knows_of_no_job(const RunOptions& options) {
  return !options.start_over && !noted_job(options.directory) &&
         local_disks(options.directory).empty() && !can_resume_from_archive(options);
}

std::string keep_disks_here(const RunOptions& options) {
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
  Note note = read_note(directory);
  if (note.directory.empty()) return "";
  std::string before = read_file(directory / kMachinesFile);
  if (options.start_over) discard_noted_job(note);
  note.machines = 0;
  write_note(directory, note);
  return before;
}

void put_note_back(const fs::path& directory, const std::string& note) {
  if (!note.empty()) write_durably(directory / kMachinesFile, note);
}

void offer_disks_to_hosts(const fs::path& directory) {
  // A discarded job may have come back here from an archive. If not, the records retire it.
  Note note = read_note(directory);
  const auto is_here = [&](JobId job) {
    return std::ranges::any_of(local_disks(directory), [&](const fs::path& disk) {
      return remote::holds_one_of(disk, {job});
    });
  };
  if (std::erase_if(note.discarded, is_here) > 0) write_note(directory, note);
  for (const fs::path& disk : local_disks(directory)) {
    remote::give_to_owner(disk, kOwnDirectory);
    move_disk(disk, "disk");
  }
}

}  // namespace polder
