#include "cli/remote/launcher.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>

#include "agent/output/line_log.hpp"
#include "agent/signals.hpp"
#include "cli/launch/saved_disks.hpp"
#include "cli/remote/added_hosts.hpp"
#include "cli/remote/adoption.hpp"
#include "cli/remote/launch_record.hpp"
#include "cli/remote/results/launcher_results.hpp"
#include "cli/remote/run_ending.hpp"
#include "cli/remote/stand_ins.hpp"
#include "cli/remote/transport/awake_clock.hpp"
#include "cli/status/history.hpp"
#include "cli/status/job_status.hpp"
#include "cli/terminal.hpp"
#include "protocol/lifecycle/going_back.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;
using remote::StandInExit;
namespace fs = std::filesystem;

constexpr Duration kLookGap = 100ms;
constexpr Duration kClosingLookGap = 20ms;
constexpr Duration kHoldLookGap = 1s;
constexpr Duration kExitTime = 5s;  // for agents to sync their disks once the job has ended
constexpr Duration kKillTime = 3s;  // for a kill to reach every host
constexpr Duration kLastCallTime = 1s;
constexpr Duration kFoundingTime = 60s;
constexpr Duration kLongHold = 30s;
constexpr Duration kFirstRetryGap = 1s;
constexpr Duration kLongestRetryGap = 5min;
constexpr int kRestPerLook = 4;  // times as long as it took to merge all machines' reports
constexpr std::size_t kHints = 8;
constexpr unsigned kMaxSuccessions = 20;  // of one machine's stand-ins, which may die as they start

struct RemoteMachine {
  Time due;  // for its next start
  Duration retry_gap = kFirstRetryGap;
  unsigned successions = 0;
  std::optional<StandInExit> stand_in_exit;  // of its last stand-in
};

// Of the machines that could not be started.
struct Absence {
  std::set<std::string> hosts;
  std::size_t count = 0;
  bool has_founders = false;  // most of them are left
};

bool is_awake(const MachineStatus& machine) { return machine.live && !machine.paused; }

// One run of the job: from starting its machines until it ends.
class RemoteRun {
 public:
  RemoteRun(const RunOptions& options, const Settings& settings, Fleet& fleet,
            ProgressDisplay& display, remote::Dispatch dispatch)
      : options_(options),
        settings_(settings),
        fleet_(fleet),
        display_(display),
        assignments_(options, settings, fleet, std::move(dispatch)) {
    if (!options.collect.empty()) results_.emplace(options, assignments_.run());
  }

  ~RemoteRun() { display_.take(std::nullopt); }

  Ending run(const std::optional<OrphanedRun>& orphan);

 private:
  JobStatus look(Duration patience);
  void on_end(const remote::StandIns::End& end);
  void note_saves(const JobStatus& job);
  void note_earlier_finish(const JobStatus& job);
  void mention_held_lines(const JobStatus& job);
  bool may_start_spares() const;
  void start_stand_in(std::size_t slot);
  void take_up_machines(const OrphanedRun& orphan);
  void add_hosts(const std::vector<remote::Host>& hosts);
  void note_new_slots();
  void do_without_missing_hosts();
  void start_due_machines(const JobStatus& job);
  bool is_hidden(const JobStatus& job) const;
  bool have_most_ended() const;
  remote::RunSight sight_of(const JobStatus& job) const;
  Absence find_absence() const;
  std::optional<Ending> find_failed_start() const;
  void note_silent_machines();
  JobStatus let_agents_exit(const Ending& ending);
  Ending check_results(Ending ending, const JobStatus& job) const;

  const RunOptions& options_;
  const Settings& settings_;
  Fleet& fleet_;
  ProgressDisplay& display_;
  remote::Assignments assignments_;
  std::optional<remote::LauncherResults> results_;
  std::vector<RemoteMachine> machines_{fleet_.slots.size()};  // by agent slot
  remote::AwakeClock clock_;                                  // for these two
  Time heard_ = clock_.now();                                 // from a machine with a seat
  const Time began_ = heard_;
  Duration look_time_{};
  bool has_started_ = false;
  bool is_stopping_ = false;
  bool is_closing_ = false;  // the stand-ins have been told to kill their agents
  std::string hosts_ = host_names(fleet_);
  std::optional<JobOnHosts> noted_;
  // In --dir, until this run is known to have taken its place.
  std::optional<SavedElsewhere> saved_ = saved_elsewhere(options_, hosts_);
  Time held_since_ = Time::clock::now();  // the far future once the user knows
  Time hold_look_due_;
  remote::HostDesk desk_{assignments_.run()};
  std::jthread noting_run_;  // the archive may be slow
  remote::StandIns stand_ins_{options_.directory, machines_.size(),
                              std::max(remote::block_size_for(machines_.size()),
                                       remote::block_size_for(machines_.size(), options_.logins))};
};

