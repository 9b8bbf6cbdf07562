#include "protocol/lifecycle/resumption.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>

#include "model/errors.hpp"
#include "protocol/lifecycle/first_mark.hpp"
#include "protocol/lifecycle/going_back.hpp"
#include "protocol/lifecycle/origins.hpp"
#include "protocol/seating.hpp"

namespace polder {
namespace {

constexpr std::size_t kMostNamedSeats = 8;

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
        if (!names_file(last, file) || job_superstep(file.save) != last.job_save) continue;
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

// Whether the user has gone back to the files of the job save, which the last run had not.
bool is_put_back(const Settings& settings, const DiskRecord& last,
                 const std::vector<Volunteer>& disks, const Fingerprint& now) {
  return !last.saved_with.empty() && difference(last.fingerprint, now) &&
         !difference(last.saved_with, now) &&
         newest_whole(settings, last, disks, Usable::kOnlyLines).superstep() == last.job_save;
}

// Even a first record that no other disk has confirmed: the rest may be running beyond a cut.
std::optional<Ending> refuse_minority(const Settings& settings, const Past& past) {
  if (settings.without_majority || past.has_majority()) return std::nullopt;
  return shortage(settings,
                  "half or more of the machines that ran the job last are not here, so they may "
                  "be running it. If they are not, pass --without-majority");
}

// The launcher may know of a later job save than these disks do.
DiskRecord with_reported_save(const Settings& settings, DiskRecord last) {
  const auto& reported = settings.reported_save;
  if (reported && reported->first == last.job && settings.resume_from.empty())
    last.job_save = std::max(last.job_save, reported->second);
  return last;
}

// A folder keeps each job save until a newer one counts. So where the record is lost, the oldest of
// its lines was reported, even if that is no longer whole.
Superstep save_of_lost_records(const Past& past, const std::vector<Volunteer>& disks) {
  Superstep newest{};
  const auto look_at = [&](const auto& folder) {
    auto lines = folder.files | std::views::filter([&](const SaveFile& file) {
                   return file.job == past.last->job && is_line(file.save);
                 });
    if (folder.record || lines.empty()) return;
    const SaveFile& oldest = *std::ranges::min_element(
        lines, {}, [](const SaveFile& file) { return job_superstep(file.save); });
    newest = std::max(newest, job_superstep(oldest.save));
  };
  for (const Volunteer& disk : disks) {
    look_at(disk);
    look_at(disk.archived);
  }
  return newest;
}

// A flag that has stayed on the command must not cost the halt's saves.
bool has_nothing_to_accept(const DiskRecord& last, const std::vector<Volunteer>& disks) {
  auto own = disks | std::views::filter([&](const Volunteer& disk) {
               return disk.record && disk.record->job == last.job && disk.record->run == last.run &&
                      !std::ranges::all_of(disk.files, is_line, &SaveFile::save);
             });
  return !own.empty() && std::ranges::all_of(own, &Volunteer::has_nothing_to_accept);
}

// A disk's ledger has all that its record rests on. So it takes a sound one that has got as far.
bool has_forgotten_inputs(JobId job, const std::vector<Volunteer>& disks) {
  std::optional<std::tuple<std::uint64_t, bool, Round>> sound;
  auto damaged = sound;
  const auto look_at = [&](const auto& folder) {
    const std::optional<DiskRecord>& record = folder.record;
    if (!record || record->job != job) return;
    const bool is_over = record->finished || record->was_stopped;
    auto& best = folder.has_damaged_ledger ? damaged : sound;
    best = std::max(best, {{record->run, is_over, is_over ? Round{} : record->printed}});
  };
  for (const Volunteer& disk : disks) {
    look_at(disk);
    look_at(disk.archived);
  }
  return damaged > sound;
}

void keep_as_fallback(const Shape& shape, Origins lines, Plan& plan) {
  const Seating seating(shape, plan.machines);
  if (lines.superstep() == Superstep{} || lines.seat_count != seating.seats().count) return;
  plan.fallback = {lines.run, lines.superstep(), lines.is_archived};
  for (const Pod pod : seating.pods()) {
    Fallback::Part& part = plan.fallback.parts[pod] = {lines.saves[index(pod)]};
    for (const Seat seat : seating.seats(pod)) part.holders.insert(lines.holders.extract(seat));
  }
}

// Other seats start at the end of one superstep, and with no logs. So what they make of a halt's
// saves is a line, which becomes a job save as soon as it has its copies.
void regroup_as_a_line(Plan& plan) {
  for (Save& origin : plan.origins) origin.point.level = kJobLevel;
  plan.resumes_a_halt = false;
  plan.observers.clear();
}

// Disks record a job save before the archive has it, and users hear of it only after that.
void heed_archive(const Settings& settings, const DiskRecord& last,
                  const std::vector<Volunteer>& disks, Plan& plan) {
  for (const Volunteer& disk : disks) {
    if (disk.archived.folder.empty()) continue;
    const Superstep whole =
        newest_whole(settings, last, {{.archived = disk.archived}}, Usable::kOnlyLines).superstep();
    if (whole < plan.archived_save.value_or(plan.job_save)) plan.archived_save = whole;
  }
}

void start_from(Origins origins, const Past& past, const std::vector<Volunteer>& disks,
                bool is_changed, Plan& plan) {
  const DiskRecord& last = *past.last;
  const std::size_t seat_count = plan.first_seat_count;
  plan.job = last.job;
  // Voters that the user has given up would otherwise be missed again after an early halt.
  if (past.has_majority()) plan.voters = last.voters;
  plan.entries = last.entries;
  plan.given_up = past.given_up;
  for (const Volunteer& disk : disks) {
    if (!disk.resume_from.empty())
      plan.entries[kChosenEntry] = {past.latest_run + 1, disk.resume_from};
  }
  plan.superstep = origins.superstep();
  plan.resumes_a_halt = !std::ranges::all_of(origins.saves, is_line);
  plan.job_save = std::min(last.job_save, plan.superstep);
  plan.origin_run = origins.run;
  if (origins.seat_count != seat_count) plan.former_seat_count = origins.seat_count;
  plan.first_seat_count = last.first_seat_count;
  plan.origins = std::move(origins.saves);
  plan.origin_holders = std::move(origins.holders);
  plan.is_archived = origins.is_archived;
  plan.observers = std::move(origins.observers);
  choose_first_mark(last, is_changed, seat_count, disks, plan);
  plan.link = link_after(last, past.runs, plan);
  plan.link.accepts_a_change = is_changed;
  POLDER_ASSERT(accounts_for(plan.link, last));
}

}  // namespace

Ending refusal(std::string reason) { return {Outcome::kRefused, std::move(reason)}; }

Ending shortage(const Settings& settings, std::string reason) {
  return {.outcome = Outcome::kRefused,
          .reason = std::move(reason),
          .may_pass = !settings.has_every_disk,
          .was_before_a_run = true};
}

bool is_outdated(JobId job, const std::vector<Volunteer>& disks) {
  return has_forgotten_inputs(job, disks) || std::ranges::any_of(disks, [&](const Volunteer& disk) {
           return disk.outdated.contains(job);
         });
}

std::optional<Ending> resume(const Settings& settings, const Past& past,
                             const std::vector<Volunteer>& disks, Plan& plan) {
  DiskRecord last = with_reported_save(settings, *past.last);
  Origins origins = newest_whole(settings, last, disks,
                                 has_gone_back(last) ? Usable::kOnlyLines : Usable::kAllSaves);
  const bool is_chosen =
      std::ranges::any_of(disks, [](const Volunteer& disk) { return !disk.resume_from.empty(); });
  const Superstep unrecorded = !is_chosen ? save_of_lost_records(past, disks) : Superstep{};
  if (origins.superstep() > Superstep{} && unrecorded > origins.superstep())
    last.job_save = std::max(last.job_save, unrecorded);
  // Only a machine with a ledger knows which of these are the job's own output.
  for (const Volunteer& disk : disks) {
    if (!disk.record || disk.record->job != last.job) continue;
    std::erase_if(plan.fingerprint, [&](const auto& fact) {
      return fact.first.ends_with(kInAnOption) && !disk.fingerprint.contains(fact.first);
    });
  }
  const bool differs = difference(last.fingerprint, plan.fingerprint).has_value();
  const bool has_no_save = std::max(origins.superstep(), last.job_save) == Superstep{};
  const bool is_accepted = settings.accept_changed_inputs &&
                           !refuse_change(settings, last.fingerprint, plan.fingerprint);
  if (has_no_save && !is_accepted) {
    if (differs) return std::nullopt;
    if (is_outdated(last.job, disks)) return refuse_minority(settings, past);
  }
  if (!past.fork.empty()) return refusal(past.fork);
  const bool put_back = is_put_back(settings, last, disks, plan.fingerprint);
  if (differs && !put_back) {
    if (auto ending = refuse_change(settings, last.fingerprint, plan.fingerprint)) return ending;
  }
  // A changed program need not send what the logs of the old one hold. The fingerprint does not
  // show a change in its modules or libraries.
  const bool keeps_a_halt = !differs && !std::ranges::all_of(origins.saves, is_line) &&
                            has_nothing_to_accept(last, disks);
  const bool is_changed =
      put_back ||
      ((settings.accept_changed_program || settings.accept_changed_inputs) && !keeps_a_halt);
  if (is_changed) origins = newest_whole(settings, last, disks, Usable::kOnlyLines);
  if (origins.superstep() < last.job_save &&
      (!settings.accept_older_save || origins.superstep() == Superstep{})) {
    return refuse_to_go_back(settings, last, disks, origins.superstep());
  }
  if (auto ending = refuse_minority(settings, past)) return ending;
  // A script or settings file that is missing counts as unchanged, since the job has its copy.
  plan.fingerprint.insert(last.fingerprint.begin(), last.fingerprint.end());
  if (!put_back) {
    plan.saved_with = last.saved_with.empty() && differs ? last.fingerprint : last.saved_with;
  }
  const bool had_other_inputs = has_forgotten_inputs(last.job, disks) ||
                                (is_outdated(last.job, disks) && origins.run != last.run);
  start_from(std::move(origins), past, disks, is_changed || had_other_inputs, plan);
  if (plan.former_seat_count) regroup_as_a_line(plan);
  if (plan.resumes_a_halt)
    keep_as_fallback(settings.shape, newest_whole(settings, last, disks, Usable::kOnlyLines), plan);
  heed_archive(settings, last, disks, plan);
  return std::nullopt;
}

}  // namespace polder
