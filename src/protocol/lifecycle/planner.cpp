#include "protocol/lifecycle/planner.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "protocol/lifecycle/first_mark.hpp"
#include "protocol/lifecycle/first_views.hpp"
#include "protocol/lifecycle/lineage.hpp"
#include "protocol/lifecycle/origins.hpp"
#include "protocol/lifecycle/ownership.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

// How long to wait for machines that would make a better plan, once there are enough for one.
constexpr Duration kStragglers = 3s;

constexpr std::size_t kMostNamedSeats = 8;
constexpr std::size_t kMostStarts = 16;

Ending refusal(std::string reason) { return {Outcome::kRefused, std::move(reason)}; }

// For want of disks that may only be late, or beyond a cut.
Ending shortage(const Settings& settings, std::string reason) {
  return {.outcome = Outcome::kRefused,
          .reason = std::move(reason),
          .may_pass = !settings.has_every_disk,
          .was_before_a_run = true};
}

// None if the saved job may go on although its fingerprint has changed.
std::optional<Ending> refuse_change(const Settings& settings, const Fingerprint& before,
                                    const Fingerprint& now) {
  const auto refuse = [](std::string_view cause, std::string_view cure) {
    return refusal(fmt::format(
        "cannot resume the saved job, because {}. {}Pass --start-over to discard it, or use "
        "another --dir",
        cause, cure));
  };
  if (const auto changed = difference(before, without_code(without_settings(now))))
    return refuse(*changed, "To go on with it, give the command and files that it had. ");
  if (const auto changed = difference(before, without_code(now));
      changed && !settings.accept_changed_inputs) {
    return refuse(*changed,
                  "Put the file back, or pass --accept-changed-inputs if the program can go on "
                  "with the new one. ");
  }
  const auto changed = difference(before, without_settings(now));
  if (!changed || settings.accept_changed_program) return std::nullopt;
  return refuse(*changed,
                "If it has the same declarations and loops, as after an upgrade of Polder, pass "
                "--accept-changed-program to go on with it. ");
}

// The files decide, since a halt writes newer saves than it names.
Origins newest_whole(const Settings& settings, const DiskRecord& last,
                     const std::vector<Volunteer>& disks, Usable usable) {
  return find_origins(disks, last, settings.shape, settings.machines, usable);
}

std::string missing_seats(const DiskRecord& last, const std::vector<Volunteer>& disks) {
  std::set<Seat> found;
  std::size_t count = last.seat_count;
  for (const Volunteer& disk : disks) {
    for (const std::vector<SaveFile>* files : {&disk.files, &disk.archived.files}) {
      for (const SaveFile& file : *files) {
        if (file.job != last.job || job_superstep(file.save) != last.job_save) continue;
        found.insert(file.seat);
        count = file.seat_count;
      }
    }
  }
  std::vector<std::string> names;
  for (const Seat seat : Range<Seat>{{}, count}) {
    if (!found.contains(seat)) names.push_back(std::to_string(index(seat)));
  }
  if (names.empty()) return "";  // but they are of several runs
  return fmt::format(" (seat {}{})", fmt::join(names | std::views::take(kMostNamedSeats), ", "),
                     names.size() > kMostNamedSeats ? ", ..." : "");
}