JobStatus RemoteRun::look(Duration patience) {
  for (const auto& end : stand_ins_.wait(std::max(patience, kRestPerLook * look_time_)))
    on_end(end);
  const Time began = Time::clock::now();
  JobStatus job = merge(stand_ins_.statuses(), true, true);
  display_.take(job);
  look_time_ = Time::clock::now() - began;
  const auto is_at_work = [&](const MachineStatus& machine) {
    return is_awake(machine) && (job.state == JobState::kStarting || machine.report.status.pod);
  };
  if (std::ranges::any_of(job.machines, is_at_work)) heard_ = clock_.now();
  note_saves(job);
  mention_held_lines(job);
  if (results_) results_->follow(job);
  for (const MachineStatus& machine : job.machines) {
    const Status& status = machine.report.status;
    if (noting_run_.joinable() || !status.job) continue;
    noting_run_ = std::jthread(remote::note_run, options_, remote::JobRun{*status.job, status.run});
  }
  return job;
}

void RemoteRun::mention_held_lines(const JobStatus& job) {
  if (Time::clock::now() < hold_look_due_) return;
  hold_look_due_ = Time::clock::now() + kHoldLookGap;
  const std::optional<JobId> id = job.id();
  if (!id || !LineLog({options_.directory, {}}, *id).holds_lines())
    held_since_ = Time::clock::now();
  if (Time::clock::now() - kLongHold < held_since_) return;
  held_since_ = Time::max();
  terminal().say(
      "the program's lines wait for earlier ones, on a host that is out of reach. The job goes on. "
      "To do without those, stop it and resume");
}

// Only a run that has started, or that has found its job finished, knows better than the last.
void RemoteRun::note_saves(const JobStatus& job) {
  const bool has_save =
      std::max({job.job_save, job.saved, job.resumed_from.value_or(Superstep{})}) > Superstep{};
  const bool is_finished = job.state == JobState::kFinished;
  const bool has_started = std::ranges::any_of(
      job.machines, [](const MachineStatus& machine) { return machine.report.status.started; });
  const unsigned machines = has_save && !is_finished ? fleet_.machines : 0;
  has_started_ |= has_started;
  if (has_started) saved_.reset();
  fleet_.has_save |= has_save;
  if (!has_started && (!is_finished || saved_)) return;
  const JobOnHosts now{job.id().value_or(JobId{}), machines, hosts_, is_finished};
  if (now == noted_) return;
  try {
    note_job(options_, now);
    noted_ = now;
  } catch (const std::system_error&) {
    return;  // the job does not need this disk, and the next look tries again
  }
}

// No report names a job that had already finished, and the saved one may be another.
void RemoteRun::note_earlier_finish(const JobStatus& job) {
  if (!saved_ || job.state != JobState::kFinished) return;
  if (saved_->job != JobId{} && !remote::is_seen_to_be_over(saved_->job, options_, fleet_)) return;
  saved_.reset();
  note_saves(job);
}

// A run may start without its spares, so they must not be the ones that get the saved disks. No run
// starts without most of its founders.
bool RemoteRun::may_start_spares() const {
  std::size_t come = 0;
  for (std::size_t slot = 0; slot < assignments_.founder_count(); ++slot)
    come += machines_[slot].stand_in_exit || stand_ins_.has_report(slot);
  return !assignments_.dispatch().sees_saved_disks || 2 * come > assignments_.founder_count();
}

void RemoteRun::on_end(const remote::StandIns::End& end) {
  RemoteMachine& machine = machines_[end.slot];
  const fs::path& directory = stand_ins_.directory(end.slot);
  // Its agent runs on, and may hold lines and files.
  const bool is_orphaned = end.was_killed && !is_closing_;
  if (is_orphaned && ++machine.successions <= kMaxSuccessions &&
      leave_succession(directory, assignments_.first(end.slot))) {
    return start_stand_in(end.slot);
  }
  machine.stand_in_exit = end.exit;
  const std::optional<AgentReport> report = read_report(directory);
  const bool has_joined = report && report->status.started;
  machine.retry_gap =
      has_joined ? kFirstRetryGap : std::min(2 * machine.retry_gap, kLongestRetryGap);
  bool& is_drained = fleet_.slots[end.slot].is_drained;
  is_drained = end.has_lost_host || machine.stand_in_exit == StandInExit::kDrained ||
               (report && report->left && !report->ending);
  const bool stays_away =
      options_.no_respawn || machine.successions > kMaxSuccessions || is_drained;
  machine.due = stays_away ? Time::max() : Time::clock::now() + machine.retry_gap;
}

