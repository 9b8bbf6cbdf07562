#include "cli/launch/run.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "agent/agent.hpp"
#include "agent/host.hpp"
#include "agent/output/kept_lines.hpp"
#include "agent/signals.hpp"
#include "cli/launch/local_launcher.hpp"
#include "cli/launch/progress_display.hpp"
#include "cli/launch/saved_disks.hpp"
#include "cli/launch/standard_input.hpp"
#include "cli/launch/start_over.hpp"
#include "cli/remote/adoption.hpp"
#include "cli/remote/launch_record.hpp"
#include "cli/remote/launcher.hpp"
#include "cli/remote/lines/late_lines.hpp"
#include "cli/remote/slurm.hpp"
#include "cli/remote/stand_ins.hpp"
#include "cli/status/history.hpp"
#include "cli/status/status_text.hpp"
#include "cli/terminal.hpp"
#include "control/keepers/etcd_program.hpp"
#include "files/results/request_file.hpp"
#include "model/errors.hpp"
#include "os/files/directory_lock.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"
#include "os/net/job_key.hpp"
#include "os/process/process.hpp"
#include "protocol/lifecycle/going_back.hpp"

namespace polder {
namespace {

constexpr std::uint64_t kLeastWorkerBytes = std::uint64_t{2} << 20;

// A worker's own state, and an older and a newer save of both itself and its partner.
constexpr std::uint64_t kCopiesOfState = 5;

std::string memory_budget(const RunOptions& options, const Settings& settings) {
  const std::size_t workers = workers_on_host(options, settings);
  const std::uint64_t available = available_memory_bytes();
  const std::uint64_t least = kMemoryReserveBytes + workers * kLeastWorkerBytes;
  if (available < least) {
    throw UsageError(fmt::format(
        "too little memory: {} workers need {} or more, and this host has {} available. Use more "
        "hosts, or a smaller --shape",
        workers, format_bytes(least), format_bytes(available)));
  }
  const std::uint64_t room = available - least;
  const std::uint64_t agents = launches_locally(options) ? settings.machines : 1;
  const std::uint64_t each = room / agents;
  const std::uint64_t log =
      settings.protect
          ? std::min(log_budget(settings, each / (kCopiesOfState + kStatesInLogBudget)), each / 2)
          : 0;
  const std::uint64_t logs = log * agents;
  const std::uint64_t state = (room - logs) / workers / (settings.protect ? kCopiesOfState : 1);
  std::string text = fmt::format(
      "memory budget: {} available here, enough for {} of state in each "
      "of {}",
      format_bytes(available), format_bytes(state), counted(workers, "worker"));
  if (settings.protect) text += fmt::format(", with its saves and {} of logs", format_bytes(logs));
  return text;
}

// An agent holds most while all its workers wait for their turn to start.
void check_descriptor_limit(const Settings& settings) {
  constexpr std::uint64_t kForAWorker = 9;
  constexpr std::uint64_t kForOtherUses = 32;
  const std::uint64_t workers = settings.shape.rank_count() / settings.machines;
  const std::uint64_t least = workers * kForAWorker + kForOtherUses;
  if (std::cmp_greater_equal(::sysconf(_SC_OPEN_MAX), least)) return;
  throw UsageError(fmt::format(
      "{} on a machine need {} open files or more, and `ulimit -n` allows {} on {}. Have its hard "
      "limit raised, or use more machines",
      counted(workers, "worker"), least, ::sysconf(_SC_OPEN_MAX), host_name()));
}

// Names may become known only after the machines have started, as under Kubernetes.
void await_route(const std::vector<std::string>& join, Duration patience) {
  const auto has_route = [](const std::string& entry) {
    return local_ip_towards(parse_address(entry).value_or(HostPort{entry}).host).has_value();
  };
  if (join.empty() || std::ranges::any_of(join, has_route)) return;
  terminal().say(fmt::format("no --join host has a known name and a route yet. Waiting up to {} s",
                             seconds(patience)));
  const Time deadline = Time::clock::now() + patience;
  while (std::ranges::none_of(join, has_route) && Time::clock::now() < deadline &&
         !signals().ask_to_end())
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
}

int exit_status(const std::optional<Ending>& ending) {
  return ending ? exit_status(ending->outcome) : 0;
}

// Its agents may be being killed just now. Throws UsageError if the run goes on without its
// launcher.
JobStatus await_earlier_run(const std::filesystem::path& directory) {
  const auto is_awake = [](const MachineStatus& machine) {
    return machine.present && !machine.paused;
  };
  JobStatus job;
  const auto is_over = [&] {
    job = read_job_status(directory).value_or(JobStatus());
    return job.has_ended() || std::ranges::none_of(job.machines, is_awake);
  };
  if (await_exit(is_over)) return job;
  throw UsageError(fmt::format(
      "the job in {0} is still running. See `polder status --dir {0}`, or end it with `polder "
      "stop --dir {0}`",
      directory.string()));
}

// Clears away what an earlier run left: its status, its frozen machines and its torn lines.
void take_over(const std::filesystem::path& directory) {
  remove_report(directory);
  const JobStatus job = await_earlier_run(directory);
  for (const MachineStatus& machine : job.machines) {
    if (machine.report.host != host_name()) continue;  // its ids mean other processes here
    const AgentReport& report = machine.report;
    if (!report.remote_host.empty()) {
      DirectoryLock::signal(report.pid, machine.directory, SIGUSR2);
    } else if (machine.present && DirectoryLock::is_open_in(report.pid, machine.directory) &&
               ::getpgid(report.pid) == report.group) {
      ::killpg(report.group, SIGKILL);
    }
  }
  for (const auto& [number, path] : machine_directories(directory)) {
    if (is_read_only(path)) continue;
    const DirectoryLock has_exited(path);
    remove_report(path);
  }
  for (const char* name : {kHistoryFile, kUnreadOutputFile, kUnreadMessagesFile})
    cut_to_whole_lines(directory / name);
}

void prepare_archive(const RunOptions& options) {
  const std::filesystem::path& archive = options.archive;
  if (options.job_directory && !exists(archive / kMarkFile)) {  // although its launcher has made it
    throw UsageError(fmt::format("{} does not see --archive {}. Give a folder that all hosts share",
                                 options.name, archive.string()));
  }
  claim_folder(archive, FolderUse::kArchive);
  if (::access(archive.c_str(), W_OK | X_OK) != 0) {
    throw UsageError(fmt::format("cannot use {} as --archive: {}", archive.string(),
                                 std::generic_category().message(errno)));
  }
}

// A job whose lines did not all reach its standard output has not done what it was asked to.
std::optional<Ending> checking_output(const std::filesystem::path& directory,
                                      const std::function<std::optional<Ending>()>& run) {
  const std::filesystem::path refuge = directory / kUnreadOutputFile;
  std::error_code missing;
  const std::uintmax_t before = std::filesystem::file_size(refuge, missing);
  std::optional<Ending> ending = run();
  if (!ending || ending->outcome != Outcome::kFinished) return ending;
  if (std::filesystem::file_size(refuge, missing) == before) return ending;
  return Ending{Outcome::kFailed,
                fmt::format("the program finished, but standard output did not take all its lines. "
                            "The rest are in {}",
                            refuge.string())};
}

// Of the agents that have just ended, if they came to one.
decltype(Settings::first_run) last_run(const std::filesystem::path& directory) {
  const JobStatus job = read_job_status(directory).value_or(JobStatus());
  for (const MachineStatus& machine : job.machines) {
    if (const Status& status = machine.report.status; status.job)
      return std::pair(*status.job, status.run);
  }
  return std::nullopt;
}

// Each of those has ended its part of the earlier runs.
bool have_most_reported(const std::filesystem::path& directory, const Fleet& fleet) {
  return 2 * read_job_status(directory).value_or(JobStatus()).machines.size() > fleet.slots.size();
}

constexpr Duration kFirstPause = std::chrono::seconds(1);

// Launches the job, and again after each halt that resumes at once or that --resume-attempts
// covers.
Ending launch(const RunOptions& options, Settings settings, std::optional<Fleet> fleet,
              ProgressDisplay& display, std::optional<OrphanedRun> orphan = {}) {
  if (settings.start_over && !orphan) settings.own_job = name_new_job(options);
  const auto run = [&] {
    return fleet ? run_remotely(options, settings, *fleet, display, std::exchange(orphan, {}))
                 : run_locally(options, settings);
  };
  Duration pause = kFirstPause;
  std::optional<Ending> out_of_reach;  // of a run that may still be going on
  for (unsigned attempts = options.resume_attempts;; --attempts) {
    const Time called = Time::clock::now();
    settings.resumes_by_itself = attempts > 0;
    Ending ending = checking_output(options.directory, [&] {
                      return remote::with_late_lines(options, run);
                    }).value();
    remote::set_other_jobs_lines_aside(options, ending);
    if (ending.outcome == Outcome::kUnknown) {
      out_of_reach = ending;
    } else if (!fleet || ending.outcome == Outcome::kFinished || ending.was_asked ||
               last_run(options.directory) || have_most_reported(options.directory, *fleet)) {
      out_of_reach.reset();
    }
    if (fleet && ending.may_pass && !signals().ask_to_end() &&
        remote::enlist_idle_disks(options, *fleet)) {
      take_over(options.directory);
      ++attempts;
      continue;
    }
    // Hosts that refuse at once must not use up the attempts while they boot.
    pause = ending.may_pass ? std::min(2 * pause, settings.cut_off) : kFirstPause;
    while (ending.may_pass && attempts > 0 && !signals().ask_to_end() &&
           Time::clock::now() < called + pause)
      std::this_thread::sleep_for(kFirstPause / 10);
    if (resumes_at_once(ending)) {
      ++attempts;
      if (fleet) fleet->has_save = true;  // or the job's start, which a lost host must not hold up
    }
    if (attempts == 0 || !is_resumable(ending) || signals().ask_to_end() ||
        (fleet && !leave_out_drained(*fleet))) {
      return out_of_reach.value_or(ending);
    }
    terminal().say(ending.remains == Remains::kNothing ? describe(ending)
                   : resumes_at_once(ending)           ? ending.reason
                                             : fmt::format("halted: {}. Resuming", ending.reason));
    const auto began = last_run(options.directory);
    if (!settings.first_run) settings.first_run = began;
    if (began) settings.reported_save = save_reported_by_hosts(options.directory);
    take_over(options.directory);
    if (ending.was_before_a_run) continue;
    if (!settings.start_over) settings.former_job.reset();  // its disks may be lost by now
  }
}

// A start may end before any machine has said that there is nothing to do.
std::string last_words(const Ending& ending, const RunOptions& options) {
  if (ending.outcome != Outcome::kHalted || ending.job_save > Superstep{} || options.start_over ||
      !has_last_job_finished(options.directory)) {
    return describe(ending, options.start_over ? StartOver::kGiven : StartOver::kNotGiven);
  }
  return fmt::format("halted: {}. The last job here had finished, and only --start-over repeats it",
                     ending.reason);
}

}  // namespace

int attach_job(const std::filesystem::path& directory, const std::string& page) {
  raise_descriptor_limit();
  catch_signals();
  const remote::LaunchRecord record = remote::read_launch(directory);
  RunOptions options = remote::enter_launch(record, directory);
  if (!page.empty()) options.page = page;
  std::optional<DirectoryLock> lock;
  if (!await_exit([&] { return (lock = DirectoryLock::try_take(options.directory)).has_value(); }))
    throw UsageError(fmt::format("the job in {} still has its launcher", directory.string()));
  if (remote::read_launch(options.directory).dispatch.common.run != record.dispatch.common.run)
    throw UsageError("another run has begun there just now. Give this command again");
  if (record.fleet.uses_slurm && !remote::is_allocation_running()) {
    throw UsageError(
        "Slurm does not show the job's allocation as running. If it has ended, submit the same "
        "script again");
  }
  const Settings settings = settings_of(options);
  terminal().set_refuge(options.directory / kUnreadMessagesFile);
  ProgressDisplay progress_display(options, settings);
  OrphanedRun orphan{record.dispatch, remote::end_orphaned_stand_ins(options.directory)};
  terminal().say("taking up the job on " + counted(count_hosts(record.fleet), "host"));
  if (const auto unread = options.directory / kUnreadOutputFile; exists(unread))
    terminal().say("lines that had no reader are in " + unread.string());
  progress_display.start();
  const Ending ending =
      launch(options, settings, record.fleet, progress_display, std::move(orphan));
  progress_display.finish();
  terminal().say(last_words(ending, options));
  if (record.fleet.uses_slurm && ending.outcome != Outcome::kUnknown)
    remote::release_for_lost_script(is_resumable(ending));
  return exit_status(ending);
}

int run_job(RunOptions options) {
  raise_descriptor_limit();
  const auto input = options.job_directory ? renew_offer_of_standard_input()
                                           : offer_standard_input(launches_remotely(options));
  catch_signals();
  if (launches_locally(options) || launches_remotely(options))
    spare_job_of_this_allocation(options);
  std::optional<Fleet> fleet;
  std::optional<DirectoryLock> lock;
  if (launches_remotely(options)) {
    fleet = assemble_fleet(options);
    // Asking the hosts may take long, and a stop finds the launcher by this.
    if (exists(options.directory / kLockFile)) lock = DirectoryLock::try_take(options.directory);
    options.former_job = remote::find_meant_job(options, *fleet, lock);
    remote::find_ports_and_addresses(options, *fleet);
    options.machines = fleet->machines;
    options.lone = fleet->is_lone;
  }
  Settings settings = settings_of(options);
  find_program(options.program.front());
  if (!fleet) check_descriptor_limit(settings);
  // Under `--local` the launcher checks for all its agents.
  const bool is_local_agent = options.job_directory && options.job_directory != options.directory;
  if (!settings.lone && !fleet && !is_local_agent) control::check_etcd(control::find_etcd());
  if (!options.archive.empty()) prepare_archive(options);

  std::optional<AgentOptions> agent;
  if (!fleet && !launches_locally(options)) {
    if (options.address.empty() && options.network.empty())
      await_route(options.join, settings.cut_off);
    agent = agent_options_of(options);
    agent->settings.has_every_disk = is_local_agent || settings.lone;
    agent->settings.delivers_results =
        options.job_directory == options.directory && results::is_collected(options.directory);
    JobKey::load(agent->key_file);
  }
  if (options.job_directory) {
    lock.emplace(options.directory);
    return exit_status(run_agent(*agent));  // its launcher does the talking
  }

  const std::string opening = fleet ? describe(*fleet) : memory_budget(options, settings);
  claim_folder(options.directory, agent ? FolderUse::kMachine : FolderUse::kJob);
  if (!lock) lock.emplace(options.directory);
  terminal().set_refuge(options.directory / kUnreadMessagesFile);
  take_over(options.directory);
  if (!agent && options.start_over) settings.former_job = own_archived_job(options);
  const std::function<void()> give_archive_back = agent ? [] {} : claim_archive(options);
  ProgressDisplay progress_display(options, settings);
  if (!agent) settings.reported_save = save_reported_by_hosts(options.directory);
  if (fleet) offer_disks_to_hosts(options.directory);
  const std::string note = launches_locally(options) ? keep_disks_here(options) : "";
  terminal().say(opening);
  if (agent) hold_kept_lines(options.directory, options.directory);
  progress_display.start();
  const std::optional<Ending> ending =
      agent ? checking_output(options.directory, [&] { return run_agent(*agent); })
            : launch(options, settings, fleet, progress_display);
  if (ending && ending->outcome == Outcome::kRefused) {
    put_note_back(options.directory, note);
    give_archive_back();
  } else if (ending && ending->outcome == Outcome::kHalted && !last_run(options.directory)) {
    put_note_back(options.directory, note);
  }
  progress_display.finish();
  terminal().say(ending ? last_words(*ending, options)
                        : "drained: the job goes on without this machine");
  return exit_status(ending);
}

}  // namespace polder