// `whole` is the newest save that this command could start from.
Ending refuse_to_go_back(const Settings& settings, const DiskRecord& last,
                         const std::vector<Volunteer>& disks, Superstep whole) {
  const std::string way_back =
      whole == Superstep{}
          ? "pass --start-over"
          : fmt::format("pass --accept-older-save to go back to superstep {}", index(whole));
  const Settings before{.shape = settings.shape, .machines = last.seat_count};
  if (newest_whole(before, last, disks, Usable::kAllSaves).superstep() >= last.job_save) {
    return refusal(fmt::format(
        "a halt wrote the job save at superstep {}, so it fits only {} machines and the same "
        "program and inputs. Resume like that and then stop the job, or {}",
        index(last.job_save), last.seat_count, way_back));
  }
  DiskRecord unaware = last;
  unaware.starts.clear();
  unaware.ancestors = {~std::uint64_t{0}};  // so that every run passes for one
  if (newest_whole(settings, unaware, disks, Usable::kOnlyLines).superstep() == last.job_save) {
    return shortage(
        settings,
        fmt::format("a later run went on without the job save at superstep {}, and its lines may "
                    "contradict that save. Nothing was deleted. To resume from the save, leave out "
                    "that run's disks and archive. To keep to its lines, {}",
                    index(last.job_save), way_back));
  }
  const auto unread =
      std::ranges::find_if(disks, [](const Volunteer& disk) { return !disk.unread_file.empty(); });
  return shortage(
      settings,
      fmt::format("parts of the job save at superstep {}{} {}. Nothing was deleted. Start the "
                  "machines that hold other copies, or {}",
                  index(last.job_save), missing_seats(last, disks),
                  unread == disks.end() ? "are on none of these disks"
                                        : "have no sound copy here: " + unread->unread_file,
                  way_back));
}

void start_from(Origins origins, const DiskRecord& last, Plan& plan) {
  plan.superstep = origins.superstep();
  plan.resumes_a_halt = !std::ranges::all_of(origins.saves, is_line);
  plan.job_save = std::min(last.job_save, plan.superstep);
  plan.origin_run = origins.run;
  plan.ancestors = ancestors_after(last, origins.run);
  if (origins.seat_count != plan.first_seat_count) plan.former_seat_count = origins.seat_count;
  plan.first_seat_count = last.first_seat_count;
  plan.origins = std::move(origins.saves);
  plan.origin_holders = std::move(origins.holders);
  plan.is_archived = origins.is_archived;
  plan.observers = std::move(origins.observers);
  plan.entries = last.entries;
}

// Disks that take no part in this run keep the saves that it goes on without.
void note_start(const DiskRecord& last, bool may_differ, Plan& plan) {
  RunStart start{plan.run, plan.superstep, may_differ, plan.resumes_a_halt, plan.origin_run};
  for (const Save& origin : plan.origins)
    start.passed = std::max(start.passed, origin.position[kJobLevel].passed);
  plan.starts = last.starts;
  // Tries from one save take one place.
  std::erase_if(plan.starts, [&](RunStart earlier) {
    earlier.run = start.run;
    return earlier == start;
  });
  if (plan.starts.size() >= kMostStarts) plan.starts.erase(plan.starts.begin());
  plan.starts.push_back(start);
}

Plan plan_a_new_job(const Settings& settings, const Past& past,
                    const std::vector<Volunteer>& volunteers, std::uint64_t random) {
  const Seating seating(settings.shape, settings.machines);
  const Save start{{}, {std::vector<Progress>(settings.shape.depth())}};
  const std::uint64_t run = run_after(past.latest_run, random);
  return {.job = past.starts_over ? settings.own_job.value_or(JobId{random}) : JobId{random},
          .run = run,
          .fingerprint = volunteers.front().fingerprint,
          .origins = std::vector(seating.pods().count, start),
          .machines = settings.machines,
          .first_seat_count = seating.seats().count,
          .retired = past.retired,
          .starts_over = past.starts_over};
}

bool is_outdated(JobId job, const std::vector<Volunteer>& disks) {
  return std::ranges::any_of(disks,
                             [&](const Volunteer& disk) { return disk.outdated.contains(job); });
}

bool is_own_job(JobId job, const std::vector<Volunteer>& disks) {
  return std::ranges::count(disks, job, &Volunteer::own_job) > 0;
}

// Whether the user has gone back to the files of the job save, which the last run had not.
bool is_put_back(const Settings& settings, const DiskRecord& last,
                 const std::vector<Volunteer>& disks, const Fingerprint& now) {
  return !last.saved_with.empty() && difference(last.fingerprint, now) &&
         !difference(last.saved_with, now) &&
         newest_whole(settings, last, disks, Usable::kOnlyLines).superstep() == last.job_save;
}

