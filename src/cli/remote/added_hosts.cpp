#include "cli/remote/added_hosts.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/socket.h>

#include <csignal>
#include <thread>

#include "cli/remote/inquiry.hpp"
#include "cli/remote/launch_record.hpp"
#include "cli/remote/slurm.hpp"
#include "cli/remote/transport/named_socket.hpp"
#include "cli/remote/transport/wire.hpp"
#include "cli/status/job_status.hpp"
#include "cli/terminal.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kRequestTime = 500ms;
constexpr Duration kAnswerTime = 60s;
constexpr Duration kLookGap = 200ms;

std::string desk_name(const std::string& run) { return "polder-launcher-" + run; }

Descriptor call_desk(const LaunchRecord& record, const fs::path& directory) {
  Descriptor socket = connect_to(desk_name(record.dispatch.common.run));
  if (own_peer_of(socket)) return socket;
  throw UsageError(
      fmt::format("the job's launcher does not run on this host. Give this command where it does, "
                  "or first take the job up with `polder attach --dir {}`",
                  directory.string()));
}

std::vector<Host> hosts_named(const std::vector<std::string>& words) {
  std::string lines;
  for (const std::string& word : words) {
    const bool is_setting = word.find('=') < word.find(' ');
    lines += (lines.empty() ? "" : is_setting ? " " : "\n") + word;
  }
  return parse_host_file(lines, "the list of hosts");
}

// So that the job gets all of them or none.
void try_out(std::vector<Host>& hosts, const RunOptions& options, const LaunchRecord& record) {
  const Order& order = record.dispatch.common;
  Fleet fleet{.uses_slurm = record.fleet.uses_slurm};
  for (const Host& host : hosts) fleet.slots.push_back({host});
  const Survey survey = ask_hosts(options, fleet,
                                  {.program = order.program,
                                   .environment = order.environment,
                                   .working_directory = order.working_directory});
  for (Host& host : hosts) {
    if (survey.addresses.contains(host.name)) {
      if (!options.network.empty()) host.address = survey.addresses.at(host.name);
      continue;
    }
    std::string why = "it does not answer";
    for (const auto* reasons : {&survey.complaints, &survey.obstacles}) {
      if (reasons->contains(host.name)) why = reasons->at(host.name);
    }
    throw UsageError(
        fmt::format("cannot run a machine on {}: {}. No host was added", host.name, why));
  }
}

// Returns those that have not come.
std::set<std::string> await_machines(const fs::path& directory, std::set<std::string> hosts) {
  for (const Time deadline = Time::clock::now() + kAnswerTime;
       !hosts.empty() && Time::clock::now() < deadline;) {
    std::this_thread::sleep_for(kLookGap);
    const JobStatus job = read_job_status(directory).value_or(JobStatus());
    for (const MachineStatus& machine : job.machines) {
      if (machine.live && machine.report.status.started) hosts.erase(machine.report.remote_host);
    }
    if (job.has_ended()) break;
  }
  return hosts;
}

}  // namespace

int add_hosts(const fs::path& directory, const std::vector<std::string>& words) {
  std::signal(SIGPIPE, SIG_IGN);
  std::vector<Host> hosts = hosts_named(words);
  const LaunchRecord record = read_launch(directory);
  if (record.fleet.is_lone)
    throw UsageError("a job of one machine cannot use spares. Stop it, and resume on more hosts");
  call_desk(record, directory);
  const RunOptions options = enter_launch(record, directory);
  if (record.fleet.uses_slurm) find_in_allocations(hosts);
  try_out(hosts, options, record);

  const Descriptor socket = call_desk(record, options.directory);
  Wire wire(socket.get(), socket.get());
  wire.send(hosts);
  const std::optional<std::string> answer = wire.await_message(kAnswerTime);
  if (!answer) {
    terminal().say("the launcher did not answer. `polder status` shows whether it took the hosts");
    return exit_status(Outcome::kUnknown);
  }
  if (const auto refusal = decode<std::string>(*answer); !refusal.empty())
    throw UsageError(refusal + ". No host was added");
  std::set<std::string> names;
  for (const Host& host : hosts) names.insert(host.name);
  if (const auto late = await_machines(options.directory, names); !late.empty()) {
    terminal().say(
        fmt::format("the launcher took the hosts, but the job has no machine on {} yet. "
                    "Its messages say why",
                    fmt::join(late, ", ")));
    return exit_status(Outcome::kUnknown);
  }
  std::string news = fmt::format("added {}", fmt::join(names, ", "));
  if (!record.fleet.uses_slurm) {
    news += fmt::format(". Add the same to {}, since a later `polder run` may need saves there",
                        options.host_file.string());
  }
  terminal().say(news);
  return 0;
}

HostDesk::HostDesk(const std::string& run) : listener_(listen_at(desk_name(run))) {
  ::fcntl(listener_.get(), F_SETFL, O_NONBLOCK);
}

void HostDesk::serve(const std::function<void(const std::vector<Host>&)>& add) const {
  const Descriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!own_peer_of(socket)) return;
  Wire wire(socket.get(), socket.get());
  const std::optional<std::string> request = wire.await_message(kRequestTime);
  if (!request) return;
  std::string refusal;
  try {
    add(decode<std::vector<Host>>(*request));
  } catch (const std::runtime_error& error) {
    refusal = error.what();
  }
  wire.send(refusal);
}

}  // namespace polder::remote
