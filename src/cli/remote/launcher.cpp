#include "cli/remote/launcher.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>

#include "agent/output/line_log.hpp"
#include "agent/signals.hpp"
#include "cli/launch/agent_processes.hpp"
#include "cli/launch/saved_disks.hpp"
#include "cli/remote/adoption.hpp"
#include "cli/remote/assignments.hpp"
#include "cli/remote/results/launcher_results.hpp"
#include "cli/remote/run_ending.hpp"
#include "cli/status/history.hpp"
#include "cli/status/job_status.hpp"
#include "cli/terminal.hpp"
#include "os/process/process.hpp"
#include "protocol/lifecycle/going_back.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;
using remote::StandInExit;
namespace fs = std::filesystem;

constexpr Duration kLookGap = 100ms;
constexpr Duration kExitTime = 5s;  // for agents to sync their disks once the job has ended
constexpr Duration kKillTime = 3s;  // for a kill to reach every host
constexpr Duration kLastCallTime = 1s;
constexpr Duration kFoundingTime = 60s;
constexpr Duration kLongHold = 30s;
constexpr Duration kFirstRetryGap = 1s;
constexpr Duration kLongestRetryGap = 5min;
constexpr int kRestPerLook = 4;  // times as long as it took to read all machines' reports
constexpr std::size_t kHints = 8;
constexpr unsigned kMaxSuccessions = 20;  // of one machine's stand-ins, which may die as they start

struct RemoteMachine {
  fs::path directory;  // its stand-in's
  pid_t stand_in = 0;  // zero while there is none
  Time due;            // for its next start
  Duration retry_gap = kFirstRetryGap;
  unsigned successions = 0;
  std::optional<StandInExit> stand_in_exit;  // of its last stand-in
};

bool is_awake(const MachineStatus& machine) { return machine.live && !machine.paused; }

// One run of the job: from starting its machines until it ends.
class RemoteRun {
 public:
  RemoteRun(const RunOptions& options, const Settings& settings, Fleet& fleet)
      : options_(options),
        settings_(settings),
        fleet_(fleet),
        assignments_(options, settings, fleet) {
    if (!options.collect.empty()) results_.emplace(options, assignments_.run());
  }

  Ending run();

 private:
  JobStatus look(Duration patience);
  void on_end(RemoteMachine& machine, ProcessEnd end);
  void note_saves(const JobStatus& job);
  void note_earlier_finish(const JobStatus& job);
  void mention_held_lines(const JobStatus& job);
  bool may_start_spares() const;
  void start_stand_in(RemoteMachine& machine);
  void start_due_machines(const JobStatus& job);
  void signal_all(int number) const;
  bool is_hidden(const JobStatus& job) const;
  std::size_t stand_in_count() const;
  bool have_most_ended() const;
  remote::RunSight sight_of(const JobStatus& job) const;
  std::optional<Ending> find_failed_start() const;
  void note_silent_machines();
  JobStatus let_agents_exit(const Ending& ending);
  Ending check_results(Ending ending, const JobStatus& job) const;

  const RunOptions& options_;
  const Settings& settings_;
  Fleet& fleet_;
  remote::Assignments assignments_;
  std::optional<remote::LauncherResults> results_;
  std::vector<RemoteMachine> machines_;  // by agent slot
  Time heard_ = Time::clock::now();      // from a machine with a seat
  const Time began_ = Time::clock::now();
  Duration look_time_{};
  bool has_started_ = false;
  bool is_stopping_ = false;
  bool is_closing_ = false;  // the stand-ins have been told to kill their agents
  const std::string hosts_ = host_names(fleet_);
  std::optional<JobOnHosts> noted_;
  // In --dir, until this run is known to have taken its place.
  std::optional<SavedElsewhere> saved_ = saved_elsewhere(options_, hosts_);
  Time held_since_ = Time::clock::now();  // the far future once the user knows
  std::jthread noting_run_;               // the archive may be slow
  AgentProcesses processes_{false};
};

