// What each agent keeps on its disk for `polder status`. The job itself never reads it.
#pragma once

#include <sys/types.h>

#include <filesystem>

#include "agent/signals.hpp"
#include "protocol/machine.hpp"

namespace polder {

using WallTime = std::chrono::system_clock::time_point;

struct WorkerReport {
  Rank rank{};
  pid_t pid = 0;
  std::uint64_t ordinal = 0;  // of its position at its last round
  Duration quiet{};           // since that round
  POLDER_FIELDS(rank, pid, ordinal, quiet)
};

struct Forecast {
  double fraction_done = 0;
  std::optional<Duration> time_left;
  POLDER_FIELDS(fraction_done, time_left)
};

struct AgentReport {
  Shape shape;
  Member member;
  std::string host;
  pid_t pid = 0;
  pid_t group = 0;  // the process to name as the machine's: under `--local`, its group's leader
  WallTime written;
  std::string holdup;  // why it has not joined a run yet
  bool keeper = false;
  Status status;
  std::vector<WorkerReport> workers;
  // By all workers that it has run, or by the `cell_holders` alone if it has any: the others then
  // only lend their cores to a stencil.
  TimeSpent spent;
  std::uint32_t cell_holders = 0;
  Duration agent_cpu{};
  std::optional<Forecast> forecast;
  std::optional<ShownProgress> shown;
  std::set<std::string> hints;
  std::map<StackRequest, std::string> stacks;  // lately asked for. Empty from a silent worker
  std::uint64_t shared_memory_bytes = 0;
  std::uint64_t memory_bytes = 0;  // that, and the private memory of the agent and its workers
  std::uint64_t bytes_sent = 0;
  bool left = false;  // it has exited, or is about to
  std::optional<Ending> ending;
  bool has_lines_to_write = false;  // and it will not exit before their reader has taken them
  bool has_files_to_write = false;  // as it exits
  std::uint64_t seats = 0;          // of the whole job
  std::string archive_folder;
  Duration pod_save_age{};  // since this machine heard of those
  Duration job_save_age{};
  // Only in the copy that a stand-in keeps: where the agent runs, and so where `group` and the
  // workers are. `host` and `pid` are then the stand-in's, and `written` is by its clock.
  std::string remote_host;

  bool leads_a_pod() const;
  POLDER_FIELDS(shape, member, host, pid, group, written, holdup, keeper, status, workers, spent,
                forecast, hints, stacks, shared_memory_bytes, memory_bytes, bytes_sent, left,
                ending, has_lines_to_write, seats, archive_folder, remote_host, cell_holders,
                agent_cpu, shown, has_files_to_write, pod_save_age, job_save_age)
};

// Readers see the old report or the new one. Not synced. False if the disk refused.
bool write_report(const std::filesystem::path& directory, const AgentReport& report);

// For a full disk: it uses the last report's own blocks. Meanwhile a reader may see no report.
bool overwrite_report(const std::filesystem::path& directory, const AgentReport& report);
std::optional<AgentReport> read_report(const std::filesystem::path& directory);
void remove_report(const std::filesystem::path& directory);  // but no other file of that name
bool has_report_of_another_version(const std::filesystem::path& directory);

// The two halves of read_report. The first gives an empty text if there is no file.
std::string read_report_file(const std::filesystem::path& directory);
std::optional<AgentReport> parse_report(std::string_view file);
std::string format_report(const AgentReport& report);

void add(TimeSpent& sum, const TimeSpent& more, int times = 1);

// Whether `--resume-attempts` applies: the job has halted, or may have, and nobody asked it to
// stop.
bool is_resumable(const Ending& ending);

}  // namespace polder
