#include "cli/launch/local_launcher.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>
#include <list>
#include <ranges>

#include "agent/disk/disk.hpp"
#include "agent/disk/inspection.hpp"
#include "agent/fingerprint.hpp"
#include "agent/signals.hpp"
#include "cli/launch/agent_processes.hpp"
#include "cli/launch/ports.hpp"
#include "cli/status/history.hpp"
#include "cli/status/job_status.hpp"
#include "cli/status/remains.hpp"
#include "cli/terminal.hpp"
#include "os/files/directory_lock.hpp"
#include "os/files/files.hpp"
#include "os/net/job_key.hpp"
#include "protocol/lifecycle/ownership.hpp"
#include "protocol/seating.hpp"
#include "protocol/store/uplinks.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kLookGap = 100ms;
constexpr Duration kExitTime = 5s;      // for agents that have nothing to write to exit
constexpr Duration kLostDiskTime = 5s;  // until `protected` surely speaks of after the loss
constexpr Duration kStartUpTime = 60s;  // after a loss during start-up
constexpr std::size_t kMaxFrozen = 8;   // kept in case they wake
constexpr std::size_t kHints = 8;

std::string name_of(unsigned number) { return fmt::format("m{}", number); }

struct LocalMachine {
  unsigned number = 0;
  bool standby = false;
  bool founder = false;
  PortReservation ports;
  pid_t pid = 0;  // zero once it has ended
  std::optional<Time> lost;
  MachineId id{};
  bool keeper = false;
  bool has_joined = false;  // so the run has taken account of its disk

  std::string name() const { return name_of(number); }
  std::string address() const { return fmt::format("{}:{}", kLoopback, ports.first()); }
};

// One run of the job: from starting its machines until it ends.
class LocalRun {
 public:
  LocalRun(const RunOptions& options, const Settings& settings, const Past& past)
      : options_(options), settings_(settings), past_(past), processes_(settings.lone) {}

  Ending run();

 private:
  void choose_machines();
  void start(LocalMachine& machine);
  void on_end(pid_t pid, ProcessEnd end);
  void note_statuses(const JobStatus& job);
  std::optional<Ending> find_ending(const JobStatus& job) const;
  void replace_lost_machines(const JobStatus& job);
  void clear_away_lost_machines(const JobStatus& job);
  void let_agents_exit();
  void let_root_stop_printing();
  Ending conclude(const Ending& found);
  fs::path directory_of(const LocalMachine& machine) const;

  const RunOptions& options_;
  const Settings& settings_;
  const Past& past_;
  const fs::path executable_ = own_program();
  const fs::path key_file_ = options_.directory / kKeyFile;
  std::list<LocalMachine> machines_;
  std::vector<std::string> founders_;
  unsigned next_number_ = 0;
  bool respawns_ = !options_.no_respawn;
  bool is_starting_ = true;  // a job whose seated machines were all wiped would seem so again
  std::optional<Time> first_loss_;
  std::optional<Ending> unreported_ending_;
  AgentProcesses processes_;
};

fs::path LocalRun::directory_of(const LocalMachine& machine) const {
  return options_.directory / machine.name();
}

// Every disk that may hold part of a save gets an agent. The last run's members come first.
void LocalRun::choose_machines() {
  std::vector<std::pair<unsigned, DiskRecord>> disks;
  for (const auto& [number, path] : machine_directories(options_.directory)) {
    const auto [record, loss] = read_record(path);
    if (is_read_only(path)) {
      terminal().say(fmt::format("{} cannot be written, so it is left out", path.string()));
    } else if (record || !loss.empty()) {
      disks.emplace_back(number, record.value_or(DiskRecord()));
    } else {
      continue;
    }
    next_number_ = number + 1;
  }
  std::ranges::stable_sort(disks, std::greater(),
                           [this](const auto& disk) { return worth_of(disk.second, past_); });
  for (const auto& [number, record] : disks) machines_.push_back({number});
  while (machines_.size() < settings_.machines + options_.spares) {
    machines_.push_back({next_number_++});
  }

  const std::size_t founders = founders_for(settings_);
  for (std::size_t place = 0; LocalMachine & machine : machines_) {
    machine.founder = place < founders;
    machine.standby = place++ >= settings_.machines;
    if (machine.founder && machines_.size() > 1) founders_.push_back(machine.address());
  }
}

