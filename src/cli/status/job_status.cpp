#include "cli/status/job_status.hpp"

#include <fmt/core.h>
#include <sysexits.h>

#include <algorithm>
#include <ranges>

#include "cli/status/remains.hpp"
#include "os/net/address.hpp"
#include "protocol/membership/roster.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

// Nobody evicts a spare, so one that is paused for this long is given up here.
constexpr Duration kSpareSilence = 3s;
// After so long, a disk that hangs may have halted the job.
constexpr std::chrono::seconds kOldReport{30};

bool holds(const PodView& view, MachineId machine) {
  return std::ranges::count(view.seats, machine, &Member::id) > 0 ||
         (view.leaving && view.leaving->id == machine);
}

// The newest view wins. Within it, the pod's leader knows best, and then whoever wrote last.
PodStatus merge_pod(const std::vector<MachineStatus>& machines, Pod pod) {
  const auto authority = [pod](const AgentReport& report) {
    const PodView& view = report.status.pods[index(pod)].view;
    const bool leads = !view.seats.empty() && leader_of(view).id == report.member.id;
    return std::tuple(!view.seats.empty(), view.number, leads, report.written);
  };
  const AgentReport* best = nullptr;
  Position saved;
  for (const MachineStatus& machine : machines) {
    const AgentReport& report = machine.report;
    if (index(pod) >= report.status.pods.size()) continue;
    if (!best || authority(report) > authority(*best)) best = &report;
    const Position& claimed = report.status.pods[index(pod)].saved;
    if (claimed.ordinal() > saved.ordinal()) saved = claimed;
  }
  PodStatus merged = best ? best->status.pods[index(pod)] : PodStatus();
  merged.saved = saved;
  if (merged.position.ordinal() < saved.ordinal()) merged.position = saved;
  return merged;
}

bool is_live(const MachineStatus& machine, const JobStatus& job) {
  if (!machine.present) return false;
  const AgentReport& report = machine.report;
  const std::size_t own_pod = index(report.status.pod.value_or(Pod{}));  // saves a search
  if (own_pod < job.pods.size() && holds(job.pods[own_pod].view, report.member.id)) return true;
  if (is_seated(job, report.member.id)) return true;
  if (report.status.pod) return false;  // evicted, and it does not know yet
  return !machine.paused || std::chrono::system_clock::now() - report.written < kSpareSilence;
}

// A pod is the last to know that it has lost a copy.
void account_for_absent_members(JobStatus& job, bool is_local) {
  std::set<MachineId> known;
  for (const MachineStatus& machine : job.machines) {
    if (machine.live || machine.report.ending) known.insert(machine.report.member.id);
  }
  for (PodStatus& pod : job.pods) {
    for (const Member& member : pod.view.seats) {
      if (known.contains(member.id)) continue;
      if (is_local) {
        pod.is_protected = false;
      } else if (std::ranges::count(job.elsewhere, member) == 0) {
        job.elsewhere.push_back(member);
      }
    }
  }
}

// What the job's members say counts for more than what a spare does, and then the more final
// ending.
std::optional<Ending> merge_endings(const std::vector<MachineStatus>& machines) {
  const auto weakness = [](const AgentReport& report) {
    const Outcome outcome = report.ending->outcome;
    return std::tuple(outcome == Outcome::kUnknown, !report.status.pod, outcome);
  };
  const AgentReport* best = nullptr;
  for (const MachineStatus& machine : machines) {
    const AgentReport& report = machine.report;
    if (report.ending && (!best || weakness(report) < weakness(*best))) best = &report;
  }
  if (!best) return std::nullopt;
  Ending ending = *best->ending;
  for (const MachineStatus& machine : machines) {
    const AgentReport& report = machine.report;
    // One that could not write the saves in its memory names none.
    if (report.ending && weakness(report) == weakness(*best))
      ending.in_memory = std::min(ending.in_memory, report.ending->in_memory);
  }
  ending.was_asked = std::ranges::any_of(machines,
                                         [](const MachineStatus& machine) {
                                           return machine.report.status.pod &&
                                                  machine.report.ending &&
                                                  machine.report.ending->was_asked;
                                         }) ||
                     ending.was_asked;
  return ending;
}

// With all machines in sight, nothing is left to guess.
void resolve_doubt(std::optional<Ending>& ending, bool any_live) {
  if (!ending) return;
  ending->was_alone = false;
  if (ending->outcome != Outcome::kUnknown) return;
  ending->outcome = Outcome::kHalted;
  ending->remains = Remains::kUnseen;
  if (any_live) ending.reset();
}

