#include "cli/remote/adoption.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "agent/disk/save_folder.hpp"
#include "agent/signals.hpp"
#include "cli/launch/saved_disks.hpp"
#include "cli/remote/disk_claim.hpp"
#include "cli/remote/inquiry.hpp"
#include "cli/terminal.hpp"
#include "model/codec.hpp"
#include "model/errors.hpp"
#include "os/files/directory_lock.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

std::vector<SeenJob> jobs_of(const Survey& survey, const RunOptions& options) {
  std::map<std::pair<std::string, JobId>, std::pair<SeenJob, std::vector<Volunteer>>> groups;
  for (const SeenDisk& disk : survey.disks) {
    auto& [job, disks] = groups[{disk.owner, disk.record.job}];
    job.owner = disk.owner;
    if (disk.circumstances.launched >= job.circumstances.launched)
      job.circumstances = disk.circumstances;
    job.is_running = job.is_running || disk.is_running;
    job.hosts.insert(disk.host);
    disks.push_back({.member = {.name = disk.host}, .record = disk.record});
  }
  const Fingerprint command = command_of(options);
  std::vector<SeenJob> jobs;
  for (auto& [key, group] : groups) {
    auto& [job, disks] = group;
    job.past = recall(std::move(disks), command, options.resume_from);
    const auto discard = survey.discards.find(key);
    const std::int64_t launched = job.circumstances.launched;
    job.is_discarded =
        discard != survey.discards.end() && launched > 0 && launched < discard->second;
    if (job.past.last) jobs.push_back(std::move(job));
  }
  return jobs;
}

// The planner may have enough machines before the hosts of the second history have come.
void refuse_two_histories(const SeenJob& job) {
  if (job.past.has_two_saved_histories()) throw UsageError(job.past.fork);
}

// It could resume that job, at most with a change accepted.
bool has_same_command(const SeenJob& job, const RunOptions& options) {
  const Fingerprint now = command_of(options);
  const Circumstances ours = circumstances_of(options);
  const bool may_be_rebuilt =
      job.circumstances.program == ours.program || options.accept_changed_program;
  return !difference(job.record().fingerprint, may_be_rebuilt ? without_code(now) : now) &&
         (job.circumstances.program.empty() || job.circumstances.variables == ours.variables);
}

// The agents would go on with the one whose hosts are first.
void refuse_rivals(const std::vector<SeenJob>& own, const RunOptions& options) {
  if (own.size() < 2) return;
  std::vector<std::string> places;
  for (const SeenJob& job : own) {
    places.push_back(fmt::format("run {} at superstep {} on {}", name_of_run(job.record().run),
                                 index(job.record().job_save), fmt::join(job.hosts, ", ")));
  }
  throw UsageError(fmt::format(
      "the hosts hold saves of several jobs that had --dir {}: {}. Nothing was deleted. Name only "
      "the hosts of the one to resume, or pass --resume-from RUN or --start-over",
      options.directory.string(), fmt::join(places, ", and ")));
}

// What the lost --dir knew, as far as it concerns these hosts.
std::vector<JobId> discarded_on_hosts(const Survey& survey, const RunOptions& options) {
  std::vector<JobId> jobs;
  for (const SeenJob& job : jobs_of(survey, options)) {
    if (job.owner == disk_owner(options) && job.is_discarded) jobs.push_back(job.record().job);
  }
  return jobs;
}

}  // namespace

Circumstances circumstances_of(const RunOptions& options) {
  std::map<std::string, std::string> variables;
  for (const std::string& name : options.variables) variables[name];
  variables["SLURM_ARRAY_TASK_ID"];
  for (auto& [name, value] : variables) {
    if (const char* text = std::getenv(name.c_str())) value = text;
  }
  // The same in each attempt, of which a later one has the job that --start-over began in its list.
  static const std::int64_t launched = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  return {fs::path(options.program.front()).filename(), fs::current_path(),
          digest_of(bytes_in(encode(variables).header)).front(), discarded_jobs(options), launched};
}