void LocalRun::start(LocalMachine& machine) {
  mark_machine_folder(directory_of(machine));
  std::vector<std::string> command{executable_,
                                   "run",
                                   "--name=" + machine.name(),
                                   "--domain=" + (settings_.lone ? "local" : machine.name()),
                                   "--dir=" + directory_of(machine).string(),
                                   "--job-dir=" + options_.directory.string(),
                                   "--key=" + key_file_.string(),
                                   fmt::format("--address={}", kLoopback),
                                   fmt::format("--port={}", machine.ports.first())};
  if (!founders_.empty()) command.push_back(fmt::format("--join={}", fmt::join(founders_, ",")));
  if (!options_.archive.empty()) command.push_back("--archive=" + options_.archive.string());
  for (const std::string& glob : options_.unprotected) command.push_back("--unprotected=" + glob);
  if (machine.standby) command.emplace_back("--standby");
  if (first_loss_) {  // the founders may be gone by now
    std::vector<std::string> hints;
    for (const LocalMachine& other : machines_) {
      if (other.pid == 0 || other.lost) continue;
      hints.insert(other.keeper ? hints.begin() : hints.end(), other.address());
    }
    for (const auto& hint : hints | std::views::take(kHints)) command.push_back("--hints=" + hint);
  } else {
    std::vector<std::string> hosts;
    for (const LocalMachine& other : machines_) hosts.push_back(other.address());
    const std::size_t number = std::ranges::find(hosts, machine.address()) - hosts.begin();
    const auto block = store::block_of(number, hosts, settings_.shape.pod_count());
    command.push_back(fmt::format("--block={}", fmt::join(block, ",")));
  }
  std::ranges::copy(flags_for(settings_), std::back_inserter(command));
  command.emplace_back("--");
  std::ranges::copy(options_.program, std::back_inserter(command));
  machine.pid = processes_.start(command);
}

void LocalRun::on_end(pid_t pid, ProcessEnd end) {
  LocalMachine& machine = *std::ranges::find(machines_, pid, &LocalMachine::pid);
  machine.pid = 0;
  machine.lost = machine.lost.value_or(Time::clock::now());
  first_loss_ = first_loss_.value_or(Time::clock::now());
  if (end.signal != 0 && end.signal != SIGKILL) {
    terminal().say(fmt::format("{} {}", machine.name(), end.describe()));
  }

  // An agent that cannot write its report has said why itself.
  const std::optional<AgentReport> report = read_report(directory_of(machine));
  if (end.signal != 0 || (report && report->left) || (!is_starting_ && !machine.has_joined)) return;
  for (const Outcome outcome : {Outcome::kFailed, Outcome::kRefused, Outcome::kHalted}) {
    if (end.status != exit_status(outcome)) continue;
    unreported_ending_ = {outcome, fmt::format("{} could not go on", machine.name())};
  }
}

void LocalRun::note_statuses(const JobStatus& job) {
  if (job.state != JobState::kStarting) is_starting_ = false;
  std::map<pid_t, const MachineStatus*> statuses;
  for (const MachineStatus& machine_status : job.machines)
    statuses[machine_status.report.pid] = &machine_status;
  for (LocalMachine& machine : machines_) {
    if (machine.pid == 0) continue;
    const MachineStatus* machine_status = statuses[machine.pid];
    if (machine_status) {
      machine.id = machine_status->report.member.id;
      machine.keeper = machine_status->report.keeper;
      machine.has_joined |= machine_status->report.status.started;
    }
    // Without a report, it is either still starting or its disk is gone.
    const bool is_lost = machine_status ? machine_status->paused && !machine_status->live
                                        : machine.id != MachineId{} && !is_seated(job, machine.id);
    if (is_lost) {
      machine.lost = machine.lost.value_or(Time::clock::now());
      first_loss_ = first_loss_.value_or(Time::clock::now());
    } else if (machine_status && machine_status->live) {
      machine.lost.reset();
    }
  }
}

std::optional<Ending> LocalRun::find_ending(const JobStatus& job) const {
  if (job.ending) return job.ending;
  const auto halt = [&](std::string reason) {
    return Ending{Outcome::kHalted, std::move(reason), job.job_save};
  };
  if (signals().kill) return halt("it was interrupted");
  const bool any_working = std::ranges::any_of(machines_, [&](const LocalMachine& machine) {
    return machine.pid != 0 && (is_starting_ || is_seated(job, machine.id));
  });
  const bool is_stuck = is_starting_ && unreported_ending_;
  if (unreported_ending_ && (is_stuck || !any_working)) {
    return Ending{unreported_ending_->outcome, unreported_ending_->reason, job.job_save};
  }
  if (!first_loss_) return std::nullopt;
  if (settings_.lone) return halt("the job's only machine was lost");
  if (!any_working) return halt("every machine was lost");
  const std::size_t founders_left = std::ranges::count_if(
      machines_, [](const LocalMachine& machine) { return machine.founder && machine.pid != 0; });
  const bool is_hopeless =
      2 * founders_left <= founders_.size() || Time::clock::now() > *first_loss_ + kStartUpTime;
  if (is_starting_ && is_hopeless) return halt("too many machines were lost during start-up");
  return std::nullopt;
}

