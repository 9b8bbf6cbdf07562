#include "cli/remote/disk_claim.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <map>
#include <random>
#include <span>

#include "agent/disk/inspection.hpp"
#include "agent/disk/save_folder.hpp"
#include "agent/output/kept_lines.hpp"
#include "cli/remote/finished_jobs.hpp"
#include "model/errors.hpp"
#include "os/files/directory_lock.hpp"
#include "os/files/files.hpp"
#include "protocol/lifecycle/ownership.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kPrefix = "disk";
constexpr const char* kRunPrefix = "run-";
constexpr const char* kOwnerLink = "owner";
constexpr const char* kOverFile = "over";

std::vector<fs::path> run_tokens(const fs::path& claims) {
  std::vector<fs::path> tokens = list_directory(claims);
  std::erase_if(tokens, [](const fs::path& path) {
    return !path.filename().native().starts_with(kRunPrefix);
  });
  return tokens;
}

// Some shared file systems keep locks to each host, as BeeGFS does by default. But on all of them,
// only one host can make a directory.
bool take_for_run(const fs::path& claims, const std::string& run, std::string machine) {
  std::ranges::replace(machine, '/', '+');
  const fs::path token = claims / (kRunPrefix + run);
  if (!fs::create_directory(token)) return fs::exists(token / machine);
  fs::create_directory(token / machine);
  for (const fs::path& path : run_tokens(claims)) {
    if (path != token) fs::remove_all(path);
  }
  return true;
}

fs::path folder_at(const fs::path& scratch, unsigned number) {
  return scratch / fmt::format("{}{}", kPrefix, number);
}

// Not by its owner alone, since some file systems give all files to one user.
bool is_another_users(const fs::path& folder) {
  const auto is_closed = [](const fs::path& path, int uses) {
    struct stat status {};
    return ::stat(path.c_str(), &status) == 0 && status.st_uid != ::geteuid() &&
           ::eaccess(path.c_str(), uses) != 0 && errno == EACCES;
  };
  return is_closed(folder, R_OK | W_OK | X_OK) || is_closed(folder / kLockFile, R_OK | W_OK);
}

// An earlier release named no owners. Only a run that starts from such a disk shows whose it is.
bool is_used_without_owner(const fs::path& folder) {
  return owner_of(folder).empty() && is_free_for_a_machine(folder) && has_had_a_relay(folder) &&
         owner_of(folder).empty();  // a new one gets its owner before its relay
}

bool is_done_with(const fs::path& folder) {
  return !DirectoryLock::is_held(folder) &&
         read_record(folder).record.value_or(DiskRecord{}).finished && !has_kept_lines(folder);
}

// Whether it was nobody's or the owner's, and is now this machine's.
bool try_take(const fs::path& folder, const Claimant& claimant) {
  if (is_another_users(folder) || !is_free_for_a_machine(folder)) return false;
  mark_machine_folder(folder);
  if (is_another_users(folder)) return false;  // who has made it just now
  if (!is_used_without_owner(folder)) {
    give_to_owner(folder, claimant.owner);
    if (owner_of(folder) != claimant.owner) return false;
  }
  const fs::path claims = folder / kClaims;
  if (!await_exit(
          [&] { return !DirectoryLock::is_held(folder) || was_taken_by(folder, claimant.run); })) {
    throw UsageError(fmt::format(
        "an earlier run of this job is still alive there. End it with `polder stop --dir {}` on "
        "that host",
        folder.string()));
  }
  // An agent of this run may have lost its relay.
  return !DirectoryLock::is_held(folder) && take_for_run(claims, claimant.run, claimant.machine);
}

// A host that missed the end of one of them would otherwise pass for that of a halted job.
void keep_jobs_over(const fs::path& folder) {
  const std::vector<JobId> jobs =
      jobs_over_on(folder, read_record(folder).record.value_or(DiskRecord()));
  std::string text;
  for (const JobId job : std::span(jobs).last(std::min(jobs.size(), kMostJobsOver)))
    text += fmt::format("{}\n", index(job));
  write_durably(folder / kClaims / kOverFile, text);
}

