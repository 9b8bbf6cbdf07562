#include "protocol/lifecycle/planner.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "protocol/lifecycle/first_mark.hpp"
#include "protocol/lifecycle/first_views.hpp"
#include "protocol/lifecycle/going_back.hpp"
#include "protocol/lifecycle/one_time_flags.hpp"
#include "protocol/lifecycle/origins.hpp"
#include "protocol/lifecycle/resumption.hpp"
#include "protocol/membership/offices.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

// How long to wait for machines that would make a better plan, once there are enough for one.
constexpr Duration kStragglers = 3s;

// A seat takes the memory of its workers, of its save, and of the copy of another's.
constexpr std::uint64_t kStatesInASeat = 3;

Plan plan_a_new_job(const Settings& settings, const Past& past,
                    const std::vector<Volunteer>& volunteers, std::uint64_t random) {
  const Seating seating(settings.shape, settings.machines);
  const Save start{{}, {std::vector<Progress>(settings.shape.depth())}};
  return {.job = past.starts_over ? settings.own_job.value_or(JobId{random}) : JobId{random},
          .fingerprint = volunteers.front().fingerprint,
          .origins = std::vector(seating.pods().count, start),
          .machines = settings.machines,
          .first_seat_count = seating.seats().count,
          .retired = past.retired,
          .starts_over = past.starts_over,
          .retired_at = past.retired_at};
}

bool has_finished_before(const Past& past, const std::vector<Volunteer>& volunteers) {
  return past.finished && !is_outdated(*past.finished, volunteers);
}

