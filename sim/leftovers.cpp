#include "leftovers.hpp"

namespace polder::sim {

// With more runs and a later save than any job of a schedule has.
void hand_out_foreign_disks(World& world, Random& random, JobId stranger) {
  // Each was lent to its job after the schedule's had begun, and was taken by --start-over.
  Retirements lenders;
  for (const Host& host : world.hosts) {
    const std::optional<DiskRecord>& record = host.disk.record;
    if (record && !record->ids.empty() && record->job_save > Superstep{})
      lenders[record->job] = {run_after(0, 0)};
  }
  for (Host& host : world.hosts) {
    if (host.disk.record || !host.disk.files.empty() || !random.percent(30)) continue;
    host.disk.record = {.job = stranger,
                        .run = run_after(1000, 0),
                        .fingerprint = {{"program", "another"}},
                        .job_save = Superstep{1000},
                        .finished = stranger == kFinishedStranger,
                        .seat_count = world.settings.machines,
                        .retired_at = lenders};
    for (const auto& [job, seen] : lenders) host.disk.record->retired.push_back(job);
  }
}

bool return_old_disks(World& world, Random& random) {
  bool any = false;
  for (Host& wreck : world.wrecks) {
    Disk& disk = world.hosts[wreck.number].disk;
    if (disk.record || !disk.files.empty() || !random.percent(50)) continue;
    std::swap(disk, wreck.disk);
    any = true;
  }
  return any;
}

void ArchiveKeeper::on_boot(Volunteer& volunteer) {
  if (!volunteer.founder || !world_.archive || !world_.archive->record) return;
  DiskRecord& record = volunteer.archived.record.emplace(*world_.archive->record);
  record.ids = record.voters.all();
  for (const CauseLog& log : world_.archive->causes) volunteer.causes.push_back(log);
  for (const Disk::File& file : world_.archive->files)
    volunteer.archived.files.push_back(file.name);
}

void ArchiveKeeper::on_input(Agent& agent, Input& input) {
  const Disk& disk = agent.host().disk;
  const bool has_written = std::holds_alternative<input::FileWritten>(input) ||
                           std::holds_alternative<input::RecordWritten>(input);
  if (!world_.archive || !has_written || !disk.record) return;
  Disk& archive = *world_.archive;
  for (const Disk::File& file : disk.files) {
    const bool is_own =
        file.name.job == disk.record->job && disk.record->seats.contains(file.name.seat);
    if (is_own && is_line(file.name.save) && !file.corrupt && !archive.find(file.name))
      archive.files.push_back(file);
  }
  const bool is_stale = archive.record && archive.record->run == disk.record->run &&
                        archive.record->job_save > disk.record->job_save;
  if (disk.record->seats.contains(Seat{0}) && !is_stale) archive.record = disk.record;
}

}  // namespace polder::sim