std::optional<SeenJob> job_to_adopt(const Survey& survey, const RunOptions& options) {
  std::vector<SeenJob> own;
  std::vector<SeenJob> saved;
  for (const SeenJob& job : jobs_of(survey, options)) {
    if (survey.over.contains(job.record().job) || job.is_discarded) continue;
    (job.owner == disk_owner(options) ? own : saved).push_back(job);
  }
  const auto is_passed_over = [](const SeenJob& job) {
    return job.past.lacks_meant_job;
  };  // by --resume-from
  if (!std::ranges::all_of(own, is_passed_over)) std::erase_if(own, is_passed_over);
  refuse_rivals(own, options);
  std::ranges::for_each(own, refuse_two_histories);
  if (!own.empty()) return own.front();
  if (options.scratch.empty()) return std::nullopt;
  const auto is_from_here = [](const SeenJob& job) {
    return job.circumstances.working_directory == fs::current_path();
  };
  const auto noted = [&](const SeenJob& job) {
    return noted_job(directory_named(job.owner, options.scratch));
  };
  // A job that still has its --dir is at most in doubt, and only if it rests and nothing else
  // differs.
  std::erase_if(saved, [&](const SeenJob& job) {
    return !has_same_command(job, options) ||
           (noted(job) && (noted(job) != job.record().job || job.is_running || !is_from_here(job)));
  });
  if (saved.empty()) return std::nullopt;
  const SeenJob& job = saved.front();
  // Slurm passes on every variable, so any of them may make this another job.
  if (saved.size() == 1 && !noted(job) && !job.is_running && is_from_here(job) &&
      !options.host_file.empty() && job.past.has_majority()) {
    refuse_two_histories(job);
    return job;
  }
  std::string remedies;
  for (const SeenJob& one : saved) {
    remedies +=
        fmt::format("To resume it from superstep {}, give --dir {}. ", index(one.record().job_save),
                    directory_named(one.owner, options.scratch).string());
  }
  throw UsageError(fmt::format(
      "the hosts hold an unfinished job with this program, arguments and shape. {}That folder need "
      "not exist. To begin another job beside it, give another --scratch, or pass --start-over "
      "once",
      remedies));
}

namespace {

// A run may start without them, and so without all the hosts that have the save.
bool has_spares(const Fleet& fleet) { return fleet.slots.size() > fleet.machines; }

// Without a --scratch, the disks lie in --dir itself, so no other can stand in for it.
bool may_adopt(const RunOptions& options, const Fleet& fleet) {
  return knows_of_no_job(options) &&
         (!options.scratch.empty() || (has_spares(fleet) && survey_disks(options).in_sight == 0));
}

// A host may have had more agents than it gets now. Only an agent offers a disk's files and votes.
bool enlist_disks(const Survey& survey, JobId job, Fleet& fleet) {
  std::map<std::set<MachineId>, std::set<std::string>> hosts_by_disk;
  for (const UsedDisk& disk : survey.used) {
    if (disk.job == job) hosts_by_disk[disk.ids].insert(disk.host);
  }
  // Any host can take a disk of a shared folder.
  std::map<std::string, std::size_t> counts;
  for (const auto& [ids, hosts] : hosts_by_disk)
    ++counts[std::ranges::min(hosts, {}, [&](const std::string& host) { return counts[host]; })];
  bool has_grown = false;
  for (const auto& [host, count] : counts) has_grown |= give_agents_to(fleet, host, count);
  return has_grown;
}

std::optional<JobId> find_saved_job(const RunOptions& options, Fleet& fleet) {
  const std::optional<SavedElsewhere> saved = saved_elsewhere(options, host_names(fleet));
  if (!saved || (!saved->has_moved && !has_spares(fleet)) || survey_disks(options).in_sight > 0)
    return std::nullopt;
  const Survey survey = ask_hosts(options, fleet);
  for (const SeenJob& job : jobs_of(survey, options)) {
    if (job.owner == disk_owner(options) && job.record().job == saved->job)
      refuse_two_histories(job);
  }
  enlist_disks(survey, saved->job, fleet);
  if (saved->job != JobId{} && (survey.hosts == 0 || survey.recorded.contains(saved->job)))
    return saved->job;
  const bool is_lost = !saved->has_moved && survey.hosts == count_hosts(fleet);
  if (is_lost || survey.hosts == 0 || survey.recorded.contains(JobId{}) ||
      survey.over.contains(saved->job) || signals().ask_to_end()) {
    return std::nullopt;
  }
  throw UsageError(
      fmt::format("the job in {} was saved {}, and no host that answers has a part of it here. "
                  "Resume it as it ran, "
                  "or pass --start-over",
                  options.directory.string(), saved->where));
}

std::optional<JobId> adopt_saved_job(const RunOptions& options, Fleet& fleet,
                                     std::optional<DirectoryLock>& lock) {
  const Survey survey = ask_hosts(options, fleet);
  const std::optional<SeenJob> job = job_to_adopt(survey, options);
  const std::vector<JobId> discarded = discarded_on_hosts(survey, options);
  if ((!job && discarded.empty()) || signals().ask_to_end()) return std::nullopt;
  claim_folder(options.directory, FolderUse::kJob);
  if (!lock) lock.emplace(options.directory);
  if (!job) {
    note_job(options, {.discarded = discarded});
    return std::nullopt;
  }
  note_job(options, {job->record().job, static_cast<unsigned>(job->record().seat_count),
                     host_names(fleet), false, job->owner, discarded});
  if (job->owner != disk_owner(options)) {
    inherit_disks(
        options.scratch,
        {.owner = disk_owner(options), .job = job->record().job, .former_owner = job->owner});
    terminal().say(fmt::format(
        "the hosts hold this job's save at superstep {}, and its --dir {} is gone, so it goes on "
        "in {}",
        index(job->record().job_save), directory_named(job->owner, options.scratch).string(),
        options.directory.string()));
  }
  fleet = assemble_fleet(options);
  enlist_disks(survey, job->record().job, fleet);
  return job->record().job;
}

}  // namespace

