#include "protocol/lifecycle/ownership.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace polder {
namespace {

// A disk that has been away for more jobs than this is refused until it is cleared.
constexpr std::size_t kMostRetired = 64;
constexpr std::size_t kMostNamed = 6;
constexpr std::size_t kMostGivenUp = 4;

// What is left of one job.
struct Trace {
  JobChain chain;         // the tip with most to lose comes first
  bool is_named = false;  // by --resume-from
  bool is_on_a_disk = false;
  bool has_files = false;
  bool is_alike = false;           // the command could resume it, at most with a change accepted
  bool is_done = false;            // this very command has finished it
  std::optional<JobId> successor;  // a job of this command that has retired it, in vain
  std::map<std::uint64_t, DiskRecord> given_up;  // by run

  const DiskRecord& record() const { return chain.tips.front().record; }
  bool has_majority() const { return record().voters.are_mostly_among(record().ids); }
  bool is_saved() const { return guards_a_save(record(), {}); }
  bool has_work() const { return is_saved() || (!record().finished && has_files); }
};

using Traces = std::map<JobId, Trace>;

// A run that was chosen at one save may turn up again with a later one.
std::string full_name(const DiskRecord& record) {
  return fmt::format("{}-{}", name_of_run(record.run), index(record.job_save));
}

std::string chosen_as(const DiskRecord& record) {
  const auto entry = record.entries.find(kChosenEntry);
  return entry == record.entries.end() ? "" : entry->second.value;
}

// The flag may stay on a command, so it also names the runs that have followed its choice. Other
// descendants of its run may have forked within that.
bool is_named(const DiskRecord& record, const std::set<std::string>& names) {
  return names.contains(name_of_run(record.run)) || names.contains(full_name(record)) ||
         names.contains(chosen_as(record));
}

void choose_tips(Trace& trace, const std::set<std::string>& names) {
  std::vector<Tip>& tips = trace.chain.tips;
  const auto is_chosen = [&](const Tip& tip) { return is_named(tip.record, names); };
  std::map<std::uint64_t, DiskRecord>& given_up = trace.given_up;
  for (Tip& tip : tips) {
    for (DiskRecord& other : std::exchange(tip.record.given_up, {})) {
      other.ids = tip.record.ids;
      given_up[other.run] = other;
    }
  }
  if (std::ranges::none_of(tips, is_chosen)) {
    for (const auto& [run, other] : given_up) {
      if (is_named(other, names)) tips.push_back({other});
    }
  }
  trace.is_named = std::ranges::any_of(tips, is_chosen);
  if (trace.is_named) {
    for (const Tip& tip : tips) given_up[tip.record.run] = tip.record;
    std::erase_if(tips, std::not_fn(is_chosen));
  }
  for (const Tip& tip : tips) given_up.erase(tip.record.run);
  while (given_up.size() > kMostGivenUp) given_up.erase(given_up.begin());
  std::ranges::sort(tips, std::greater(), [](const Tip& tip) {
    return std::tuple(!tip.record.finished, tip.record.job_save, tip.record.run);
  });
}

Traces trace_jobs(const std::vector<Volunteer>& volunteers) {
  Traces traces;
  std::set<JobId> with_files;
  std::set<std::string> names;
  for (const Volunteer& disk : volunteers) {
    if (disk.record) traces[disk.record->job].is_on_a_disk = true;
    if (disk.archived.record) traces.try_emplace(disk.archived.record->job);
    for (const SaveFile& file : disk.files) with_files.insert(file.job);
    if (!disk.resume_from.empty()) names.insert(disk.resume_from);
  }
  for (auto& [job, trace] : traces) {
    const Fingerprint& command = volunteers.front().fingerprint;
    trace.chain = read_chain(job, volunteers);
    choose_tips(trace, names);
    trace.has_files = with_files.contains(job);
    trace.is_alike =
        !difference(trace.record().fingerprint, without_code(without_settings(command)));
    // The ledger tells whether a file matters that only one of the two has.
    trace.is_done = trace.record().finished && !difference(trace.record().fingerprint, command) &&
                    without_files(trace.record().fingerprint) == without_files(command);
  }
  return traces;
}

bool is_among(const std::vector<JobId>& jobs, JobId job) {
  return std::ranges::count(jobs, job) > 0;
}

bool is_released(const DiskRecord& record, const std::vector<JobId>& retired,
                 const Retirements& retired_at) {
  const auto seen = retired_at.find(record.job);
  return is_among(retired, record.job) &&
         (seen == retired_at.end() || seen->second.covers({record.run, record.job_save}));
}

void retire(Past& past, JobId job) {
  std::erase(past.retired, job);
  past.retired.push_back(job);
}

void retire(Past& past, JobId job, Retirement seen) {
  retire(past, job);
  past.retired_at[job] = std::max(past.retired_at[job], seen);
}

void retire(Past& past, const Trace& trace) {
  const DiskRecord& record = trace.record();
  const auto [run, job_save] = *trace.chain.runs.rbegin();
  const bool has_succeeded = record.finished && !record.has_failed && !record.fingerprint.empty();
  retire(past, record.job, {run, has_succeeded ? Superstep{~std::uint64_t{0}} : job_save});
}

bool is_some_agents_own(JobId job, const std::vector<Volunteer>& volunteers) {
  return std::ranges::count(volunteers, job, &Volunteer::own_job) > 0;
}

// One disk's word does not end a job that has saved since. Nor does it while the job still has most
// of its voters: the run that discarded it would have taken their disks.
bool is_replaced(const Trace& trace, const Trace& later, const std::vector<Volunteer>& volunteers) {
  const DiskRecord& record = trace.record();
  const DiskRecord& by = later.record();
  if (is_some_agents_own(by.job, volunteers)) return true;
  if (!trace.has_work()) {
    // Its save may be on disks that are yet to come, and the other job may only have had a lent
    // host.
    const Fingerprint& command = volunteers.front().fingerprint;
    const bool is_meant = !record.finished && !difference(record.fingerprint, command) &&
                          difference(by.fingerprint, command);
    return !is_meant || is_released(record, by.retired, by.retired_at);
  }
  // An earlier release did not note what it saw, and may have seen only a lent host.
  if (!by.retired_at.contains(record.job) && trace.is_alike && !later.is_alike) return false;
  return is_released(record, by.retired, by.retired_at) &&
         (record.voters.present.empty() || !trace.has_majority());
}

// Jobs whose disks are here come last, and so are the last to be forgotten.
void drop_retired(Past& past, Traces& traces, const std::vector<Volunteer>& volunteers) {
  std::set<JobId> replaced;
  for (const auto& [job, trace] : traces) {
    const DiskRecord& record = trace.record();
    for (const JobId earlier : record.retired) {
      const auto seen = record.retired_at.find(earlier);
      seen == record.retired_at.end() ? retire(past, earlier) : retire(past, earlier, seen->second);
      const auto found = traces.find(earlier);
      if (found == traces.end()) continue;
      if (is_replaced(found->second, trace, volunteers)) replaced.insert(earlier);
      if (!record.fingerprint.empty() &&
          !difference(record.fingerprint, volunteers.front().fingerprint))
        found->second.successor = job;
    }
  }
  for (const auto& [job, trace] : traces) {
    if (trace.record().finished) {
      retire(past, trace);
    } else if (replaced.contains(job)) {
      retire(past, job);
    } else {
      std::erase(past.retired, job);
    }
  }
  for (const JobId job : replaced) traces.erase(job);
}

// A job save, or what a halt wrote before there was one.
bool holds_a_save(const Volunteer& disk) {
  const auto is_of_its_job = [&](const SaveFile& file) { return file.job == disk.record->job; };
  return disk.record && !disk.record->finished &&
         (disk.record->job_save > Superstep{} || std::ranges::any_of(disk.files, is_of_its_job));
}

// The flag acts once: never on the job that it began, nor while an agent is resuming its own.
bool is_asked_to_start_over(const std::vector<Volunteer>& volunteers, const Traces& traces) {
  return std::ranges::any_of(volunteers, &Volunteer::start_over) &&
         std::ranges::none_of(volunteers, [&](const Volunteer& volunteer) {
           return volunteer.own_job && traces.contains(*volunteer.own_job);
         });
}

// An agent may have waited with the flag since before the saved job began. So each speaks only for
// what it holds itself.
void heed_those_without_the_flag(Past& past, const Traces& traces,
                                 const std::vector<Volunteer>& volunteers) {
  const auto has_a_save = [&](const Volunteer& disk) {
    return holds_a_save(disk) && traces.contains(disk.record->job);
  };
  const auto keeper = std::ranges::find_if(volunteers, [&](const Volunteer& disk) {
    const std::optional<DiskRecord>& archived = disk.archived.record;
    return !disk.start_over &&
           (has_a_save(disk) || !disk.lost_record.empty() ||
            (archived && guards_a_save(*archived, past.retired, past.retired_at)));
  });
  if (keeper == volunteers.end()) return;
  past.starts_over = false;
  for (const Volunteer& disk : volunteers) {
    if (!disk.start_over || !has_a_save(disk)) continue;
    if (has_a_save(*keeper) && keeper->record->job != disk.record->job) continue;
    past.conflict = fmt::format(
        "there is a saved job, and {} was given --start-over, but {} was not. Nothing was deleted. "
        "Give that flag to all machines, or to none",
        disk.member.name, keeper->member.name);
  }
}

// An archive is shared more easily than a disk, and two jobs may have the same words. So its job is
// meant only if a disk has that job too, or the launcher has run it. Another command's job that has
// only lent a few hosts loses no more than those.
void start_over(Past& past, Traces& traces, const std::vector<Volunteer>& volunteers) {
  std::set<JobId> launched;
  std::set<JobId> with_files;
  std::set<JobId> unrecorded;
  for (const Volunteer& disk : volunteers) {
    if (disk.former_job) launched.insert(*disk.former_job);
    for (const SaveFile& file : disk.files) with_files.insert(file.job);
    unrecorded.insert(disk.archived.unrecorded.begin(), disk.archived.unrecorded.end());
  }
  for (const auto& [job, trace] : traces) {
    const bool is_meant = trace.is_alike || trace.has_majority() || unrecorded.contains(job);
    if ((trace.is_on_a_disk && is_meant) || launched.contains(job)) retire(past, trace);
  }
  for (const JobId job : unrecorded) {
    if (launched.contains(job) || with_files.contains(job)) retire(past, job);
  }
  traces.clear();
}

// The command's own job comes first, even if it is done, then any other that has something to lose.
auto claim_of(const Trace& trace) {
  const bool is_over = trace.record().finished;
  const bool has_work = trace.has_work();
  const bool is_meant = is_over ? trace.is_done : trace.is_alike;
  const bool is_own = is_meant && (has_work || trace.has_majority());
  return std::tuple(trace.is_named, is_own, trace.is_saved(), has_work, is_meant && !is_over,
                    trace.has_majority(), trace.is_alike, !is_over);
}

// With what helps a user to tell it from another.
std::string describe(const Tip& tip, const std::string& name, const Fingerprint& command) {
  const DiskRecord& record = tip.record;
  std::vector<std::string> places = tip.hosts;
  if (places.size() > kMostNamed) {
    places.resize(kMostNamed);
    places.emplace_back("others");
  }
  if (tip.is_archived) places.emplace_back("the archive");
  const std::string state = record.finished ? "is over"
                            : record.job_save == Superstep{}
                                ? "has no job save"
                                : fmt::format("is at superstep {}", index(record.job_save));
  const char* doubt = tip.is_unrecorded ? ", in a later run than any record there"
                      : difference(record.fingerprint, command) && !record.finished
                          ? ", with another program or other settings than this command"
                          : "";
  return fmt::format("{} {} on {}{}", name, state, fmt::join(places, ", "), doubt);
}

std::string describe(const std::vector<Tip>& tips, const Fingerprint& command) {
  std::vector<std::string> texts;
  for (const Tip& tip : tips) {
    const std::string name = name_of_run(tip.record.run);
    const bool is_taken = std::ranges::any_of(
        tips, [&](const Tip& other) { return chosen_as(other.record) == name; });
    texts.push_back("Run " + describe(tip, is_taken ? full_name(tip.record) : name, command));
  }
  return fmt::format("{}", fmt::join(texts, ". "));
}

void choose_job(Past& past, const Traces& traces, const Fingerprint& command) {
  const Trace& best = std::ranges::max_element(traces, {}, [](const auto& entry) {
                        const Trace& trace = entry.second;
                        return std::tuple(claim_of(trace), trace.is_done, trace.record().run);
                      })->second;
  if (best.record().finished) {
    if (best.is_done) past.finished = best.record().job;
    for (const auto& [job, other] : traces) {
      if (other.is_saved())
        past.other_save = describe(other.chain.tips, other.record().fingerprint);
    }
    return;
  }
  past.last = best.record();
  past.runs = best.chain.runs;
  for (const auto& [run, record] : best.given_up) past.given_up.push_back(record);
  if (best.chain.tips.size() > 1) {
    past.fork = fmt::format(
        "the job has {} histories, as after a restore, and they may differ. {}. Nothing was "
        "deleted. To go on with one and give up the rest, pass --resume-from RUN",
        best.chain.tips.size(), describe(best.chain.tips, command));
  }
  if (best.successor && !best.is_named) {
    past.conflict = fmt::format(
        "a saved job is here, but some of these hosts have gone on to a later one. {}. Nothing was "
        "deleted. Pass --resume-from RUN to go on with it, or --start-over, or clear the folders "
        "of one",
        describe(best.chain.tips, command));
  }
  for (const auto& [job, other] : traces) {
    if (&other == &best || !other.is_saved() || !other.is_alike) continue;
    if (claim_of(other) != claim_of(best)) continue;
    past.conflict = fmt::format(
        "this command has been started twice, so there is another job's save beside its own. {}. "
        "{}. Nothing was deleted. Pass --resume-from RUN, or leave out or clear the folders of one",
        describe(best.chain.tips, command), describe(other.chain.tips, command));
  }
}

void check_named_run(Past& past, const Traces& traces, const Volunteer& disk) {
  const auto is_named = [](const auto& entry) { return entry.second.is_named; };
  if (disk.resume_from.empty() || past.starts_over || std::ranges::any_of(traces, is_named)) return;
  std::string found;
  for (const auto& [job, trace] : traces)
    found += describe(trace.chain.tips, disk.fingerprint) + ". ";
  past.lacks_meant_job = true;
  past.conflict = fmt::format(
      "no history on these disks has run {}. {}Nothing was deleted. Start the machines that have "
      "it, or correct --resume-from",
      disk.resume_from, found);
}

// As when both were restored from a backup.
void check_restored_job(Past& past, const Traces& traces, const Volunteer& disk) {
  const std::optional<DiskRecord>& archived = disk.archived.record;
  if (!archived || archived->job != disk.former_job || !traces.contains(archived->job)) return;
  if (!traces.at(archived->job).successor || !guards_a_save(*archived, {})) return;
  past.conflict = fmt::format(
      "--dir and --archive {} hold a job at superstep {}, but these hosts have gone on to a "
      "later one. Nothing was deleted. Give another --scratch to resume the first, or clear the "
      "archive to leave it",
      disk.archived.folder, index(archived->job_save));
}

// The launcher has seen the job that it means, in the archive or on a host, but this is not it.
void check_meant_job(Past& past, const Traces& traces, const Volunteer& disk) {
  const std::optional<JobId> meant = disk.former_job;
  if (!meant || disk.start_over || disk.own_job || traces.contains(*meant)) return;
  if (is_among(past.retired, *meant)) return;
  past.lacks_meant_job = true;
  past.conflict =
      "none of the hosts that have the job's save has come. Nothing was deleted. Bring them "
      "back, or pass --start-over";
}

// Its record may be closed to this user.
void check_unrecorded_archive(Past& past, const Volunteer& founder) {
  for (const JobId job : founder.archived.unrecorded) {
    if (!past.starts_over || is_among(past.retired, job)) continue;
    past.conflict = fmt::format(
        "--archive {} holds another job's save, or one that no disk here shows to be this job's. "
        "Give this job an archive of its own, or clear that folder",
        founder.archived.folder);
  }
}

void check_archive(Past& past, const Traces& traces, const Volunteer& founder) {
  const std::optional<DiskRecord>& record = founder.archived.record;
  if (!record || !past.conflict.empty() || !guards_a_save(*record, past.retired, past.retired_at))
    return;
  const auto change =
      difference(record->fingerprint, without_code(without_settings(founder.fingerprint)));
  const bool is_chosen = past.last && past.last->job == record->job;
  if (is_chosen && (!change || traces.at(record->job).is_on_a_disk)) return;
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
  for (const auto& [job, trace] : traces)
    past.latest_run = std::max(past.latest_run, trace.chain.runs.rbegin()->first);
  // A log can outlast all records of its run.
  for (const Volunteer& volunteer : volunteers) {
    for (const CauseLog& log : volunteer.causes) {
      if (traces.contains(log.job)) past.latest_run = std::max(past.latest_run, log.run);
    }
  }
  past.starts_over = is_asked_to_start_over(volunteers, traces);
  drop_retired(past, traces, volunteers);
  if (past.starts_over) heed_those_without_the_flag(past, traces, volunteers);
  if (past.starts_over) start_over(past, traces, volunteers);
  if (!traces.empty()) choose_job(past, traces, volunteers.front().fingerprint);
  for (const Volunteer& volunteer : volunteers) {
    check_named_run(past, traces, volunteer);
    check_restored_job(past, traces, volunteer);
    check_meant_job(past, traces, volunteer);
    check_archive(past, traces, volunteer);
    check_unrecorded_archive(past, volunteer);
  }
  if (past.retired.size() > kMostRetired) {
    past.retired.erase(past.retired.begin(), past.retired.end() - kMostRetired);
  }
  std::erase_if(past.retired_at,
                [&](const auto& entry) { return !is_among(past.retired, entry.first); });
  return past;
}

Past recall(std::vector<Volunteer> disks, const Fingerprint& command,
            const std::string& resume_from) {
  for (Volunteer& disk : disks) {
    disk.fingerprint = command;
    disk.resume_from = resume_from;
  }
  return recall(disks);
}

bool guards_a_save(const DiskRecord& record, const std::vector<JobId>& retired,
                   const Retirements& retired_at) {
  return !record.finished && record.job_save > Superstep{} &&
         !is_released(record, retired, retired_at);
}

std::tuple<bool, std::uint64_t, bool, Superstep> worth_of(const DiskRecord& record,
                                                          const Past& past) {
  const bool is_of_its_history =
      past.last && past.last->job == record.job &&
      (past.last->run == record.run || past.last->link.descends_from(record.run));
  return {is_of_its_history, record.run, !record.seats.empty(), record.job_save};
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
  if (!holds_a_save(disk) || is_released(record, plan.retired, plan.retired_at))
    return std::nullopt;
  if (record.job != plan.job) {
    if (is_given_up && record.job != disk.own_job) return std::nullopt;
    return fmt::format(
        "{} holds another job's save, {}. To resume that job, stop the others and "
        "start all its machines together. Or else give this machine another --dir",
        name,
        record.job_save == Superstep{} ? "from a halt"
                                       : fmt::format("at superstep {}", index(record.job_save)));
  }
  if (record.job_save == Superstep{} || record.run == plan.run || accounts_for(plan.link, record))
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
