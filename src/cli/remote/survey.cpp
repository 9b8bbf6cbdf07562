#include "cli/remote/survey.hpp"

#include <algorithm>

#include "agent/disk/lock.hpp"
#include "agent/disk/save_folder.hpp"
#include "cli/remote/disk_claim.hpp"
#include "model/codec.hpp"
#include "os/files/files.hpp"
#include "protocol/lifecycle/ownership.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

fs::path circumstances_file(const fs::path& disk) { return disk / kClaims / "circumstances"; }

Circumstances circumstances_of(const fs::path& disk) try {
  return decode<Circumstances>(read_file(circumstances_file(disk)));
} catch (const std::runtime_error&) {
  return {};
}

std::string key_of(JobId job, const std::string& owner) {
  return std::to_string(index(job)) + ' ' + owner;
}

void raise_to(std::int64_t& value, std::int64_t least) { value = std::max(value, least); }

}  // namespace

bool Survey::is_discarded(const SeenJob& job) const {
  const auto discard = discards.find(key_of(job.record.job, job.owner));
  const std::int64_t launched = job.circumstances.launched;
  return discard != discards.end() && launched > 0 && launched < discard->second;
}

void Survey::add(const SeenJob& job) {
  SeenJob& sum = jobs.try_emplace(key_of(job.record.job, job.owner), job).first->second;
  std::set<std::string> names = sum.hosts;
  names.insert(job.hosts.begin(), job.hosts.end());
  const std::int64_t launched = std::max(sum.circumstances.launched, job.circumstances.launched);
  std::set<MachineId> ids = sum.record.ids;
  ids.insert(job.record.ids.begin(), job.record.ids.end());
  const bool is_running = sum.is_running || job.is_running;
  const auto age = [](const DiskRecord& one) {
    return std::tie(one.run, one.voters, one.job_save);
  };
  if (age(sum.record) < age(job.record)) sum = job;
  sum.record.ids = std::move(ids);
  sum.is_running = is_running;
  sum.hosts = std::move(names);
  sum.circumstances.launched = launched;
}

void Survey::add(const Survey& other) {
  for (const auto& [id, job] : other.jobs) add(job);
  over.insert(other.over.begin(), other.over.end());
  recorded.insert(other.recorded.begin(), other.recorded.end());
  hosts += other.hosts;
  for (const auto& [key, launched] : other.discards) raise_to(discards[key], launched);
}

void note_circumstances(const fs::path& disk, const Circumstances& circumstances) {
  try {
    write_durably(circumstances_file(disk), encode(circumstances).header);
  } catch (const std::system_error&) {
    return;  // the run does not need the note, and without it a new --dir is only refused
  }
}

Survey survey_scratch(const fs::path& scratch) {
  Survey survey{.hosts = 1};
  for (const fs::path& disk : all_disks(scratch)) {
    const RecordReading reading = read_record(disk);
    const DiskRecord record = reading.record.value_or(DiskRecord());
    if (reading.record || !reading.loss.empty()) survey.recorded.insert(record.job);
    for (const JobId job : jobs_over_on(disk, record)) survey.over.insert(job);
    const std::string owner = owner_of(disk);
    if (owner.empty() || !reading.record) continue;
    const Circumstances last = circumstances_of(disk);
    for (const JobId job : last.discarded)
      raise_to(survey.discards[key_of(job, owner)], last.launched);
    if (guards_a_save(record, {})) survey.add({owner, last, record, DirectoryLock::is_held(disk)});
  }
  return survey;
}

}  // namespace polder::remote