// Until such a machine reports again, it would be listed as a spare.
bool has_yet_to_take_its_seat(const MachineStatus& machine, const JobStatus& job) {
  return machine.live && !machine.paused && !machine.report.status.pod &&
         std::ranges::any_of(job.pods, [&](const PodStatus& pod) {
           return pod.view.number == ViewNumber{} && holds(pod.view, machine.report.member.id);
         });
}

// A spare, or one pod, can report the start before the others do. One machine's own directory need
// never show every pod.
bool is_still_seating(const JobStatus& job, bool is_local) {
  const auto is_unknown = [](const PodStatus& pod) { return pod.view.seats.empty(); };
  const auto is_unseated = [&](const MachineStatus& one) {
    return has_yet_to_take_its_seat(one, job);
  };
  return (is_local && std::ranges::any_of(job.pods, is_unknown)) ||
         std::ranges::any_of(job.machines, is_unseated);
}

// One machine may halt alone, as when it was cut off, or be refused alone. Any other ending is the
// whole job's.
void settle_state(JobStatus& job, bool is_local, bool is_held) {
  // Members that halt for want of a frozen one cannot evict it, so it would stay live for ever.
  const bool any_member_ended =
      std::ranges::any_of(job.machines, [&](const MachineStatus& machine) {
        return machine.report.ending && is_seated(job, machine.report.member.id);
      });
  bool started = false;
  bool any_live = false;
  bool any_working = false;
  for (const MachineStatus& machine : job.machines) {
    const AgentReport& report = machine.report;
    started |= report.status.started;
    any_live |= machine.live;
    any_working |= machine.live && report.status.pod && !(machine.paused && any_member_ended);
  }
  for (const MachineStatus& machine : job.machines) {
    const AgentReport& report = machine.report;
    // A disk that had to stay out names the save of another job, or of another history.
    if (!report.ending ||
        (started && report.ending->outcome == Outcome::kRefused && !report.status.started))
      continue;
    job.job_save = std::max(job.job_save, report.ending->job_save);
  }
  job.ending = merge_endings(job.machines);
  if (is_local) resolve_doubt(job.ending, any_live);
  if (job.ending) job.ending->job_save = job.job_save;

  const Outcome outcome = job.ending ? job.ending->outcome : Outcome::kHalted;
  if (outcome == Outcome::kFinished) {
    job.state = JobState::kFinished;
  } else if (outcome == Outcome::kFailed || (outcome == Outcome::kRefused && !any_working)) {
    job.state = JobState::kFailed;
  } else if (any_working || (started && any_live && !job.ending)) {
    job.state = is_still_seating(job, is_local) ? JobState::kStarting : JobState::kRunning;
    job.ending.reset();
  } else if (!started && !job.ending && (any_live || is_held)) {
    job.state = JobState::kStarting;
  } else {
    const auto hides_the_job = [&](const MachineStatus& machine) {
      // One of several that was drained or has crashed knows nothing of what came after.
      if (!is_local) return !job.ending && machine.report.seats > 1;
      return !job.ending && machine.out_of_reach && is_seated(job, machine.report.member.id);
    };
    const bool is_unknown =
        outcome == Outcome::kUnknown || std::ranges::any_of(job.machines, hides_the_job);
    job.state = is_unknown ? JobState::kUnknown : JobState::kHalted;
  }
}

// The disks may have been lost. Or a halt came after one copy of every piece was written, and
// before the job knew of it: a resume uses that save all the same. And until the last agent has
// exited, the saves in its memory may be on their way to its disk.
void account_for_disks(JobStatus& job, const fs::path& directory) {
  if (std::ranges::any_of(job.machines, &MachineStatus::exiting)) return;
  const auto seen = std::ranges::find_if(job.machines, [](const MachineStatus& machine) {
    return machine.report.seats > 0 && machine.report.remote_host.empty();
  });
  if (seen == job.machines.end()) return;
  Ending halt = job.ending.value_or(Ending{.job_save = job.job_save});
  check_against_disks(halt, directory, seen->report.archive_folder, seen->report.shape,
                      seen->report.seats);
  job.job_save = halt.job_save;
  job.saved = std::max(halt.in_memory, halt.job_save);
  if (job.ending) job.ending = halt;
}

// A machine whose program says how much of the work is done counts above all others.
void merge_progress(JobStatus& job) {
  using Standing = std::optional<std::pair<bool, double>>;
  Standing of_forecast;
  Standing of_shown;
  for (const MachineStatus& machine : job.machines) {
    const AgentReport& report = machine.report;
    const bool knows_work = report.shown && report.shown->work_done;
    if (report.shown && std::pair(knows_work, report.shown->fraction_done()) > of_shown) {
      of_shown = {knows_work, report.shown->fraction_done()};
      job.shown = report.shown;
    }
    // Of the others, the slowest sets the pace. One that has just joined cannot tell it yet.
    if (!machine.present || machine.paused || !report.forecast || !report.forecast->time_left)
      continue;
    const std::pair standing(knows_work, (knows_work ? 1 : -1) * report.forecast->fraction_done);
    if (standing <= of_forecast) continue;
    of_forecast = standing;
    job.forecast = report.forecast;
  }
}

