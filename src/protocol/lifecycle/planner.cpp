#include "protocol/lifecycle/planner.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/lifecycle/first_views.hpp"
#include "protocol/lifecycle/origins.hpp"
#include "protocol/membership/roster.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

// How long to wait for machines that would make a better plan, once there are enough for one.
constexpr Duration kStragglers = 3s;

// What the disks together say of the job that ran last.
struct Past {
  std::optional<DiskRecord> last;  // none if there is nothing to go on with
  std::uint64_t runs = 0;
  std::optional<JobId> finished;
  std::string unread_file;  // as in Volunteer, from any of them

  bool has_majority() const { return last->voters.are_mostly_among(last->ids); }
};

Past recall(const std::vector<Volunteer>& volunteers, bool start_over) {
  Past past;
  // Two jobs may have the same run number. The one with more to lose wins, or else the one that
  // began again after the other, and so counted on from its voters' edition.
  const auto age = [](const DiskRecord& record) {
    return std::tuple(record.run, record.job_save, record.finished, record.printed,
                      record.voters.edition.back());
  };
  for (const Volunteer& volunteer : volunteers) {
    if (volunteer.record && (!past.last || age(*volunteer.record) > age(*past.last))) {
      past.last = volunteer.record;
      past.runs = past.last->run;
    }
  }
  if (!past.last) return past;
  DiskRecord& last = *past.last;
  for (const Volunteer& volunteer : volunteers) {
    if (past.unread_file.empty()) past.unread_file = volunteer.unread_file;
    if (!volunteer.record || volunteer.record->job != last.job) continue;
    const DiskRecord& record = *volunteer.record;
    last.finished = last.finished || record.finished;
    last.job_save = std::max(last.job_save, record.job_save);
    last.printed = std::max(last.printed, record.printed);
    last.voters = std::max(last.voters, record.voters);
    last.ids.insert(record.ids.begin(), record.ids.end());
  }
  if (start_over) return {.runs = past.runs};
  if (last.finished) return {.runs = past.runs, .finished = last.job};
  return past;
}

Ending refusal(std::string reason) { return {Outcome::kRefused, std::move(reason)}; }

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

// None if there was a job save, and none is whole. The files decide, not the records: a halt writes
// newer saves than it names, and these disks may have left the job before they recorded one.
std::optional<Origins> newest_usable(const Settings& settings, const Past& past,
                                     const std::vector<Volunteer>& disks, Usable usable) {
  const DiskRecord last = past.last.value_or(DiskRecord{});
  Origins origins = find_origins(past.last ? disks : std::vector<Volunteer>(), last, settings.shape,
                                 settings.machines, usable);
  if (origins.superstep() == Superstep{} && last.job_save > Superstep{}) return std::nullopt;
  return origins;
}

Superstep reach_of(const std::optional<Origins>& origins) {
  return origins ? origins->superstep() : Superstep{};
}

// Fills in where the plan starts from, or says why it cannot.
std::optional<Ending> choose_origin(const Settings& settings, const Past& past,
                                    const std::vector<Volunteer>& disks, Plan& plan) {
  const Seating seating(settings.shape, settings.machines);
  const Save start{{}, {std::vector<Progress>(settings.shape.depth())}};
  plan.origins.assign(seating.pods().count, start);
  plan.first_seat_count = seating.seats().count;
  plan.voters.edition = {plan.run};
  if (!past.last) return std::nullopt;
  const DiskRecord& last = *past.last;
  std::optional<Origins> origins = newest_usable(settings, past, disks, Usable::kAllSaves);
  const bool was_saved = !origins || origins->superstep() > Superstep{};
  if (difference(last.fingerprint, plan.fingerprint)) {
    if (!was_saved) return std::nullopt;
    if (auto ending = refuse_change(settings, last.fingerprint, plan.fingerprint)) return ending;
  }
  // A changed program need not send what the logs of the old one hold. The fingerprint does not
  // show a change in its modules or libraries.
  if (settings.accept_changed_program || settings.accept_changed_inputs) {
    origins = newest_usable(settings, past, disks, Usable::kOnlyLines);
  }

  if (const Settings before{.shape = settings.shape, .machines = last.seat_count};
      reach_of(origins) < last.job_save && last.seat_count != seating.seats().count &&
      reach_of(newest_usable(before, past, disks, Usable::kAllSaves)) >= last.job_save) {
    return refusal(fmt::format(
        "the pods of this job save are at different steps, so it fits only {0} machines. Resume "
        "on {0}, and then stop the job",
        last.seat_count));
  }
  if (!origins && !past.unread_file.empty()) {
    return refusal(fmt::format(
        "parts of the job save at superstep {} have no sound copy here: {}. Nothing was deleted. "
        "Mend that, start the machines that hold other copies, or pass --start-over",
        index(last.job_save), past.unread_file));
  }
  if (!origins) {
    return refusal(
        fmt::format("parts of the job save at superstep {} are on none of these disks. "
                    "Start the machines that hold them, or pass --start-over",
                    index(last.job_save)));
  }
  if (was_saved && !settings.without_majority && !past.has_majority()) {
    return refusal(
        "half or more of the machines that ran the job last are not here, so they may be running "
        "it. If they are not, pass --without-majority");
  }
  plan.printed = last.printed;
  // Any side of a cut may begin again, so each is a job of its own, whose files mix with no others.
  // It takes no higher run number, which would entitle it to discard another side's saves.
  if (!was_saved && !settings.without_majority) {
    plan.run = last.run;
    plan.voters.edition = {plan.run, 0, last.voters.edition.back() + 1};
    return std::nullopt;
  }
  plan.job = last.job;
  plan.superstep = origins->superstep();
  plan.job_save = std::min(last.job_save, plan.superstep);
  plan.origin_run = origins->run;
  if (origins->seat_count != seating.seats().count) plan.former_seat_count = origins->seat_count;
  plan.first_seat_count = last.first_seat_count;
  plan.voters = last.voters;
  plan.origins = std::move(origins->saves);
  plan.origin_holders = std::move(origins->holders);
  for (const Save& origin : plan.origins) {
    if (is_line(origin)) plan.printed = std::max(plan.printed, origin.position[kJobLevel].passed);
  }
  return std::nullopt;
}