Ending already_finished(const Past& past) {
  std::string reason =
      "this job has already finished, so nothing was run. Pass --start-over to run it again";
  if (!past.other_save.empty())
    reason += ". Another job here is unfinished, and keeps its save. " + past.other_save;
  return {.outcome = Outcome::kFinished, .reason = std::move(reason), .job = *past.finished};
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
    // An option may name an old result or a feed. If the job reads it, the ledger compares it.
    Fingerprint facts = other.fingerprint;
    std::erase_if(facts, [](const auto& fact) { return fact.first.ends_with(kInAnOption); });
    if (const auto changed = difference(first.fingerprint, facts)) {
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
  if (!past.last || !past.last->was_stopped || !past.fork.empty()) return std::nullopt;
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

bool goes_on(const Past& past, const Plan& plan) { return past.last && past.last->job == plan.job; }

// Fills in where the plan starts from, or says why it cannot.
std::optional<Ending> choose_origin(const Settings& settings, const Past& past,
                                    const std::vector<Volunteer>& volunteers, Plan& plan) {
  if (auto obstacle = refuse_archive_in_use(volunteers)) return obstacle;
  if (auto stop = heed_missed_stop(past, volunteers)) return stop;
  if (past.lacks_meant_job) return shortage(settings, past.conflict);
  if (!past.conflict.empty()) return refusal(past.conflict);
  if (auto obstacle = past.last ? resume(settings, past, volunteers, plan) : std::nullopt)
    return obstacle;
  // Most of that job's disks are here, and make no whole save.
  if (past.last && !goes_on(past, plan) && (past.has_majority() || settings.without_majority)) {
    plan.retired.push_back(past.last->job);
    plan.retired_at[past.last->job] = {past.last->run};
  }
  // A new job has no voters yet, so only the --join hosts keep it from beginning twice.
  if (!goes_on(past, plan) && std::ranges::any_of(volunteers, &Volunteer::is_unchartered) &&
      (past.starts_over || !has_finished_before(past, volunteers))) {
    return shortage(settings, "a new job needs most of its --join hosts");
  }
  if (plan.superstep > Superstep{} || past.starts_over) return std::nullopt;
  if (auto obstacle = refuse_to_start_anew(volunteers)) return obstacle;
  return has_finished_before(past, volunteers) ? std::optional(already_finished(past))
                                               : std::nullopt;
}

Ending too_few(const Settings& settings, const std::vector<Volunteer>& volunteers,
               const std::string& obstacle) {
  const Past past = recall(volunteers);
  if (has_finished_before(past, volunteers) && !past.starts_over && past.conflict.empty() &&
      !refuse_to_start_anew(volunteers)) {
    return already_finished(past);
  }
  return {.outcome = Outcome::kHalted,
          .reason = fmt::format("only {} of {} machines came{}{}", volunteers.size(),
                                settings.machines, obstacle.empty() ? "" : ", and ", obstacle),
          .job_save = past.last.value_or(DiskRecord{}).job_save,
          .was_before_a_run = true};
}

bool has_a_save(const Volunteer& disk) {
  return disk.record && !disk.record->finished && disk.record->job_save > Superstep{};
}

// A job keeps its seats, and makes do with machines for the copies of each pod. A new one takes the
// promise's domains, and most of its machines: blank disks that are few may belong to a saved job.
std::size_t fewest_machines(const Settings& settings, bool goes_on) {
  if (!settings.protect || settings.lone) return settings.machines;
  const std::size_t pods = settings.shape.pod_count();
  if (goes_on) return 2 * pods;
  if (settings.former_job || settings.reported_save) return settings.machines;
  return std::min(settings.machines, std::max(kDomains * pods, settings.machines / 2 + 1));
}

// Leaves out the disks that the run must not touch, and says so if too few are left. Only an
// unattended resume makes do without them, or waits for more.
std::optional<Ending> leave_out_strangers(const Settings& settings, const Plan& plan,
                                          std::size_t fewest, std::vector<Volunteer>& volunteers) {
  std::string reason;
  std::erase_if(volunteers, [&](const Volunteer& disk) {
    const std::optional<std::string> found = reason_to_stay_out(plan, disk);
    reason = found.value_or(reason);
    return found.has_value();
  });
  if (volunteers.size() >= (settings.own_job || reason.empty() ? fewest : settings.machines))
    return std::nullopt;
  return settings.own_job ? shortage(settings, reason) : refusal(reason);
}

// For each host that has called a founder and not offered itself: whether it has a job save.
std::set<bool> missing_callers(const std::vector<Volunteer>& volunteers) {
  std::map<MachineId, bool> awaited;
  for (const Volunteer& founder : volunteers) {
    awaited.insert(founder.callers.begin(), founder.callers.end());
  }
  for (const Volunteer& volunteer : volunteers) awaited.erase(volunteer.member.id);
  const auto has_save = std::views::values(awaited);
  return {has_save.begin(), has_save.end()};
}

// Blank disks cannot tell a resume from a first start, but a host that is calling them can.
bool may_pass_over_a_save(const Plan& plan, const std::vector<Volunteer>& volunteers) {
  return plan.superstep == Superstep{} && !plan.starts_over &&
         missing_callers(volunteers).contains(true);
}

// Whether a disk that is still on its way might let the run start further on, or not at all.
bool falls_short(const Past& past, const Plan& plan, const std::vector<Volunteer>& volunteers) {
  if (past.last && !past.last->voters.are_confirmed() && !past.has_majority()) return true;
  const std::set<bool> callers = missing_callers(volunteers);
  if (!goes_on(past, plan)) return !callers.empty();
  // It may have another history, which the run has to refuse, or to give up for good.
  if (callers.contains(true) || !volunteers.front().resume_from.empty()) return true;
  // It may have the observed values that printed lines rest on.
  if (plan.prints_again && past.last->needs_causes && !plan.link.accepts_a_change) return true;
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

// Whether a seat has no file of the last halt here, while a disk that had a seat is missing too.
bool lacks_part_of_a_halt(const Past& past, const Plan& plan,
                          const std::vector<Volunteer>& volunteers) {
  if (!goes_on(past, plan) || plan.link.accepts_a_change) return false;
  std::map<std::pair<std::uint64_t, std::size_t>, std::set<Seat>> halts;
  for (const Volunteer& disk : volunteers) {
    for (const SaveFile& file : disk.files) {
      if (!is_line(file.save) && file.run >= plan.origin_run && names_file(*past.last, file))
        halts[{file.run, file.seat_count}].insert(file.seat);
    }
  }
  if (halts.empty()) return false;
  const auto [run, seat_count] = halts.rbegin()->first;
  std::set<Seat> present;
  for (const Volunteer& disk : volunteers) {
    if (disk.record && disk.record->job == plan.job && disk.record->run >= run)
      present.insert(disk.record->seats.begin(), disk.record->seats.end());
  }
  return std::max(halts.rbegin()->second.size(), present.size()) < seat_count;
}

// Whether the host that has some rank's files may still be on its way, as a spare.
bool lacks_a_last_holder(const Settings& settings, const Plan& plan,
                         const std::vector<Volunteer>& volunteers) {
  const auto holders = last_holders(settings, volunteers, plan);
  return std::ranges::any_of(holders, [&](const auto& holder) {
    const DiskRecord& record = holder.second->record.value();
    return holders.size() < record.seat_count || record.job_save < plan.job_save;
  });
}

// No record of a protected job lacks voters, so no disk can lend the job's id to another start.
void name_voters(const Settings& settings, Plan& plan) {
  const Roster roster(Seating(settings.shape, settings.machines), plan.views);
  plan.elders = due_elders(roster, plan.views.size());
  if (!settings.protect || !plan.voters.present.empty()) return;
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

// Agents that a halt has sent here come together. A user may start one after another.
Duration wait_for_the_missing(const Settings& settings, const std::vector<Volunteer>& volunteers) {
  const auto has_run = [](const Volunteer& agent) {
    return agent.own_run || (agent.record && has_gone_back(*agent.record));
  };
  return settings.resumes_by_itself || std::ranges::any_of(volunteers, has_run) ? kStragglers
                                                                                : settings.cut_off;
}

std::optional<Ending> refuse_overfull(const Settings& settings, const Plan& plan,
                                      const std::vector<Volunteer>& volunteers) {
  const std::size_t seat_count = Seating(settings.shape, settings.machines).seats().count;
  std::uint64_t seat_bytes = 0;
  for (const Volunteer& disk : volunteers) {
    if (const auto& record = disk.record; record && record->job == plan.job)
      seat_bytes =
          std::max(seat_bytes, record->seat_memory_bytes * record->seat_count / seat_count);
  }
  std::map<MachineId, std::uint64_t> loads;
  for (const PodView& view : plan.views) {
    for (const Member& member : view.seats) ++loads[member.id];
  }
  for (const Volunteer& machine : volunteers) {
    const std::uint64_t seats = loads[machine.member.id];
    if (seats > 1 && machine.memory_bytes &&
        seats * kStatesInASeat * seat_bytes > machine.memory_bytes)
      return shortage(settings,
                      fmt::format("{} lacks the memory for {} seats", machine.member.name, seats));
  }
  return std::nullopt;
}

// Machines that are kept out get seats only if the rest would not do.
void seat_the_well(const Settings& settings, const std::vector<Volunteer>& volunteers,
                   std::size_t fewest, Plan& plan) {
  const auto is_well = [](const Volunteer& machine) {
    return !machine.exclusion || machine.exclusion->left == 0s;
  };
  const auto count = static_cast<std::size_t>(std::ranges::count_if(volunteers, is_well));
  if (count >= fewest && count < volunteers.size()) {
    std::vector<Volunteer> well;
    std::ranges::copy_if(volunteers, std::back_inserter(well), is_well);
    plan.views = seat_machines(settings, well, plan);
    if (std::ranges::none_of(plan.views, has_one_domain) &&
        !refuse_overfull(settings, plan, volunteers))
      return;
  }
  plan.views = seat_machines(settings, volunteers, plan);
}

std::variant<KeepWaiting, Plan, Ending> plan_with(const Settings& settings,
                                                  std::vector<Volunteer> volunteers, Duration quiet,
                                                  std::uint64_t random) {
  const bool patient = quiet < kStragglers;
  const auto willing =
      static_cast<std::size_t>(std::ranges::count(volunteers, false, &Volunteer::standby));
  if (patient && willing < settings.machines) return KeepWaiting{};
  std::ranges::sort(volunteers, {}, [](const Volunteer& volunteer) {
    const Member& member = volunteer.member;
    return std::tuple(volunteer.standby, volunteer.exclusion.has_value(), member.domain.size(),
                      member.domain, member.name);
  });
  if (auto obstacle = refuse_unequal(volunteers)) return *obstacle;

  const Past past = recall(volunteers);
  Plan plan = plan_a_new_job(settings, past, volunteers, random);
  std::optional<Ending> obstacle = choose_origin(settings, past, volunteers, plan);
  if (patient && (obstacle || (settings.protect && falls_short(past, plan, volunteers))))
    return KeepWaiting{};
  if (patient && lacks_a_last_holder(settings, plan, volunteers)) return KeepWaiting{};
  if (!obstacle && quiet < settings.cut_off && may_pass_over_a_save(plan, volunteers))
    return KeepWaiting{};
  if (!obstacle && !settings.has_every_disk && quiet < wait_for_the_missing(settings, volunteers) &&
      lacks_part_of_a_halt(past, plan, volunteers))
    return KeepWaiting{};
  plan.run = name_run(plan.link, past.latest_run, random);
  plan.entries.try_emplace(kTimelineEntry, NamedEntry{plan.run});
  // No save is discarded without all machines, or the missing could hold it for the job's.
  const bool discards = !goes_on(past, plan) && std::ranges::any_of(volunteers, has_a_save);
  const std::size_t fewest =
      discards ? settings.machines : fewest_machines(settings, goes_on(past, plan));
  if (!obstacle) obstacle = leave_out_strangers(settings, plan, fewest, volunteers);
  if (obstacle && (patient || (obstacle->may_pass && quiet < settings.cut_off)))
    return KeepWaiting{};
  if (obstacle) return *obstacle;
  const bool may_be_joined = patient || (!goes_on(past, plan) && quiet < settings.cut_off);
  if (may_be_joined && volunteers.size() < settings.machines) return KeepWaiting{};

  seat_the_well(settings, volunteers, fewest, plan);
  if (auto overfull = refuse_overfull(settings, plan, volunteers)) return *overfull;
  name_voters(settings, plan);
  locate_voters(volunteers, plan);
  for (const PodView& view : plan.views) {
    if (!settings.protect || settings.lone || count_domains(view.seats) >= kDomains) continue;
    if (patient) return KeepWaiting{};
    // A job that has outlived a domain goes on as it was, unprotected.
    if (goes_on(past, plan) && !has_one_domain(view)) continue;
    return refusal("a protected pod needs three failure domains. Add hosts, or pass --protect off");
  }
  return plan;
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
  if (settings.first_run && has_one_time_flags(settings)) {
    const std::optional<DiskRecord> last = recall(volunteers).last;
    if (last && are_flags_used(settings, last->job, last->entries)) {
      Settings plain = settings;
      drop_one_time_flags(plain);
      for (Volunteer& volunteer : volunteers) volunteer.resume_from.clear();
      return draw_up_plan(plain, std::move(volunteers), quiet, random);
    }
  }
  if (volunteers.size() >= settings.machines)
    return plan_with(settings, std::move(volunteers), quiet, random);
  if (volunteers.size() >= fewest_machines(settings, true) &&
      quiet >= wait_for_the_missing(settings, volunteers)) {
    auto drawn = plan_with(settings, volunteers, quiet, random);
    if (std::holds_alternative<Plan>(drawn)) return drawn;
    // Nothing is refused for good on the word of too few.
    const Ending* obstacle = std::get_if<Ending>(&drawn);
    if (obstacle && obstacle->was_asked) return drawn;
    if (obstacle && quiet >= settings.cut_off)
      return too_few(settings, volunteers, obstacle->reason);
  }
  if (quiet < settings.cut_off) return KeepWaiting{};
  return too_few(settings, volunteers, "");
}

}  // namespace polder