// As after a power cut in the job's first moment, before most of them had a record. Such a disk
// may have one by now, from a later agent.
bool may_be_its_voters(const std::vector<Volunteer>& disks, const DiskRecord& last) {
  const Voters& voters = last.voters;
  const auto is_voter = [&](MachineId id) { return voters.includes(id); };
  std::multiset<std::string_view> others;
  for (const Volunteer& disk : disks) {
    if (!disk.record || std::ranges::none_of(disk.record->ids, is_voter))
      others.insert(disk.member.domain);
  }
  std::set<MachineId> ids = last.ids;
  for (std::size_t at = 0; at < std::min(voters.domains.size(), voters.present.size()); ++at) {
    if (!ids.contains(voters.present[at]) && others.extract(voters.domains[at]))
      ids.insert(voters.present[at]);
  }
  return voters.are_mostly_among(ids);
}

// For the files of a run that no record names. A run writes its record first. So if they lie beside
// an earlier one, that has been put back. If it is only lost, their labels tell what made them.
bool may_take_unrecorded_run(std::uint64_t run, const Fingerprint& now,
                             const std::vector<Volunteer>& disks) {
  const std::uint64_t digest = digest_of_facts(now);
  bool is_alike = false;
  bool is_restored = false;
  const auto examine = [&](const auto& folder) {
    for (const SaveFile& file : folder.files) {
      if (file.run != run) continue;
      is_alike = is_alike || file.made_with == digest;
      is_restored = is_restored || folder.record;
    }
  };
  for (const Volunteer& disk : disks) {
    examine(disk);
    examine(disk.archived);
  }
  return is_alike && !is_restored;
}

Ending refuse_unrecorded_save(const Settings& settings, const Origins& origins) {
  return shortage(
      settings,
      fmt::format("the save at superstep {} is of a later run than any record here, as when a "
                  "backup is copied over a job's folders, so another program may have made it. "
                  "Nothing was deleted. Clear --dir and the archive and then restore the backup, "
                  "or pass --accept-changed-program to go on from that save",
                  index(origins.superstep())));
}

// Makes the plan of a new job that of a resume, or says why it cannot.
std::optional<Ending> resume(const Settings& settings, const Past& past,
                             const std::vector<Volunteer>& disks, Plan& plan) {
  const DiskRecord& last = *past.last;
  Origins origins = newest_whole(settings, last, disks, Usable::kAllSaves);
  const bool differs = difference(last.fingerprint, plan.fingerprint).has_value();
  const bool has_no_save = std::max(origins.superstep(), last.job_save) == Superstep{};
  const bool is_accepted = settings.accept_changed_inputs &&
                           !refuse_change(settings, last.fingerprint, plan.fingerprint);
  if (has_no_save && !is_accepted && (differs || is_outdated(last.job, disks))) return std::nullopt;
  const bool put_back = is_put_back(settings, last, disks, plan.fingerprint);
  if (differs && !put_back) {
    if (auto ending = refuse_change(settings, last.fingerprint, plan.fingerprint)) return ending;
  }
  // A changed program need not send what the logs of the old one hold. The fingerprint does not
  // show a change in its modules or libraries.
  const bool is_changed =
      put_back || settings.accept_changed_program || settings.accept_changed_inputs;
  if (is_changed) origins = newest_whole(settings, last, disks, Usable::kOnlyLines);
  // A script or settings file that is missing counts as unchanged, since the job has its copy.
  Fingerprint fingerprint = plan.fingerprint;
  fingerprint.insert(last.fingerprint.begin(), last.fingerprint.end());
  if (origins.run > last.run) {
    if (!settings.accept_changed_program &&
        !may_take_unrecorded_run(origins.run, fingerprint, disks))
      return refuse_unrecorded_save(settings, origins);
    plan.run = std::max(plan.run, run_after(origins.run, plan.run << (64 - kRandomRunBits)));
  }
  const bool goes_back = origins.superstep() < last.job_save;
  if (goes_back && (!settings.accept_older_save || origins.superstep() == Superstep{})) {
    return refuse_to_go_back(settings, last, disks, origins.superstep());
  }
  if (!settings.without_majority && !past.has_majority()) {
    // Nothing tells this from a job's first start, unless an agent is resuming its own.
    if (has_no_save && may_be_its_voters(disks, last) && !is_own_job(last.job, disks)) {
      choose_first_mark(last, is_changed, last.seat_count, plan);
      return std::nullopt;
    }
    return shortage(settings,
                    "half or more of the machines that ran the job last are not here, so they may "
                    "be running it. If they are not, pass --without-majority");
  }
  plan.job = last.job;
  plan.fingerprint = std::move(fingerprint);
  if (!put_back) {
    plan.saved_with = last.saved_with.empty() && differs ? last.fingerprint : last.saved_with;
  }
  const bool had_other_inputs = is_outdated(last.job, disks) && origins.run != last.run;
  // A stencil takes two more supersteps on another number of machines.
  const bool moves_cells = last.observes && last.seat_count != plan.first_seat_count;
  const bool may_differ = is_changed || had_other_inputs || last.may_differ || moves_cells;
  const std::size_t seat_count = plan.first_seat_count;
  plan.voters = last.voters;
  plan.went_back_in = goes_back ? plan.run : last.went_back_in;
  start_from(std::move(origins), last, plan);
  choose_first_mark(last, is_changed || had_other_inputs, seat_count, plan);
  note_start(last, may_differ, plan);
  return std::nullopt;
}