// Its record would make the new owner's job pass for finished. A run frees it one relay at a time.
void free_finished(const fs::path& folder, const Claimant& claimant) {
  const fs::path turn = folder / kClaims / ("freeing-" + claimant.run);
  std::error_code lost;
  if (!fs::create_directory(turn, lost)) return;
  if (owner_of(folder) != claimant.owner && is_done_with(folder)) {
    keep_jobs_over(folder);
    shelve_finished_job(folder);
    discard_job_on(folder);
    for (const fs::path& token : run_tokens(folder / kClaims)) fs::remove_all(token);
    fs::remove(folder / kClaims / kOwnerLink);
  }
  fs::remove(turn);
}

fs::path take_another(const fs::path& scratch, const std::vector<fs::path>& own,
                      const Claimant& claimant) {
  for (const fs::path& folder : all_disks(scratch)) {
    if (std::ranges::count(own, folder) > 0) continue;
    if (!owner_of(folder).empty() && is_done_with(folder)) free_finished(folder, claimant);
    if (try_take(folder, claimant)) return folder;
  }
  unsigned number = 0;
  while (!try_take(folder_at(scratch, number), claimant)) ++number;
  return folder_at(scratch, number);
}

}  // namespace

std::string owner_name(const fs::path& directory, const fs::path& scratch) {
  const auto whole = [](const fs::path& path) {
    return fs::absolute(path / "").lexically_normal();
  };
  return whole(directory).lexically_relative(whole(scratch));
}

fs::path directory_named(const std::string& owner, const fs::path& scratch) {
  return fs::absolute(scratch / owner / "").lexically_normal().parent_path();
}

std::vector<fs::path> all_disks(const fs::path& scratch) {
  std::map<unsigned, fs::path> numbered;
  for (const fs::path& path : list_directory(scratch)) {
    const std::string name = path.filename();
    unsigned number = 0;
    std::from_chars(name.data() + std::min(name.size(), kPrefix.size()), name.data() + name.size(),
                    number);
    if (name == folder_at(scratch, number).filename() && !is_another_users(path))
      numbered[number] = path;
  }
  std::vector<fs::path> disks;
  for (const auto& [number, path] : numbered) disks.push_back(path);
  return disks;
}

bool was_taken_by(const fs::path& disk, const std::string& run) {
  return fs::exists(disk / kClaims / (kRunPrefix + run));
}

std::string owner_of(const fs::path& disk) {
  std::error_code missing;
  return fs::read_symlink(disk / kClaims / kOwnerLink, missing);
}

std::vector<JobId> jobs_over_on(const fs::path& disk, const DiskRecord& record) {
  std::vector<JobId> jobs;
  std::ifstream file(disk / kClaims / kOverFile);
  for (std::uint64_t id = 0; file >> id;) jobs.push_back(JobId{id});
  jobs.insert(jobs.end(), record.retired.begin(), record.retired.end());
  if (record.finished) jobs.push_back(record.job);
  return jobs;
}

std::vector<fs::path> disks_of(const fs::path& scratch, const std::string& owner) {
  std::vector<fs::path> disks = all_disks(scratch);
  std::erase_if(disks, [&](const fs::path& disk) {
    return owner_of(disk) != owner && !is_used_without_owner(disk);
  });
  return disks;
}

std::set<fs::path> other_saved_jobs(const fs::path& scratch, const std::string& owner) {
  std::set<fs::path> jobs;
  for (const fs::path& disk : all_disks(scratch)) {
    const std::string other = owner_of(disk);
    if (other.empty() || other == owner || DirectoryLock::is_held(disk)) continue;
    if (SaveFolder(disk).holds_anything() &&
        !read_record(disk).record.value_or(DiskRecord()).finished)
      jobs.insert(directory_named(other, scratch));
  }
  return jobs;
}