void RemoteRun::start_stand_in(std::size_t slot) {
  try {
    stand_ins_.take_up(slot);
  } catch (const std::system_error& error) {  // as while Polder is being installed again
    terminal().say(error.what());
    on_end({slot, StandInExit::kNotStarted});
  }
}

// A folder has a bookmark for as long as its agent may have more to say.
void RemoteRun::take_up_machines(const OrphanedRun& orphan) {
  for (std::size_t slot = 0; slot < machines_.size(); ++slot) {
    const fs::path& directory = stand_ins_.directory(slot);
    stand_ins_.recall(slot);
    if (orphan.held_slots.contains(slot) || fs::exists(directory / kBookmarkFile)) {
      on_end({.slot = slot, .was_killed = true});
    } else {
      on_end({slot, stand_ins_.has_report(slot) ? StandInExit::kEnded : StandInExit::kNotStarted});
    }
  }
}

void RemoteRun::add_hosts(const std::vector<remote::Host>& hosts) {
  if (!has_started_ || is_stopping_)
    throw UsageError(is_stopping_ ? "the job is stopping" : "the job has not started yet");
  const std::vector<std::size_t> slots = add_spare_hosts(fleet_, hosts);
  note_new_slots();
  for (const std::size_t slot : slots) {
    machines_[slot].due = {};
    if (!machines_[slot].stand_in_exit) machines_[slot].stand_in_exit = StandInExit::kNotStarted;
  }
}

void RemoteRun::note_new_slots() {
  machines_.resize(fleet_.slots.size());
  stand_ins_.grow_to(fleet_.slots.size());
  assignments_.note_new_hosts();
  hosts_ = host_names(fleet_);
  record_launch(options_, settings_, fleet_, assignments_.dispatch());
}

// A saved job makes do by itself, since its machines can share seats.
void RemoteRun::do_without_missing_hosts() {
  if (has_started_ || is_stopping_ || fleet_.has_save || settings_.first_run) return;
  const Absence absence = find_absence();
  if (absence.hosts.empty() || !absence.has_founders ||
      !make_up_for(fleet_, absence.hosts, options_))
    return;
  terminal().say(fmt::format("starting without {}, so other hosts run more machines",
                             fmt::join(absence.hosts, ", ")));
  note_new_slots();
}

// Successors are started only beside a running job. Otherwise they might found a second one.
void RemoteRun::start_due_machines(const JobStatus& job) {
  std::vector<std::string> hints;
  for (const MachineStatus& machine : job.machines) {
    if (!is_awake(machine) || !machine.report.status.pod) continue;
    hints.insert(machine.report.keeper ? hints.begin() : hints.end(),
                 machine.report.member.address);
  }
  hints.resize(std::min(hints.size(), kHints));
  const std::size_t count = may_start_spares() ? machines_.size() : fleet_.machines;
  for (std::size_t slot = 0; slot < count; ++slot) {
    RemoteMachine& machine = machines_[slot];
    if (stand_ins_.is_taken_up(slot) || Time::clock::now() < machine.due) continue;
    if (machine.stand_in_exit && hints.empty()) continue;
    try {
      leave_assignment(stand_ins_.directory(slot), machine.stand_in_exit
                                                       ? assignments_.again(slot, hints)
                                                       : assignments_.first(slot));
    } catch (const std::system_error& error) {
      if (!has_started_) throw;
      terminal().say(error.what());  // a running job does not need this disk
      on_end({slot, StandInExit::kNotStarted});
      continue;
    }
    start_stand_in(slot);
  }
}

Absence RemoteRun::find_absence() const {
  std::set<std::string> hosts;
  std::size_t lost = 0;
  std::size_t founders_lost = 0;
  for (std::size_t slot = 0; slot < machines_.size(); ++slot) {
    if (!machines_[slot].stand_in_exit) continue;
    hosts.insert(fleet_.slots[slot].host.name);
    ++lost;
    founders_lost += slot < assignments_.founder_count();
  }
  return {hosts, lost, 2 * founders_lost < assignments_.founder_count()};
}