// One that failed before it had a save has no fingerprint.
bool has_finished_before(const Past& past, const std::vector<Volunteer>& volunteers) {
  return past.finished && !is_outdated(*past.finished, volunteers) &&
         std::ranges::none_of(volunteers, [&](const Volunteer& disk) {
           const auto differs = [&](const std::optional<DiskRecord>& record) {
             return record && record->job == past.finished && record->finished &&
                    record->fingerprint != disk.fingerprint;
           };
           return differs(disk.record) || differs(disk.archived.record);
         });
}

Ending already_finished(const Past& past) {
  return {
      .outcome = Outcome::kFinished,
      .reason =
          "this job has already finished, so nothing was run. Pass --start-over to run it again",
      .job = *past.finished};
}

// A record that cannot be read may name a job save, so it rules out a start from the beginning.
std::optional<Ending> refuse_to_start_anew(const std::vector<Volunteer>& volunteers) {
  for (const Volunteer& volunteer : volunteers) {
    if (volunteer.lost_record.empty()) continue;
    return refusal(fmt::format(
        "{}. There may be a saved job, so nothing was started or deleted. Mend that, or pass "
        "--start-over to discard it",
        volunteer.lost_record));
  }
  return std::nullopt;
}

std::optional<Ending> refuse_unequal(const std::vector<Volunteer>& volunteers) {
  const Volunteer& first = volunteers.front();
  for (const Volunteer& other : volunteers) {
    if (const auto changed = difference(first.fingerprint, other.fingerprint)) {
      return refusal(fmt::format("{} was not given the same job as {}: {}", other.member.name,
                                 first.member.name, *changed));
    }
    if (other.machines != first.machines) {
      return refusal(fmt::format("{} was told of {} machines, and {} of {}", other.member.name,
                                 other.machines, first.member.name, first.machines));
    }
  }
  return std::nullopt;
}

// Agents that were cut off from their job wait for it. Any others were started by mistake.
std::optional<Ending> refuse_archive_in_use(const std::vector<Volunteer>& volunteers) {
  for (const Volunteer& founder : volunteers) {
    if (!founder.archived.is_in_use) continue;
    Ending ending = refusal(fmt::format(
        "--archive {} is in use by a job that is running. Stop that first, or give this job an "
        "archive of its own",
        founder.archived.folder));
    ending.may_pass = founder.archived.record && founder.archived.record->job == founder.own_job;
    return ending;
  }
  return std::nullopt;
}