// Any disk may know that an input has changed, and then has no fingerprint.
bool has_finished_before(const Past& past, const std::vector<Volunteer>& volunteers) {
  return past.finished && std::ranges::none_of(volunteers, [&](const Volunteer& disk) {
           return disk.record && disk.record->job == past.finished && disk.record->finished &&
                  disk.record->fingerprint != disk.fingerprint;
         });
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

}  // namespace

std::optional<Superstep> resume_point(const std::vector<Volunteer>& disks, const Shape& shape,
                                      std::size_t machines) {
  const auto origins = newest_usable({.shape = shape, .machines = machines}, recall(disks, false),
                                     disks, Usable::kAllSaves);
  return origins ? std::optional(origins->superstep()) : std::nullopt;
}

bool would_discard(const Plan& plan, const Volunteer& disk, const Settings& settings) {
  if (settings.start_over) return false;
  if (const std::optional<DiskRecord>& record = disk.record) {
    return record->job != plan.job && record->run >= plan.run && record->job_save > Superstep{} &&
           !record->finished;
  }
  const auto is_foreign = [&](const SaveFile& file) { return file.job != plan.job; };
  return !disk.lost_record.empty() && std::ranges::any_of(disk.files, is_foreign);
}

std::variant<KeepWaiting, Plan, Ending> draw_up_plan(const Settings& settings,
                                                     std::vector<Volunteer> volunteers,
                                                     Duration quiet, JobId fresh) {
  if (volunteers.size() < settings.machines) {
    if (quiet < settings.cut_off) return KeepWaiting{};
    return Ending{Outcome::kHalted,
                  fmt::format("only {} of {} machines came", volunteers.size(), settings.machines)};
  }
  const bool patient = quiet < kStragglers;
  const auto willing =
      static_cast<std::size_t>(std::ranges::count(volunteers, false, &Volunteer::standby));
  if (patient && willing < settings.machines) return KeepWaiting{};
  std::ranges::sort(volunteers, {}, [](const Volunteer& volunteer) {
    const Member& member = volunteer.member;
    return std::tuple(volunteer.standby, member.domain.size(), member.domain, member.name);
  });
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

  const Past past = recall(volunteers, settings.start_over);
  Plan plan{.job = fresh,
            .run = past.runs + 1,
            .fingerprint = first.fingerprint,
            .machines = settings.machines};
  std::optional<Ending> obstacle = choose_origin(settings, past, volunteers, plan);
  if (!obstacle && plan.superstep == Superstep{} && !settings.start_over) {
    obstacle = refuse_to_start_anew(volunteers);
  }
  if (!obstacle && has_finished_before(past, volunteers)) {
    obstacle = {
        Outcome::kFinished,
        "this job has already finished, so nothing was run. Pass --start-over to run it again"};
  }
  // Any disk that is missing may have the rest of a newer save that a halt wrote.
  const auto has_newer = [&](const Volunteer& disk) {
    return std::ranges::any_of(disk.files, [&](const SaveFile& file) {
      return file.job == plan.job && job_superstep(file.save) > plan.superstep;
    });
  };
  // Disks that know of no save may be those of machines that left before there was one. And a
  // minority of the disks may be from before the newest save.
  const bool falls_short = settings.protect && past.last &&
                           (plan.job == past.last->job || plan.run == past.last->run) &&
                           (plan.superstep < std::max(past.last->job_save, Superstep{1}) ||
                            !past.has_majority() || std::ranges::any_of(volunteers, has_newer));
  if (patient && (obstacle || falls_short)) return KeepWaiting{};
  if (obstacle) return *obstacle;

  plan.views = seat_machines(settings, volunteers, plan.job);
  for (const PodView& view : plan.views) {
    if (!settings.protect || settings.lone || count_domains(view.seats) >= kDomains) continue;
    if (patient) return KeepWaiting{};
    return refusal("a protected pod needs three failure domains. Add hosts, or pass --protect off");
  }
  return plan;
}

}  // namespace polder
