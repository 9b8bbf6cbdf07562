#include "protocol/lifecycle/ownership.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/lifecycle/lineage.hpp"

namespace polder {
namespace {

// A disk that has been away for more jobs than this is refused until it is cleared.
constexpr std::size_t kMostRetired = 64;
constexpr std::size_t kMostNamed = 6;

// What is left of one job.
struct Trace {
  std::vector<const DiskRecord*> records;
  DiskRecord sum;
  std::vector<std::string> hosts;  // that have a record
  const DiskRecord* archived = nullptr;
  bool is_disputed = false;  // as in ChosenHistory
  bool has_files = false;
  bool is_alike = false;  // the command could resume it, at most with a change accepted
  bool is_done = false;   // this very command has finished it

  bool has_majority() const { return sum.voters.are_mostly_among(sum.ids); }
  bool is_saved() const { return !sum.finished && sum.job_save > Superstep{}; }
};

using Traces = std::map<JobId, Trace>;

DiskRecord sum_of(const std::vector<const DiskRecord*>& records, const DiskRecord& last) {
  DiskRecord sum = last;
  std::set<MachineId> failed;
  for (const DiskRecord* record : records) {
    sum.finished = sum.finished || record->finished;
    if (record->run >= sum.went_back_in) sum.job_save = std::max(sum.job_save, record->job_save);
    if (record->run == sum.run && record->saved_with.empty()) sum.saved_with.clear();
    if (record->run == sum.run) sum.printed = std::max(sum.printed, record->printed);
    if (record->run == sum.run) take_newer(sum.entries, record->entries);
    if (record->run == sum.run && record->was_stopped) sum.was_stopped = true;
    if (record->run == sum.run && record->has_failed)
      failed.insert(record->ids.begin(), record->ids.end());
    sum.observes = sum.observes || record->observes;
    sum.may_differ = sum.may_differ || record->may_differ;
    sum.voters = std::max(sum.voters, record->voters);
    sum.ids.insert(record->ids.begin(), record->ids.end());
  }
  // A failure that most voters saw is as good as confirmed.
  if (!sum.finished && sum.job_save == Superstep{} && !failed.empty() &&
      sum.voters.are_mostly_among(failed)) {
    sum.finished = true;
    sum.fingerprint.clear();
  }
  return sum;
}

// A machine may have seen the job fail before it heard of the first job save.
void drop_refuted_failures(std::vector<const DiskRecord*>& records) {
  const auto is_saved = [](const DiskRecord* record) { return record->job_save > Superstep{}; };
  if (std::ranges::none_of(records, is_saved)) return;
  std::erase_if(records, [&](const DiskRecord* record) {
    return record->finished && record->fingerprint.empty() && !is_saved(record);
  });
}

Traces trace_jobs(const std::vector<Volunteer>& volunteers) {
  Traces traces;
  std::set<JobId> with_files;
  for (const Volunteer& disk : volunteers) {
    if (disk.record) {
      traces[disk.record->job].records.push_back(&*disk.record);
      traces[disk.record->job].hosts.push_back(disk.member.name);
    }
    if (const std::optional<DiskRecord>& archived = disk.archived.record) {
      traces[archived->job].records.push_back(&*archived);
      const DiskRecord*& newest = traces[archived->job].archived;  // founders read it in turn
      if (newest == nullptr || newest->run < archived->run) newest = &*archived;
    }
    for (const SaveFile& file : disk.files) with_files.insert(file.job);
  }
  for (auto& [job, trace] : traces) {
    drop_refuted_failures(trace.records);
    const ChosenHistory history = choose_history(trace.records, trace.archived);
    trace.sum = sum_of(trace.records, *history.last);
    trace.is_disputed = history.is_disputed;
    trace.has_files = with_files.contains(job);
    trace.is_alike = !difference(trace.sum.fingerprint,
                                 without_code(without_settings(volunteers.front().fingerprint)));
    trace.is_done = trace.sum.finished && trace.sum.fingerprint == volunteers.front().fingerprint;
  }
  return traces;
}

bool is_among(const std::vector<JobId>& jobs, JobId job) {
  return std::ranges::count(jobs, job) > 0;
}

void retire(Past& past, JobId job) {
  std::erase(past.retired, job);
  past.retired.push_back(job);
}

// Jobs whose disks are here come last, and so are the last to be forgotten.
void drop_retired(Past& past, Traces& traces) {
  for (const auto& [job, trace] : traces) {
    for (const JobId earlier : trace.sum.retired) retire(past, earlier);
  }
  std::erase_if(traces, [&](const auto& entry) {
    const bool is_retired = is_among(past.retired, entry.first);
    if (is_retired || entry.second.sum.finished) retire(past, entry.first);
    return is_retired;
  });
}

// The flag acts once: never on the job that it began, nor while an agent is resuming its own.
bool is_asked_to_start_over(const std::vector<Volunteer>& volunteers, const Traces& traces) {
  return std::ranges::any_of(volunteers, &Volunteer::start_over) &&
         std::ranges::none_of(volunteers, [&](const Volunteer& volunteer) {
           return volunteer.own_job && traces.contains(*volunteer.own_job);
         });
}

// An archive is shared more easily than a disk, and two jobs may have the same words. So its job is
// meant only if a disk has that job too, or the launcher has run it.
void start_over(Past& past, Traces& traces, const std::vector<Volunteer>& volunteers) {
  for (const auto& [job, trace] : traces) {
    if (!trace.hosts.empty() || std::ranges::count(volunteers, job, &Volunteer::former_job) > 0)
      retire(past, job);
  }
  traces.clear();
}

// The command's own job comes first, even if it is done, then any other that has something to lose.
auto claim_of(const Trace& trace) {
  const DiskRecord& sum = trace.sum;
  const bool has_work = trace.is_saved() || (!sum.finished && trace.has_files);
  const bool is_meant = sum.finished ? trace.is_done : trace.is_alike;
  const bool is_own = is_meant && (has_work || trace.has_majority());
  return std::tuple(is_own, trace.is_saved(), has_work, trace.has_majority(), trace.is_alike,
                    !sum.finished);
}

std::string place_of(const Trace& trace) {
  std::vector<std::string> names = trace.hosts;
  if (names.size() > kMostNamed) {
    names.resize(kMostNamed);
    names.emplace_back("others");
  }
  if (trace.archived != nullptr) names.emplace_back("the archive");
  return fmt::format("superstep {} on {}", index(trace.sum.job_save), fmt::join(names, ", "));
}

void choose_job(Past& past, const Traces& traces) {
  if (traces.empty()) return;
  const Trace& best = std::ranges::max_element(traces, {}, [](const auto& entry) {
                        const Trace& trace = entry.second;
                        return std::tuple(claim_of(trace), trace.is_done, trace.sum.run);
                      })->second;
  if (best.sum.finished) {
    if (!best.sum.fingerprint.empty()) past.finished = best.sum.job;  // or else it has failed
  } else {
    past.last = best.sum;
    if (best.is_disputed) {
      past.conflict =
          "the job has gone on twice from one save, as after a restore: once on these disks, and "
          "once in the archive. The two may differ. Nothing was deleted. Leave out or clear the "
          "disks to go on from the archive, or clear the archive to go on from the disks";
    }
  }
  for (const auto& [job, other] : traces) {
    if (&other == &best || !other.is_saved() || !other.is_alike) continue;
    if (claim_of(other) != claim_of(best)) continue;
    past.conflict = fmt::format(
        "this command has been started twice, so there is another job's save beside its own: {}, "
        "and {}. Nothing was deleted. Leave out or clear the folders of one",
        place_of(best), place_of(other));
  }
}

// The launcher has seen the job that it means, in the archive or on a host, but this is not it.
void check_meant_job(Past& past, const Traces& traces, const Volunteer& disk) {
  const std::optional<JobId> meant = disk.former_job;
  if (!meant || disk.start_over || disk.own_job || traces.contains(*meant)) return;
  const std::optional<DiskRecord>& archived = disk.archived.record;
  if (!is_among(past.retired, *meant)) {
    past.lacks_meant_job = true;
    past.conflict =
        "none of the hosts that have the job's save has come. Nothing was deleted. Bring them "
        "back, "
        "or pass --start-over";
  } else if (archived && archived->job == meant && guards_a_save(*archived, {})) {
    past.conflict = fmt::format(
        "--dir and --archive {} hold a job at superstep {}, but these hosts have gone on to a "
        "later one. Nothing was deleted. Give another --scratch to resume the first, or clear the "
        "archive to leave it",
        disk.archived.folder, index(archived->job_save));
  }
}

void check_archive(Past& past, const Traces& traces, const Volunteer& founder) {
  const std::optional<DiskRecord>& record = founder.archived.record;
  if (!record || !past.conflict.empty() || !guards_a_save(*record, past.retired)) return;
  const auto change =
      difference(record->fingerprint, without_code(without_settings(founder.fingerprint)));
  const bool is_chosen = past.last && past.last->job == record->job;
  if (is_chosen && (!change || !traces.at(record->job).hosts.empty())) return;
  const char* doubt = past.starts_over ? ", or one that no disk here shows to be this job's" : "";
  past.conflict = fmt::format(
      "--archive {} holds another job's save{}. Give this job an archive of its own, or clear that "
      "folder",
      founder.archived.folder, change ? fmt::format(" ({})", *change) : doubt);
}

}  // namespace

Past recall(const std::vector<Volunteer>& volunteers) {
  Past past;
  Traces traces = trace_jobs(volunteers);
  for (const auto& [job, trace] : traces) {
    for (const DiskRecord* record : trace.records)
      past.latest_run = std::max(past.latest_run, record->run);
  }
  past.starts_over = is_asked_to_start_over(volunteers, traces);
  drop_retired(past, traces);
  if (past.starts_over) start_over(past, traces, volunteers);
  choose_job(past, traces);
  for (const Volunteer& volunteer : volunteers) {
    check_meant_job(past, traces, volunteer);
    check_archive(past, traces, volunteer);
  }
  if (past.retired.size() > kMostRetired) {
    past.retired.erase(past.retired.begin(), past.retired.end() - kMostRetired);
  }
  return past;
}

bool guards_a_save(const DiskRecord& record, const std::vector<JobId>& retired) {
  return !record.finished && record.job_save > Superstep{} && !is_among(retired, record.job);
}

std::optional<std::string> reason_to_stay_out(const Plan& plan, const Volunteer& disk) {
  const bool is_given_up = plan.starts_over && disk.start_over;
  const std::string& name = disk.member.name;
  if (!disk.record) {
    const auto is_foreign = [&](const SaveFile& file) {
      return file.job != plan.job && !is_among(plan.retired, file.job);
    };
    if (is_given_up || disk.lost_record.empty() || std::ranges::none_of(disk.files, is_foreign))
      return std::nullopt;
    return fmt::format("{} may hold another job's save: {}. Mend that, or give it another --dir",
                       name, disk.lost_record);
  }
  const DiskRecord& record = *disk.record;
  if (!guards_a_save(record, plan.retired)) return std::nullopt;
  if (record.job != plan.job) {
    if (is_given_up && record.job != disk.own_job) return std::nullopt;
    return fmt::format(
        "{} holds another job's save, at superstep {}. To resume that job, stop the others and "
        "start all its machines together. Or else give this machine another --dir",
        name, index(record.job_save));
  }
  if (record.run == plan.run || record.run < plan.went_back_in || record.job_save <= plan.superstep)
    return std::nullopt;
  return fmt::format(
      "{} holds this job's save at superstep {}, but the others began at {} without it. Stop them, "
      "and start all machines together",
      name, index(record.job_save), index(plan.superstep));
}

Superstep job_save_known_to(const Volunteer& disk) {
  return recall({disk}).last.value_or(DiskRecord{}).job_save;
}

}  // namespace polder