// Agents that were cut off have not heard of a stop. Only one that the user has started since then
// shows that the job is to go on.
std::optional<Ending> heed_missed_stop(const Past& past, const std::vector<Volunteer>& volunteers) {
  if (!past.last || !past.last->was_stopped) return std::nullopt;
  const DiskRecord& last = *past.last;
  const auto has_missed_it = [&](const Volunteer& agent) {
    return agent.own_job == last.job && agent.own_run &&
           run_number(*agent.own_run) <= run_number(last.run);
  };
  if (!std::ranges::all_of(volunteers, has_missed_it)) return std::nullopt;
  return Ending{.outcome = Outcome::kHalted,
                .reason = "it was asked to stop while this machine was out of touch",
                .job_save = last.job_save,
                .was_asked = true,
                .was_saved_first = true,
                .was_before_a_run = true};
}

// Fills in where the plan starts from, or says why it cannot.
std::optional<Ending> choose_origin(const Settings& settings, const Past& past,
                                    const std::vector<Volunteer>& volunteers, Plan& plan) {
  if (auto obstacle = refuse_archive_in_use(volunteers)) return obstacle;
  if (auto stop = heed_missed_stop(past, volunteers)) return stop;
  if (past.lacks_meant_job) return shortage(settings, past.conflict);
  if (!past.conflict.empty()) return refusal(past.conflict);
  if (auto obstacle = past.last ? resume(settings, past, volunteers, plan) : std::nullopt)
    return obstacle;
  if (plan.superstep > Superstep{} || past.starts_over) return std::nullopt;
  if (auto obstacle = refuse_to_start_anew(volunteers)) return obstacle;
  return has_finished_before(past, volunteers) ? std::optional(already_finished(past))
                                               : std::nullopt;
}

Ending too_few(const Settings& settings, const std::vector<Volunteer>& volunteers) {
  const Past past = recall(volunteers);
  if (has_finished_before(past, volunteers) && !past.starts_over && past.conflict.empty() &&
      !refuse_to_start_anew(volunteers)) {
    return already_finished(past);
  }
  return {
      .outcome = Outcome::kHalted,
      .reason = fmt::format("only {} of {} machines came", volunteers.size(), settings.machines),
      .job_save = past.last.value_or(DiskRecord{}).job_save,
      .was_before_a_run = true};
}

// Leaves out the disks that the run must not touch, and says so if too few are left. Only an
// unattended resume waits for more.
std::optional<Ending> leave_out_strangers(const Settings& settings, const Plan& plan,
                                          std::vector<Volunteer>& volunteers) {
  std::string reason;
  std::erase_if(volunteers, [&](const Volunteer& disk) {
    const std::optional<std::string> found = reason_to_stay_out(plan, disk);
    reason = found.value_or(reason);
    return found.has_value();
  });
  if (volunteers.size() >= settings.machines) return std::nullopt;
  return settings.own_job ? shortage(settings, reason) : refusal(reason);
}

bool awaits_a_caller(const std::vector<Volunteer>& volunteers) {
  std::set<MachineId> awaited;
  for (const Volunteer& founder : volunteers) {
    awaited.insert(founder.callers.begin(), founder.callers.end());
  }
  for (const Volunteer& volunteer : volunteers) awaited.erase(volunteer.member.id);
  return !awaited.empty();
}

// Whether a disk that is still on its way might let the run start further on.
bool falls_short(const Past& past, const Plan& plan, const std::vector<Volunteer>& volunteers) {
  if (past.last && !past.last->voters.are_confirmed() && !past.has_majority()) return true;
  if (!past.last || past.last->job != plan.job) return awaits_a_caller(volunteers);
  // It may have the rest of a newer save that a halt wrote.
  const auto has_newer = [&](const Volunteer& disk) {
    return std::ranges::any_of(disk.files, [&](const SaveFile& file) {
      return file.job == plan.job && job_superstep(file.save) > plan.superstep;
    });
  };
  // The archive's files are not verified until they are read.
  const auto is_on_no_disk = [](const auto& entry) { return entry.second.empty(); };
  // Disks that know of no save may be those of machines that left before there was one. And a
  // minority of the disks may be from before the newest save, as may any from before the voters.
  return plan.superstep < std::max(past.last->job_save, Superstep{1}) || !past.has_majority() ||
         !past.last->voters.are_confirmed() || std::ranges::any_of(volunteers, has_newer) ||
         std::ranges::any_of(plan.origin_holders, is_on_no_disk);
}