void LocalRun::replace_lost_machines(const JobStatus& job) {
  for (const MachineStatus& machine : job.machines) {
    const std::optional<Ending>& ending = machine.report.ending;
    if (!ending || ending->outcome != Outcome::kRefused) continue;
    respawns_ = false;  // the next one would be refused too
    return terminal().say(fmt::format("no more spares are started, because {} was refused: {}",
                                      machine.report.member.name, ending->reason));
  }
  std::size_t count = std::ranges::count_if(machines_, std::logical_not(), &LocalMachine::lost);
  for (; count < settings_.machines + options_.spares; ++count) {
    while (fs::exists(fs::symlink_status(options_.directory / name_of(next_number_))))
      ++next_number_;
    start(machines_.emplace_back(LocalMachine{.number = next_number_++, .standby = true}));
  }
}

// A lost machine's disk may hold a copy that a resume needs, until every copy has been made again.
void LocalRun::clear_away_lost_machines(const JobStatus& job) {
  const bool is_repaired =
      job.state == JobState::kRunning && std::ranges::all_of(job.pods, &PodStatus::is_protected);
  std::size_t frozen = 0;
  for (const LocalMachine& machine : std::views::reverse(machines_)) {
    if (!machine.lost || machine.pid == 0) continue;
    if ((++frozen > kMaxFrozen && is_repaired) ||
        Time::clock::now() > *machine.lost + settings_.cut_off + kStartUpTime) {
      processes_.kill_group_of(machine.pid);
    }
  }
  machines_.remove_if([&](const LocalMachine& machine) {
    if (machine.pid != 0 || !is_repaired || is_seated(job, machine.id)) return false;
    if (Time::clock::now() < machine.lost.value() + kLostDiskTime) return false;
    remove_machine_folder(directory_of(machine), machine.has_joined);
    return !machine.founder;  // newcomers still ask at its ports, so no other job may get them
  });
}

// Those that are paused, or that never heard of the run, will not exit by themselves.
void LocalRun::let_agents_exit() {
  for (Time deadline = Time::clock::now() + kExitTime; !processes_.empty() && !signals().kill;) {
    const std::optional<JobStatus> job = read_job_status(options_.directory);
    if (!job || std::ranges::none_of(job->machines, is_winding_up)) return;
    if (std::ranges::any_of(job->machines, is_still_writing))
      deadline = Time::clock::now() + kExitTime;
    if (Time::clock::now() > deadline) return;
    processes_.wait(kLookGap);
  }
}

void LocalRun::let_root_stop_printing() {
  for (const Time deadline = Time::clock::now() + kLastWords; Time::clock::now() < deadline;) {
    const JobStatus job = read_job_status(options_.directory).value_or(JobStatus());
    if (std::ranges::none_of(job.machines, has_lines_to_note)) return;
    for (const MachineStatus& machine : job.machines) {  // or another would take over from it
      if (!machine.live) continue;
      DirectoryLock::signal(machine.report.pid, machine.directory, SIGUSR2);
      DirectoryLock::signal(machine.report.pid, machine.directory, SIGUSR1);
    }
    processes_.wait(kLookGap);
  }
}

// The machines' reports may have been lost with their disks.
Ending LocalRun::conclude(const Ending& found) {
  let_agents_exit();
  if (signals().kill) let_root_stop_printing();
  return read_job_status(options_.directory).value_or(JobStatus()).ending.value_or(found);
}

Ending LocalRun::run() {
  fs::remove(key_file_);  // a new key shuts out whatever is left of an earlier run
  JobKey::generate().save(key_file_);
  choose_machines();
  for (LocalMachine& machine : machines_) start(machine);
  while (true) {
    for (const auto& [pid, end] : processes_.wait(kLookGap)) on_end(pid, end);
    const JobStatus job = read_job_status(options_.directory).value_or(JobStatus());
    note_statuses(job);
    if (const std::optional<Ending> ending = find_ending(job)) return conclude(*ending);
    const bool is_stopping = signals().ask_to_end();
    for (const MachineStatus& machine : job.machines) {
      if (is_stopping && machine.live)
        DirectoryLock::signal(machine.report.pid, machine.directory, SIGUSR1);
    }
    if (respawns_ && !is_stopping) replace_lost_machines(job);
    clear_away_lost_machines(job);
  }
}

}  // namespace

Ending run_locally(const RunOptions& options, Settings settings) {
  settings.without_majority = true;  // the lock on the directory rules out a second side
  // The planner may have enough machines before the disk of a second history has come.
  const Past past = settings.start_over
                        ? Past()
                        : recall(inspect_local_disks(options.directory, options.archive),
                                 fingerprint_of(options.program, settings), settings.resume_from);
  if (past.has_two_saved_histories()) return {Outcome::kRefused, past.fork};
  Ending ending = LocalRun(options, settings, past).run();
  if (ending.outcome != Outcome::kHalted) return ending;
  // Only now is no agent left that could change the disks.
  ending.job_save = std::max(ending.job_save, last_job_save(options.directory));
  check_against_disks(ending, options.directory, options.archive, settings.shape,
                      Seating(settings.shape, settings.machines).seats().count);
  return ending;
}

}  // namespace polder
