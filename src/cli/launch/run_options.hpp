// The command line of `polder run`.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "protocol/agent_options.hpp"
#include "protocol/timer.hpp"

namespace CLI {
class App;
}

namespace polder {

struct RunOptions {
  std::vector<std::string> command_line;  // the words that gave them, up to `--`

  // The job: the same on every machine.
  std::vector<std::string> program;
  std::string shape;
  std::string protect = "on";
  std::vector<std::string> save_every;
  std::optional<std::uint64_t> log_budget_bytes;
  double hung_after_seconds = seconds(Settings().hung_after.value());
  double cut_off_seconds = seconds(Settings().cut_off);
  std::optional<double> dead_after_seconds;
  double crash_gap_seconds = seconds(Settings().expected_crash_gap);
  std::string replace_slow = "on";
  bool start_over = false;
  bool accept_changed_program = false;
  bool accept_changed_inputs = false;
  bool without_majority = false;
  bool accept_older_save = false;
  bool accept_incomplete_save = false;
  std::string resume_from;
  std::optional<JobId> own_job;
  std::optional<JobId> former_job;
  decltype(Settings::first_run) first_run;
  decltype(Settings::reported_save) reported_save;
  unsigned resume_attempts = 0;
  bool is_relaunched = false;  // this agent, by its launcher, if the job halts
  std::filesystem::path directory;
  std::filesystem::path archive;
  std::vector<std::string> unprotected;

  // Machines on this host.
  unsigned local = 0;
  unsigned spares = 0;
  bool no_respawn = false;

  // Machines on other hosts.
  std::filesystem::path host_file;
  std::string ssh = "ssh";
  unsigned logins = 0;  // from the launching machine. Zero to choose
  std::filesystem::path scratch;
  std::filesystem::path collect;
  std::vector<std::string> variables;

  // One machine of a cluster.
  unsigned machines = 0;
  std::vector<std::string> join;
  std::filesystem::path key_file;
  std::string address;
  std::string network;  // also for a launcher
  std::optional<std::uint16_t> port;
  std::string domain;
  std::string name;
  bool standby = false;

  // From a launcher to its agents.
  std::optional<std::filesystem::path> job_directory;
  std::vector<std::string> hints;
  std::filesystem::path peer_file;
  std::optional<std::size_t> host_number;  // these two are a launcher's excerpt of that file
  std::vector<std::string> block;
  bool lone = false;
  bool crowded = false;
  unsigned overload = 1;
  std::optional<std::size_t> watched_pods;  // lets a test run a small fleet like a large one

  // For people.
  std::string page = "0";
  bool summary = false;
  std::filesystem::path trace_file;
};

void add_run_flags(CLI::App& command, RunOptions& options);

// Whether this command starts agents on this host, and is not an agent itself.
bool launches_locally(const RunOptions& options);

// Whether it starts them on other hosts: those of --hosts, or of the Slurm allocation that it is
// in.
bool launches_remotely(const RunOptions& options);
const std::filesystem::path& scratch_of(const RunOptions& options);

// How many workers this command runs or launches, as far as it can tell.
std::size_t workers_on_host(const RunOptions& options, const Settings& settings);

// How many of a launcher's machines start the store.
std::size_t founders_for(const Settings& settings);

// These throw UsageError.
Settings settings_of(const RunOptions& options);
AgentOptions agent_options_of(const RunOptions& options);

// The flags that give another `polder run` these settings.
std::vector<std::string> flags_for(const Settings& settings);

}  // namespace polder