// A machine that came later, or that has yet to hear of a save, does not know when that was.
void merge_ages(JobStatus& job) {
  for (const MachineStatus& machine : job.machines) {
    const AgentReport& report = machine.report;
    const Status& status = report.status;
    if (!machine.live || !status.pod || index(*status.pod) >= job.pods.size()) continue;
    const Duration since =
        report.host == host_name() ? std::chrono::system_clock::now() - report.written : Duration();
    if (status.base_ordinal == job.pods[index(*status.pod)].saved.ordinal())
      job.pod_save_age = std::max(job.pod_save_age, std::optional(report.pod_save_age + since));
    if (status.job_save == job.job_save)
      job.job_save_age = std::max(job.job_save_age, std::optional(report.job_save_age + since));
  }
}

}  // namespace

JobStatus merge(std::vector<MachineStatus> machines, bool is_local, bool is_held) {
  JobStatus job{.machines = std::move(machines)};
  for (const MachineStatus& machine : job.machines) {
    const AgentReport& report = machine.report;
    job.shape = report.shape;
    job.saved = std::max(job.saved, report.status.saved);
    job.job_save = std::max(job.job_save, report.status.job_save);
    job.resumed_from = std::max(job.resumed_from, report.status.resumed_from);
  }
  merge_progress(job);
  if (!job.machines.empty()) {
    std::optional<Superstep> slowest;
    for (const Pod pod : job.shape.pods(kJobLevel, Pod{})) {
      job.pods.push_back(merge_pod(job.machines, pod));
      if (job.pods.back().view.seats.empty()) continue;
      const Superstep reached = superstep_at(job.pods.back().position, kJobLevel);
      slowest = std::min(slowest.value_or(reached), reached);
    }
    job.superstep = std::max(slowest.value_or(Superstep{}), job.saved);
  }
  for (MachineStatus& machine : job.machines) machine.live = is_live(machine, job);
  settle_state(job, is_local, is_held);
  if (job.has_ended()) job.forecast.reset();
  if (job.state != JobState::kRunning) return job;
  account_for_absent_members(job, is_local);
  merge_ages(job);
  return job;
}

std::optional<JobStatus> read_job_status(const fs::path& directory) {
  const bool is_held = is_in_use(directory);
  if (auto own = read_machine_status(directory)) return merge({std::move(*own)}, false, is_held);
  std::vector<MachineStatus> machines;
  for (const auto& [number, path] : machine_directories(directory)) {
    // A launcher makes a key for each run, but cannot remove an earlier run's report from there.
    std::error_code missing;
    if (is_read_only(path) && fs::last_write_time(path / kReportFile, missing) <
                                  fs::last_write_time(directory / kKeyFile, missing))
      continue;
    if (auto machine = read_machine_status(path)) machines.push_back(std::move(*machine));
  }
  if (machines.empty() && !is_held) return std::nullopt;
  JobStatus job = merge(std::move(machines), true, is_held);
  if (job.state == JobState::kHalted) account_for_disks(job, directory);
  return job;
}

JobStatus doubt_old_reports(JobStatus job) {
  const auto is_news = [](const MachineStatus& machine) {
    // Another host's times may be of another clock.
    return machine.live && (machine.report.host != host_name() ||
                            std::chrono::system_clock::now() - machine.report.written < kOldReport);
  };
  if (job.state != JobState::kRunning || std::ranges::any_of(job.machines, is_news)) return job;
  job.state = JobState::kUnknown;
  job.ending =
      Ending{Outcome::kUnknown,
             fmt::format("no agent here has reported for {} s, so it is frozen or its disk hangs",
                         kOldReport.count())};
  job.forecast.reset();
  for (PodStatus& pod : job.pods) pod.is_protected = false;
  return job;
}

Superstep superstep_at(const Position& position, Level level) {
  return index(level) < position.levels.size() ? position[level].superstep : Superstep{};
}

std::optional<JobId> JobStatus::id() const {
  for (const MachineStatus& machine : machines) {
    if (machine.report.status.job) return machine.report.status.job;
  }
  return std::nullopt;
}

bool is_seated(const JobStatus& job, MachineId machine) {
  return std::ranges::any_of(job.pods, [=](const auto& pod) { return holds(pod.view, machine); });
}

int exit_status(Outcome outcome) {
  constexpr std::array kByOutcome{0, 1, 2, EX_TEMPFAIL, EX_UNAVAILABLE};
  return kByOutcome.at(index(outcome));
}

}  // namespace polder