// No record of a protected job lacks voters, so no disk can lend the job's id to another start.
void name_voters(const Settings& settings, Plan& plan) {
  if (!settings.protect || !plan.voters.present.empty()) return;
  const Roster roster(Seating(settings.shape, settings.machines), plan.views);
  plan.voters = first_voters(roster, plan.run, plan.views.size());
}

void locate_voters(const std::vector<Volunteer>& volunteers, Plan& plan) {
  for (const MachineId voter : plan.voters.all()) {
    const auto casts_it = [&](const std::optional<DiskRecord>& record) {
      return record && record->job == plan.job && record->ids.contains(voter);
    };
    for (const Volunteer& disk : volunteers) {
      if (casts_it(disk.record)) plan.heirs.emplace(voter, disk.member.id);
      if (casts_it(disk.archived.record)) plan.archived_voters.insert(voter);
    }
  }
}

}  // namespace

ResumePoint resume_point(const std::vector<Volunteer>& disks, const Shape& shape,
                         std::size_t machines) {
  const std::optional<DiskRecord> last = recall(disks).last;
  if (!last) return {Superstep{}};
  const Superstep whole =
      find_origins(disks, *last, shape, machines, Usable::kAllSaves).superstep();
  return {whole < last->job_save ? std::nullopt : std::optional(whole), last->job_save};
}

std::variant<KeepWaiting, Plan, Ending> draw_up_plan(const Settings& settings,
                                                     std::vector<Volunteer> volunteers,
                                                     Duration quiet, std::uint64_t random) {
  if (volunteers.size() < settings.machines) {
    if (quiet < settings.cut_off) return KeepWaiting{};
    return too_few(settings, volunteers);
  }
  const bool patient = quiet < kStragglers;
  const auto willing =
      static_cast<std::size_t>(std::ranges::count(volunteers, false, &Volunteer::standby));
  if (patient && willing < settings.machines) return KeepWaiting{};
  std::ranges::sort(volunteers, {}, [](const Volunteer& volunteer) {
    const Member& member = volunteer.member;
    return std::tuple(volunteer.standby, member.domain.size(), member.domain, member.name);
  });
  if (auto obstacle = refuse_unequal(volunteers)) return *obstacle;

  const Past past = recall(volunteers);
  Plan plan = plan_a_new_job(settings, past, volunteers, random);
  std::optional<Ending> obstacle = choose_origin(settings, past, volunteers, plan);
  if (patient && (obstacle || (settings.protect && falls_short(past, plan, volunteers))))
    return KeepWaiting{};
  if (!obstacle) obstacle = leave_out_strangers(settings, plan, volunteers);
  if (obstacle && (patient || (obstacle->may_pass && quiet < settings.cut_off)))
    return KeepWaiting{};
  if (obstacle) return *obstacle;

  plan.views = seat_machines(settings, volunteers, plan.job);
  name_voters(settings, plan);
  locate_voters(volunteers, plan);
  for (const PodView& view : plan.views) {
    if (!settings.protect || settings.lone || count_domains(view.seats) >= kDomains) continue;
    if (patient) return KeepWaiting{};
    // A job that has outlived a domain goes on as it was, unprotected.
    if (plan.superstep > Superstep{} && !has_one_domain(view)) continue;
    return refusal("a protected pod needs three failure domains. Add hosts, or pass --protect off");
  }
  return plan;
}

}  // namespace polder