void sort_by_worth(std::span<fs::path> disks, const Intent& intent) {
  std::vector<Volunteer> seen;
  std::ranges::transform(disks, std::back_inserter(seen), inspect_disk);
  const Past past = recall(seen, intent.command, intent.resume_from);
  if (past.has_two_saved_histories() && intent.resume_from.empty() && !intent.starts_over)
    throw UsageError(past.fork);
  std::map<fs::path, std::tuple<bool, bool, decltype(worth_of({}, past))>> worth;
  for (std::size_t at = 0; at < disks.size(); ++at) {
    const DiskRecord record = seen[at].record.value_or(DiskRecord());
    const bool is_surely_the_jobs = seen[at].record && !owner_of(disks[at]).empty();
    const bool may_be_the_jobs =
        is_surely_the_jobs || !difference(record.fingerprint, without_code(intent.command));
    worth[disks[at]] = {is_surely_the_jobs, may_be_the_jobs, worth_of(record, past)};
  }
  std::ranges::stable_sort(disks, std::greater(),
                           [&](const fs::path& disk) { return worth[disk]; });
}

void give_to_owner(const fs::path& disk, const std::string& owner) {
  if (!owner_of(disk).empty()) return;
  fs::create_directories(disk / kClaims);
  std::error_code taken;
  fs::create_symlink(owner, disk / kClaims / kOwnerLink, taken);
  if (taken && taken != std::errc::file_exists)
    throw fs::filesystem_error("cannot claim", disk, taken);
}

bool holds_one_of(const fs::path& disk, const std::vector<JobId>& jobs) {
  const std::optional<DiskRecord> record = jobs.empty() ? std::nullopt : read_record(disk).record;
  return record && std::ranges::count(jobs, record->job) > 0;
}

void inherit_disks(const fs::path& scratch, const Claimant& claimant) {
  if (!claimant.job) return;
  const std::string& owner = claimant.owner;
  for (const fs::path& disk : all_disks(scratch)) {
    const auto trace_of = [&](const std::string& name) {
      return disk / kClaims /
             fmt::format("was-{:016x}-{:016x}", digest_of(std::as_bytes(std::span(name)))[0],
                         index(*claimant.job));
    };
    const std::string other = owner_of(disk);
    if (other.empty() || other == owner) continue;
    if (other != claimant.former_owner && !fs::exists(trace_of(owner))) continue;
    if (!holds_one_of(disk, {*claimant.job})) continue;
    fs::create_directory(trace_of(other));
    const fs::path draft = disk / kClaims / fmt::format("heir-{:08x}", std::random_device()());
    fs::create_symlink(owner, draft);
    rename_durably(draft, disk / kClaims / kOwnerLink);
  }
}

void discard_job_on(const fs::path& disk) {
  SaveFolder(disk).remove_all();
  fs::remove(disk / kRecordFile);
}

void drop_claims(const fs::path& disk) { fs::remove_all(disk / kClaims); }

bool has_had_a_relay(const fs::path& disk) { return !run_tokens(disk / kClaims).empty(); }

fs::path claim_disk(const fs::path& scratch, const Claimant& claimant) {
  inherit_disks(scratch, claimant);
  std::vector<fs::path> own = disks_of(scratch, claimant.owner);
  const auto discarded = std::ranges::stable_partition(
      own, [&](const fs::path& folder) { return !holds_one_of(folder, claimant.discarded); });
  sort_by_worth({own.begin(), discarded.begin()}, claimant.intent);
  for (const fs::path& folder : own) {
    if (!try_take(folder, claimant)) continue;
    if (holds_one_of(folder, claimant.discarded)) discard_job_on(folder);
    return folder;
  }
  fs::path folder = take_another(scratch, own, claimant);
  unshelve_finished_job(folder, claimant.owner);
  return folder;
}

}  // namespace polder::remote