std::optional<Ending> RemoteRun::find_failed_start() const {
  const auto [hosts, lost, has_founders] = find_absence();
  // Hosts that hold the save found a run by themselves, and then wait for the others.
  const bool may_resume =
      lost < machines_.size() &&
      (has_founders || clock_.now() < began_ + settings_.cut_off + kFoundingTime);
  if (fleet_.has_save ? may_resume : has_founders && machines_.size() - lost >= fleet_.machines)
    return std::nullopt;
  Ending refusal{Outcome::kRefused,
                 fmt::format("the job cannot start without {}. Mend that or leave it out, or keep "
                             "some hosts in reserve with --spares",
                             fmt::join(hosts, ", "))};
  refusal.may_pass = settings_.first_run.has_value();  // these hosts have run the job
  return refusal;
}

// A report that has stopped coming tells nothing of the present, not even that no run has begun.
bool RemoteRun::is_hidden(const JobStatus& job) const {
  std::size_t silent = 0;
  std::size_t heard = 0;
  for (const MachineStatus& machine : job.machines) {
    const bool is_silent = machine.paused || machine.out_of_reach;
    if (is_silent && is_seated(job, machine.report.member.id)) return true;
    silent += is_silent;
    heard += is_awake(machine) || machine.exiting;
  }
  // After a stop, a stand-in only stays if it has an agent.
  if (signals().ask_to_end()) silent = std::max(stand_ins_.machine_count(), heard) - heard;
  return 2 * silent > fleet_.machines;
}

remote::RunSight RemoteRun::sight_of(const JobStatus& job) const {
  const auto has_ended_seated = [](const MachineStatus& machine) {
    return machine.report.ending && machine.report.status.pod;
  };
  return {.reported = job.ending,
          .is_members_word = std::ranges::any_of(job.machines, has_ended_seated),
          .failed_start = has_started_ ? std::nullopt : find_failed_start(),
          .job_save = job.job_save,
          .has_started = has_started_,
          .any_awake = std::ranges::any_of(job.machines, is_awake),
          .is_hidden = is_hidden(job),
          .is_lost = stand_ins_.machine_count() < (fleet_.is_lone ? machines_.size() : 1),
          .is_lone = fleet_.is_lone,
          .is_overdue = clock_.now() > heard_ + settings_.cut_off + kExitTime,
          .is_stopping = signals().ask_to_end(),
          .is_interrupted = signals().kill};
}

bool RemoteRun::have_most_ended() const {
  std::size_t unconfirmed = 0;
  for (std::size_t slot = 0; slot < machines_.size(); ++slot) {
    const fs::path& directory = stand_ins_.directory(slot);
    // One that has heard of its agent's end may still be waiting for a stalled reader.
    if (read_report(directory) && !fs::exists(directory / kBookmarkFile)) continue;
    unconfirmed +=
        stand_ins_.is_taken_up(slot) || machines_[slot].stand_in_exit == StandInExit::kIncomplete;
  }
  return 2 * unconfirmed <= fleet_.machines;
}

void RemoteRun::note_silent_machines() {
  for (std::size_t slot = 0; slot < machines_.size(); ++slot) {
    const std::optional<MachineStatus> last = read_machine_status(stand_ins_.directory(slot));
    fleet_.slots[slot].was_silent =
        !last || !(last->report.left || (last->present && !last->paused));
  }
}

// A stand-in stays for as long as results keep arriving, unless the user is out of patience. What
// a silent host holds can wait for the next attempt.
JobStatus RemoteRun::let_agents_exit(const Ending& ending) {
  JobStatus job = look(kLookGap);
  for (Time deadline = Time::clock::now() + kExitTime; !signals().kill;) {
    if (std::ranges::any_of(job.machines, is_still_writing))
      deadline = Time::clock::now() + kExitTime;
    if (Time::clock::now() > deadline || std::ranges::none_of(job.machines, is_winding_up)) break;
    job = look(kLookGap);
  }
  is_closing_ = true;
  note_silent_machines();
  stand_ins_.signal_all(SIGUSR2);
  const bool tries_again =
      resumes_at_once(ending) || (options_.resume_attempts > 0 && is_resumable(ending));
  const Time last_call = tries_again ? Time::clock::now() + kLastCallTime : Time::max();
  for (Time deadline = Time::max(); !stand_ins_.are_gone() && Time::clock::now() < deadline;) {
    job = look(kClosingLookGap);
    if (signals().kill) deadline = std::min(deadline, Time::clock::now() + kKillTime);
    if (Time::clock::now() > last_call)
      stand_ins_.abandon([&](std::size_t slot) { return fleet_.slots[slot].was_silent; });
  }
  return job;
}

