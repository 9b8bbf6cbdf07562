#include "cli/status/machine_status.hpp"

#include "os/files/directory_lock.hpp"
#include "os/net/address.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

// Of an agent on another host, only its reports can be seen.
constexpr Duration kPausedSilence = 2s;
constexpr Duration kAbsentSilence = 10s;

std::optional<Holder> holder_of(const fs::path& directory) {
  const std::optional<pid_t> pid = DirectoryLock::holder(directory);
  if (!pid) return std::nullopt;
  const ProcessState state = state_of_process(*pid);
  // It is either out of this host's sight, or has been reaped since.
  if (state == ProcessState::kUnseen && DirectoryLock::holder(directory) != pid)
    return std::nullopt;
  return Holder{*pid, state};
}

Duration silence_of(const AgentReport& report) {
  return report.remote_host.empty() ? Duration()
                                    : std::chrono::system_clock::now() - report.written;
}

}  // namespace

std::optional<MachineStatus> read_machine_status(const fs::path& directory) {
  // In this order, an agent that exits just now is never taken for one that died without a word.
  const std::optional<Holder> holder = holder_of(directory);
  std::optional<AgentReport> report = read_report(directory);
  if (!report) return std::nullopt;
  return status_of(directory, std::move(*report), holder);
}

MachineStatus status_of(const fs::path& directory, AgentReport report,
                        std::optional<Holder> holder) {
  // The next run takes the lock before it can remove the report.
  const bool is_held = holder && holder->pid == report.pid;
  // On another host, that id means another process.
  const auto state = is_held && report.host == host_name() ? holder->state : ProcessState::kUnseen;
  const bool is_stopped = state == ProcessState::kStopped;
  const bool is_over = report.left || state == ProcessState::kDying;
  const Duration silence = silence_of(report);
  const bool present = is_held && !is_over && silence < kAbsentSilence;
  std::error_code missing;
  const bool is_out_of_reach =
      !is_over && !present &&
      (is_held || (!report.remote_host.empty() && fs::exists(directory / kBookmarkFile, missing)));
  return MachineStatus{.directory = fs::absolute(directory).lexically_normal(),
                       .report = std::move(report),
                       .present = present,
                       .paused = present && (is_stopped || silence > kPausedSilence),
                       .exiting = is_held && is_over && !is_stopped,
                       .out_of_reach = is_out_of_reach};
}

bool is_in_use(const fs::path& directory) {
  const std::optional<Holder> holder = holder_of(directory);
  return holder && holder->state != ProcessState::kDying;
}

bool is_winding_up(const MachineStatus& machine) {
  return machine.exiting || (machine.live && !machine.paused && machine.report.status.pod);
}

bool has_lines_to_note(const MachineStatus& machine) {
  return is_winding_up(machine) && machine.report.status.is_root &&
         (!machine.exiting || machine.report.has_files_to_write);
}

bool is_still_writing(const MachineStatus& machine) {
  return is_winding_up(machine) &&
         (machine.report.has_lines_to_write || machine.report.has_files_to_write) &&
         silence_of(machine.report) <= kAbsentSilence;
}

}  // namespace polder