std::optional<JobId> find_meant_job(const RunOptions& options, Fleet& fleet,
                                    std::optional<DirectoryLock>& lock) {
  if (may_adopt(options, fleet)) return adopt_saved_job(options, fleet, lock);
  if (!can_resume_from_archive(options)) return find_saved_job(options, fleet);
  const std::optional<SavedElsewhere> saved = saved_elsewhere(options, host_names(fleet));
  if (saved && saved->has_moved) enlist_idle_disks(options, fleet);  // for a halt's saves
  const std::optional<JobId> noted = survey_disks(options).job;
  return noted == own_archived_job(options) ? noted : std::nullopt;
}

bool enlist_idle_disks(const RunOptions& options, Fleet& fleet) {
  const SavedDisks saved = survey_disks(options);
  return saved.job && enlist_disks(ask_hosts(options, fleet), *saved.job, fleet);
}

void find_ports_and_addresses(RunOptions& options, Fleet& fleet) {
  const bool needs_ports = fleet.uses_slurm && !options.port;
  if (!needs_ports && options.network.empty()) return;
  const Survey survey = ask_hosts(options, fleet);
  if (needs_ports) {
    const char* job = std::getenv("SLURM_JOB_ID");
    options.port = free_port_block(job ? std::strtoull(job, nullptr, 10) : 0,
                                   std::ranges::max(fleet.slots, {}, &AgentSlot::place).place + 1,
                                   survey.ports);
  }
  if (options.network.empty()) return;
  if (!survey.obstacles.empty()) throw UsageError(survey.obstacles.begin()->second);
  for (AgentSlot& slot : fleet.slots) {
    slot.was_silent = !survey.addresses.contains(slot.host.name);
    if (!slot.was_silent) slot.host.address = survey.addresses.at(slot.host.name);
  }
  put_silent_last(fleet);
}

bool is_seen_to_be_over(JobId job, const RunOptions& options, const Fleet& fleet) {
  const std::optional<DiskRecord> archived =
      options.archive.empty() ? std::nullopt : read_record(options.archive).record;
  return (archived && archived->job == job && archived->finished) ||
         ask_hosts(options, fleet).over.contains(job);
}

}  // namespace polder::remote