JobStatus RemoteRun::look(Duration patience) {
  for (const auto& [pid, end] : processes_.wait(std::max(patience, kRestPerLook * look_time_))) {
    on_end(*std::ranges::find(machines_, pid, &RemoteMachine::stand_in), end);
  }
  const Time began = Time::clock::now();
  JobStatus job = read_job_status(options_.directory).value_or(JobStatus());
  look_time_ = Time::clock::now() - began;
  const auto is_at_work = [&](const MachineStatus& machine) {
    return is_awake(machine) && (job.state == JobState::kStarting || machine.report.status.pod);
  };
  if (std::ranges::any_of(job.machines, is_at_work)) heard_ = Time::clock::now();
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
  const auto founders = std::span(machines_).first(assignments_.founder_count());
  const auto has_come = [](const RemoteMachine& machine) {
    return machine.stand_in_exit || (machine.stand_in != 0 && read_report(machine.directory));
  };
  return !assignments_.sees_saved_disks() ||
         2 * std::ranges::count_if(founders, has_come) > std::ssize(founders);
}

void RemoteRun::on_end(RemoteMachine& machine, ProcessEnd end) {
  // Its agent runs on, and may hold lines and files.
  const bool is_orphaned = end.signal != 0 && !is_closing_;
  if (is_orphaned && ++machine.successions <= kMaxSuccessions &&
      leave_succession(machine.directory, assignments_.first(&machine - machines_.data()))) {
    return start_stand_in(machine);
  }
  const bool said_how = end.signal == 0 && end.status <= static_cast<int>(StandInExit::kIncomplete);
  machine.stand_in = 0;
  machine.stand_in_exit =
      said_how ? static_cast<StandInExit>(end.status) : StandInExit::kIncomplete;
  const std::optional<AgentReport> report = read_report(machine.directory);
  const bool has_joined = report && report->status.started;
  machine.retry_gap =
      has_joined ? kFirstRetryGap : std::min(2 * machine.retry_gap, kLongestRetryGap);
  bool& is_drained = fleet_.slots[&machine - machines_.data()].is_drained;
  is_drained =
      machine.stand_in_exit == StandInExit::kDrained || (report && report->left && !report->ending);
  const bool stays_away =
      options_.no_respawn || machine.successions > kMaxSuccessions || is_drained;
  machine.due = stays_away ? Time::max() : Time::clock::now() + machine.retry_gap;
}

void RemoteRun::start_stand_in(RemoteMachine& machine) {
  try {
    machine.stand_in =
        processes_.start({own_program(), "stand-in", "--dir=" + machine.directory.string()});
  } catch (const std::system_error& error) {  // as while Polder is being installed again
    terminal().say(error.what());
    on_end(machine, {.status = static_cast<int>(StandInExit::kNotStarted)});
  }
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
    if (machine.stand_in != 0 || Time::clock::now() < machine.due) continue;
    if (machine.stand_in_exit && hints.empty()) continue;
    try {
      leave_assignment(machine.directory, machine.stand_in_exit ? assignments_.again(slot, hints)
                                                                : assignments_.first(slot));
    } catch (const std::system_error& error) {
      if (!has_started_) throw;
      terminal().say(error.what());  // a running job does not need this disk
      on_end(machine, {.status = static_cast<int>(StandInExit::kNotStarted)});
      continue;
    }
    start_stand_in(machine);
  }
}

void RemoteRun::signal_all(int number) const {
  for (const RemoteMachine& machine : machines_) {
    if (machine.stand_in != 0) ::kill(machine.stand_in, number);
  }
}

std::optional<Ending> RemoteRun::find_failed_start() const {
  std::set<std::string> hosts;
  std::size_t lost = 0;
  std::size_t founders_lost = 0;
  for (std::size_t slot = 0; slot < machines_.size(); ++slot) {
    if (!machines_[slot].stand_in_exit) continue;
    hosts.insert(fleet_.slots[slot].host.name);
    ++lost;
    founders_lost += slot < assignments_.founder_count();
  }
  const bool has_founders = 2 * founders_lost < assignments_.founder_count();
  // Hosts that hold the save found a run by themselves, and then wait for the others.
  const bool may_resume =
      lost < machines_.size() &&
      (has_founders || Time::clock::now() < began_ + settings_.cut_off + kFoundingTime);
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
  if (signals().ask_to_end()) silent = std::max(stand_in_count(), heard) - heard;
  return 2 * silent > fleet_.machines;
}

