#include "cli/commands.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <thread>

#include "agent/signals.hpp"
#include "cli/remote/transport/stand_in.hpp"
#include "cli/status/history.hpp"
#include "cli/status/page.hpp"
#include "cli/status/status_json.hpp"
#include "cli/status/status_text.hpp"
#include "cli/terminal.hpp"
#include "model/errors.hpp"
#include "os/files/directory_lock.hpp"
#include "os/files/line_sink.hpp"
#include "os/net/address.hpp"

namespace polder {
namespace {

namespace fs = std::filesystem;

void pause_briefly() { std::this_thread::sleep_for(std::chrono::milliseconds(50)); }

// Through stdio, a kill would leave the reader of a pipe with the first 4,096 bytes of a line.
void print_whole_lines(std::string_view lines) {
  LineSink sink(STDOUT_FILENO, {}, LineSink::Divert::kIfUnread);
  std::error_code error = sink.write(lines);
  if (sink.is_diverted()) error = std::make_error_code(std::errc::broken_pipe);
  if (error) throw std::system_error(error, "cannot write to standard output");
}

bool is_of_another_version(const fs::path& directory) {
  return has_report_of_another_version(directory) ||
         std::ranges::any_of(machine_directories(directory), [](const auto& machine) {
           return has_report_of_another_version(machine.second);
         });
}

// Whoever reads "halted" acts on the job save beside it, so that is given time to become final.
JobStatus require_job(const fs::path& directory) {
  std::optional<JobStatus> job;
  await_exit([&] {
    job = read_job_status(directory);
    return !job || job->state != JobState::kHalted ||
           std::ranges::none_of(job->machines, &MachineStatus::exiting);
  });
  if ((!job || job->machines.empty()) && is_of_another_version(directory)) {
    throw UsageError(fmt::format(
        "another version of Polder {} the job in {}, and only that one can read its status. {}",
        job ? "runs" : "ran", directory.string(),
        job ? "To stop it, send SIGUSR1 to its `polder run`" : "This one can resume it"));
  }
  if (job) return std::move(*job);
  // A start clears the reports away, and may end before any host has sent a new one.
  if (fs::exists(directory / kMarkFile) && fs::exists(directory / kHistoryFile)) {
    const Superstep saved = last_job_save(directory);
    return {.state = JobState::kUnknown,
            .ending = Ending{Outcome::kUnknown, "the last start here heard from no machine", saved},
            .superstep = saved,
            .saved = saved,
            .job_save = saved};
  }
  throw UsageError(
      fmt::format("no job has run in {}. Give the --dir of its `polder run`", directory.string()));
}

// `send` returns false, and sends nothing, unless the process is seen to use the machine's folder.
void reach(const MachineStatus& machine, const std::function<bool(pid_t)>& send) {
  const Member& member = machine.report.member;
  if (machine.report.host != host_name()) {
    throw UsageError(
        fmt::format("{} runs on {}, so give this command there", member.name, machine.report.host));
  }
  const pid_t process = machine.report.pid;
  const auto is_sent_or_needless = [&] {
    if (send(process)) return true;
    const std::optional<MachineStatus> now = read_machine_status(machine.directory);
    return !now || !now->present || now->report.pid != process;
  };
  if (await_exit(is_sent_or_needless)) return;
  if (::kill(process, 0) != 0 && errno == EPERM) {
    throw UsageError(fmt::format("{} belongs to another user", member.name));
  }
  throw UsageError(
      fmt::format("{} is said to be process {}, which is not seen to use {}. Give this command as "
                  "the job's user, and in its container if it has one",
                  member.name, process, machine.directory.string()));
}

void send_signal(const MachineStatus& machine, int number) {
  reach(machine, [&](pid_t process) {
    return number == SIGTERM && !machine.report.remote_host.empty()
               ? remote::ask_to_drain(process, machine.directory)
               : DirectoryLock::signal(process, machine.directory, number);
  });
}

MachineStatus machine_of(Rank rank, const JobStatus& job, const fs::path& directory) {
  if (job.has_ended()) throw UsageError("no job is running in " + directory.string());
  for (const MachineStatus& machine : job.machines) {
    const AgentReport& report = machine.report;
    if (index(rank) >= report.shape.rank_count()) {
      throw UsageError(fmt::format("the job has no rank {}. Its last is {}", index(rank),
                                   report.shape.rank_count() - 1));
    }
    if (machine.live && std::ranges::count(report.workers, rank, &WorkerReport::rank) > 0)
      return machine;
  }
  throw UsageError(
      fmt::format("rank {} does not run on a machine of {} just now. Try again, or under --join "
                  "give this command on that rank's machine",
                  index(rank), directory.string()));
}

void signal_machines(const JobStatus& job, int number) {
  std::set<pid_t> asked;  // a stand-in has many machines
  for (const MachineStatus& machine : job.machines) {
    if (machine.live && asked.insert(machine.report.pid).second) send_signal(machine, number);
  }
}

// One machine of several can tell only if it was in the run, and in touch with it, to the end.
bool knows_that_it_has_ended(const JobStatus& job, const fs::path& directory) {
  if (job.state == JobState::kUnknown) return false;
  if (job.state == JobState::kFinished || !job.ending || job.machines.empty()) return true;
  const MachineStatus& machine = job.machines.front();
  std::error_code gone;
  return !fs::equivalent(machine.directory, directory, gone) || machine.report.seats <= 1 ||
         (machine.report.status.started && !job.ending->was_alone);
}

// Returns the machine's last report. A stand-in that is killed meanwhile has a successor, which may
// not know of the drain yet.
std::optional<AgentReport> await_drain(MachineStatus machine) {
  while (true) {
    send_signal(machine, SIGTERM);
    while (DirectoryLock::holder(machine.directory) == machine.report.pid) pause_briefly();
    std::optional<MachineStatus> now;
    const auto is_settled = [&] {
      now = read_machine_status(machine.directory);
      return !now || now->report.left || now->report.remote_host.empty() || now->present;
    };
    while (!await_exit(is_settled) && DirectoryLock::is_held(machine.directory)) continue;
    if (!now || now->report.member.id != machine.report.member.id) return std::nullopt;
    if (!now->present) return now->report;
    machine = std::move(*now);
  }
}

}  // namespace

int show_status(const fs::path& directory, StatusForm form) {
  const JobStatus job = doubt_old_reports(require_job(directory));
  print_whole_lines(form == StatusForm::kJson  ? to_text(status_json(job)) + '\n'
                    : form == StatusForm::kWhy ? why_text(job)
                                               : status_text(job));
  return 0;
}

int follow_status(const fs::path& directory, StatusForm form, std::chrono::duration<double> every) {
  while (true) {
    show_status(directory, form);
    std::this_thread::sleep_for(every);
  }
}

int serve_status(const fs::path& directory, const std::string& address) {
  require_job(directory);
  catch_signals();
  const StatusPage page(directory, address);
  terminal().say("status page at " + page.url());
  while (!signals().ask_to_end()) pause_briefly();
  return 0;
}

int stop_job(const fs::path& directory) {
  JobStatus job = require_job(directory);
  const std::optional<pid_t> runner = DirectoryLock::holder(directory);
  // Asking again reaches the machines that have started since.
  for (; !job.has_ended(); job = require_job(directory)) {
    signal_machines(job, SIGUSR1);
    pause_briefly();
  }
  // The job may have halted before it heard of the stop, and be about to be resumed.
  const auto is_here = [](const MachineStatus& one) { return one.report.host == host_name(); };
  if (runner > 0 && runner == DirectoryLock::holder(directory) && !job.machines.empty() &&
      std::ranges::all_of(job.machines, is_here)) {
    DirectoryLock::signal(*runner, directory, SIGUSR1);
  }
  const auto is_still_called = [](const MachineStatus& one) {
    return one.out_of_reach && is_in_use(one.directory);
  };
  if (std::ranges::any_of(job.machines, is_still_called) && !job.ending)
    terminal().say("the job's hosts are out of reach. They get the stop if they answer again");
  while (DirectoryLock::is_held(directory)) pause_briefly();
  if (job.state == JobState::kUnknown && !job.ending) job = require_job(directory);
  if (!knows_that_it_has_ended(job, directory)) {
    terminal().say(
        "the stop did not reach the job, which may be running. Give it on another of its machines");
    return exit_status(Outcome::kUnknown);
  }
  terminal().say(job.ending ? describe(*job.ending) : "halted: no machine of the job is running");
  return 0;
}

int finish_job(const fs::path& directory) {
  constexpr Duration kTimeToHeed = std::chrono::seconds(5);  // for a program that has just started
  JobStatus job = require_job(directory);
  bool is_heeded = false;
  Time deadline = Time::clock::now() + kTimeToHeed;
  // A run that resumes after a halt must be asked again.
  for (; !job.has_ended() || DirectoryLock::is_held(directory); job = require_job(directory)) {
    const auto heeds = [](const auto& one) { return one.report.status.finishing.is_heeded; };
    if (job.state != JobState::kRunning) deadline = Time::clock::now() + kTimeToHeed;
    is_heeded = is_heeded || std::ranges::any_of(job.machines, heeds);
    if (!is_heeded && Time::clock::now() > deadline) {
      throw UsageError(
          "the program has not called asked_to_finish() so far, and goes on as it was. Without "
          "--finish, `polder stop` saves and halts it");
    }
    if (is_heeded && !job.has_ended()) signal_machines(job, finish_signal());
    pause_briefly();
  }
  if (!knows_that_it_has_ended(job, directory)) {
    terminal().say("the job's end was not seen from here. Give this on another of its machines");
    return exit_status(Outcome::kUnknown);
  }
  const Ending ending = job.ending.value_or(Ending{Outcome::kHalted, "no machine is running"});
  terminal().say(describe(ending));
  return exit_status(ending.outcome);
}

int show_stack(const fs::path& directory, std::uint32_t rank) {
  constexpr Duration kAnswerTime = std::chrono::seconds(30);
  const MachineStatus machine = machine_of(Rank{rank}, require_job(directory), directory);
  const StackRequest request{std::uint64_t{std::random_device()() | 1U} << 32U | rank};
  std::string stack;
  for (const Time deadline = Time::clock::now() + kAnswerTime; Time::clock::now() < deadline;) {
    // Again and again, since another's request may take its place.
    reach(machine, [&](pid_t process) {
      return DirectoryLock::is_open_in(process, machine.directory) &&
             ask_for_stack(process, request);
    });
    pause_briefly();
    const AgentReport report = read_report(machine.directory).value_or(AgentReport());
    if (report.stacks.contains(request)) stack = report.stacks.at(request);
    if (report.stacks.contains(request) || report.left) break;
  }
  if (!stack.empty()) {
    print_whole_lines(stack + '\n');
    return 0;
  }
  terminal().say(fmt::format(
      "rank {} on {} did not tell its stack. It may be stopped, or not have made its Job yet, and "
      "an "
      "MPI program tells none. Try gdb there, with the process id from `polder status --json`",
      rank, machine.report.member.name));
  return exit_status(Outcome::kUnknown);
}

int drain_machine(const fs::path& directory, const std::string& name) {
  std::vector<MachineStatus> machines = require_job(directory).machines;
  std::erase_if(machines, [](const MachineStatus& machine) {
    return !machine.live && !machine.out_of_reach;
  });
  if (machines.empty()) throw UsageError("no machine is running in " + directory.string());
  std::vector<std::string> names;
  for (const MachineStatus& machine : machines) names.push_back(machine.report.member.name);
  const std::size_t chosen =
      name.empty() && names.size() == 1 ? 0 : std::ranges::find(names, name) - names.begin();
  if (chosen == names.size()) {
    throw UsageError(fmt::format("name the machine to drain: one of {}", fmt::join(names, ", ")));
  }
  if (machines[chosen].out_of_reach) {
    throw UsageError(fmt::format("{} is out of this machine's reach. Give `polder drain` on {}",
                                 names[chosen], machines[chosen].report.remote_host));
  }
  const std::optional<AgentReport> last = await_drain(machines[chosen]);
  if (!last) {
    terminal().say(names[chosen] + " is gone, and left no word of whether it was drained or lost");
    return exit_status(Outcome::kUnknown);
  }
  if (!last->left && !last->remote_host.empty()) {
    terminal().say(
        fmt::format("{} was lost from sight before it had left. See `polder status` on {}",
                    names[chosen], last->remote_host));
    return exit_status(Outcome::kUnknown);
  }
  if (!last->left) {
    terminal().say(names[chosen] + " was lost before it had left, so the job takes it for a crash");
    return exit_status(Outcome::kUnknown);
  }
  if (!last->ending) {
    terminal().say(names[chosen] + " has left");
    return 0;
  }
  // As after a stop, the command can be given again at once. A launcher may resume a halt itself.
  if (last->ending->outcome == Outcome::kFailed)
    await_exit([&] { return !DirectoryLock::is_held(machines[chosen].directory / ".."); });
  terminal().say(describe(*last->ending));
  return exit_status(last->ending->outcome);
}

}  // namespace polder
