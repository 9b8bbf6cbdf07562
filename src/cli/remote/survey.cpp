#include "cli/remote/survey.hpp"

#include <algorithm>

#include "agent/disk/save_folder.hpp"
#include "cli/remote/disk_claim.hpp"
#include "model/codec.hpp"
#include "os/files/directory_lock.hpp"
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

void raise_to(std::int64_t& value, std::int64_t least) { value = std::max(value, least); }

}  // namespace

void Survey::add(const Survey& other) {
  disks.insert(disks.end(), other.disks.begin(), other.disks.end());
  used.insert(used.end(), other.used.begin(), other.used.end());
  over.insert(other.over.begin(), other.over.end());
  recorded.insert(other.recorded.begin(), other.recorded.end());
  addresses.insert(other.addresses.begin(), other.addresses.end());
  obstacles.insert(other.obstacles.begin(), other.obstacles.end());
  hosts += other.hosts;
  ports.insert(other.ports.begin(), other.ports.end());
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
  Survey survey{.hosts = 1, .ports = listening_ports()};
  for (const fs::path& disk : all_disks(scratch)) {
    const RecordReading reading = read_record(disk);
    const DiskRecord record = reading.record.value_or(DiskRecord());
    if (reading.record || !reading.loss.empty()) survey.recorded.insert(record.job);
    for (const JobId job : jobs_over_on(disk, record)) survey.over.insert(job);
    const std::string owner = owner_of(disk);
    if (owner.empty() || !reading.record) continue;
    const Circumstances last = circumstances_of(disk);
    for (const JobId job : last.discarded) raise_to(survey.discards[{owner, job}], last.launched);
    if (!record.finished && SaveFolder(disk).holds_anything())
      survey.used.push_back({record.job, record.ids});
    if (guards_a_save(record, {}))
      survey.disks.push_back({owner, last, record, DirectoryLock::is_held(disk)});
  }
  return survey;
}

}  // namespace polder::remote