std::size_t RemoteRun::stand_in_count() const {
  return machines_.size() - std::ranges::count(machines_, 0, &RemoteMachine::stand_in);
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
          .is_lost = stand_in_count() < (fleet_.is_lone ? machines_.size() : 1),
          .is_lone = fleet_.is_lone,
          .is_overdue = Time::clock::now() > heard_ + settings_.cut_off + kExitTime,
          .is_stopping = signals().ask_to_end(),
          .is_interrupted = signals().kill};
}

bool RemoteRun::have_most_ended() const {
  const auto is_unconfirmed = [](const RemoteMachine& machine) {
    // One that has heard of its agent's end may still be waiting for a stalled reader.
    if (read_report(machine.directory) && !fs::exists(machine.directory / kBookmarkFile))
      return false;
    return machine.stand_in != 0 || machine.stand_in_exit == StandInExit::kIncomplete;
  };
  return 2 * std::ranges::count_if(machines_, is_unconfirmed) <= fleet_.machines;
}

void RemoteRun::note_silent_machines() {
  for (std::size_t slot = 0; slot < machines_.size(); ++slot) {
    const std::optional<MachineStatus> last = read_machine_status(machines_[slot].directory);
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
  signal_all(SIGUSR2);
  const bool tries_again =
      resumes_at_once(ending) || (options_.resume_attempts > 0 && is_resumable(ending));
  const Time last_call = tries_again ? Time::clock::now() + kLastCallTime : Time::max();
  for (Time deadline = Time::max(); !processes_.empty() && Time::clock::now() < deadline;) {
    job = look(kLookGap);
    if (signals().kill) deadline = std::min(deadline, Time::clock::now() + kKillTime);
    for (std::size_t slot = 0; slot < machines_.size() && Time::clock::now() > last_call; ++slot) {
      const pid_t stand_in = machines_[slot].stand_in;
      if (stand_in != 0 && fleet_.slots[slot].was_silent) processes_.kill_group_of(stand_in);
    }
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
    const std::optional<AgentReport> report = read_report(machine.directory);
    if (!report) continue;
    // What a drained machine has left may since have come through another on its host.
    if (machine.stand_in_exit == StandInExit::kFilesLeft && report->ending) owes(slot);
    if (machine.stand_in == 0 && machine.stand_in_exit != StandInExit::kIncomplete) {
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

Ending RemoteRun::run() {
  fleet_.earlier_runs.push_back(assignments_.run());
  for (std::size_t slot = 0; slot < fleet_.slots.size(); ++slot)
    machines_.push_back({.directory = options_.directory / fmt::format("m{}", slot)});
  for (JobStatus job;; job = look(kLookGap)) {
    // A stop gets the whole cut-off time to reach the hosts.
    if (signals().ask_to_end() && !std::exchange(is_stopping_, true)) heard_ = Time::clock::now();
    const remote::RunSight sight = sight_of(job);
    if (std::optional<Ending> found = find_ending(sight)) {
      const bool tries_again = settings_.resumes_by_itself && !is_stopping_;
      if (found->outcome == Outcome::kUnknown && !tries_again) {
        processes_.let_go();
        return *found;
      }
      job = let_agents_exit(*found);
      if (sight.is_interrupted && (sight.is_hidden || is_hidden(job)) && !have_most_ended())
        return remote::out_of_reach(job.job_save);
      note_earlier_finish(job);
      // The agents of a refused run halt only because they have just been killed.
      const bool has_halted = job.ending && job.ending->outcome == Outcome::kHalted;
      if (found->outcome == Outcome::kRefused && !has_started_ && has_halted) return *found;
      return check_results(job.ending.value_or(*found), job);
    }
    if (is_stopping_) {
      signal_all(SIGUSR1);
    } else {
      start_due_machines(job);
    }
  }
}

}  // namespace

Ending run_remotely(const RunOptions& options, const Settings& settings, Fleet& fleet) {
  Ending ending = RemoteRun(options, settings, fleet).run();
  // No host may have reported yet.
  if (ending.outcome == Outcome::kHalted)
    ending.job_save = std::max(ending.job_save, last_job_save(options.directory));
  return ending;
}

}  // namespace polder