// A job whose results are stuck on some host has not done what it was asked to.
Ending RemoteRun::check_results(Ending ending, const JobStatus& job) const {
  if (ending.outcome != Outcome::kFinished) return ending;
  bool has_last_line = false;
  std::set<std::string> owing_hosts;
  const auto owes = [&](std::size_t slot) { owing_hosts.insert(fleet_.slots[slot].host.name); };
  for (std::size_t slot = 0; slot < machines_.size(); ++slot) {
    const RemoteMachine& machine = machines_[slot];
    const std::optional<AgentReport> report = read_report(stand_ins_.directory(slot));
    if (!report) continue;
    // What a drained machine has left may since have come through another on its host.
    if (machine.stand_in_exit == StandInExit::kFilesLeft && report->ending) owes(slot);
    if (!stand_ins_.is_taken_up(slot) && machine.stand_in_exit != StandInExit::kIncomplete) {
      has_last_line |= report->status.is_root && report->ending;
    } else if (is_seated(job, report->member.id)) {
      owes(slot);
    }
  }
  std::vector<std::string> places;
  if (!options_.collect.empty()) {
    places.push_back("some of its results may still be in " + options_.collect.string());
  }
  if (!has_last_line) {
    places.push_back("some of its lines may still be in a file `output` under " +
                     scratch_of(options_).string());
  }
  if (!owing_hosts.empty() && !places.empty()) {
    return {Outcome::kFailed,
            fmt::format("the program finished, but {} on {}", fmt::join(places, ", and "),
                        fmt::join(owing_hosts, ", "))};
  }
  if (!results_) return ending;
  if (const std::string fault = results_->find_fault(); !fault.empty())
    return {Outcome::kFailed, "the program finished, but " + fault};
  if (!saved_) results_->remove_interim_folders();
  return ending;
}

Ending RemoteRun::run(const std::optional<OrphanedRun>& orphan) {
  if (orphan) {
    take_up_machines(*orphan);
  } else {
    fleet_.earlier_runs.push_back(assignments_.run());
    record_launch(options_, settings_, fleet_, assignments_.dispatch());
  }
  for (JobStatus job = orphan ? look(kLookGap) : JobStatus();; job = look(kLookGap)) {
    // A stop gets the whole cut-off time to reach the hosts.
    if (signals().ask_to_end() && !std::exchange(is_stopping_, true)) heard_ = clock_.now();
    do_without_missing_hosts();
    const remote::RunSight sight = sight_of(job);
    if (std::optional<Ending> found = find_ending(sight)) {
      const bool tries_again = settings_.resumes_by_itself && !is_stopping_;
      if (found->outcome == Outcome::kUnknown && !tries_again) {
        stand_ins_.let_go();
        return *found;
      }
      job = let_agents_exit(*found);
      remote::forget_launch(options_.directory);
      if (sight.is_interrupted && (sight.is_hidden || is_hidden(job)) && !have_most_ended())
        return remote::out_of_reach(job.job_save);
      note_earlier_finish(job);
      // The agents of a refused run halt only because they have just been killed.
      const bool has_halted = job.ending && job.ending->outcome == Outcome::kHalted;
      if (found->outcome == Outcome::kRefused && !has_started_ && has_halted) return *found;
      return check_results(job.ending.value_or(*found), job);
    }
    desk_.serve(std::bind_front(&RemoteRun::add_hosts, this));
    if (is_stopping_) {
      stand_ins_.signal_all(SIGUSR1);
    } else {
      start_due_machines(job);
    }
  }
}

}  // namespace

Ending run_remotely(const RunOptions& options, const Settings& settings, Fleet& fleet,
                    ProgressDisplay& display, const std::optional<OrphanedRun>& orphan) {
  remote::Dispatch dispatch =
      orphan ? orphan->dispatch : remote::begin_dispatch(options, settings, fleet);
  Ending ending = RemoteRun(options, settings, fleet, display, std::move(dispatch)).run(orphan);
  // No host may have reported yet.
  if (ending.outcome == Outcome::kHalted)
    ending.job_save = std::max(ending.job_save, last_job_save(options.directory));
  return ending;
}

}  // namespace polder
