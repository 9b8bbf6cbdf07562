#include "cli/remote/lines/late_lines.hpp"

#include <fmt/core.h>

#include "agent/disk/folder.hpp"
#include "agent/output/kept_lines.hpp"
#include "agent/output/line_log.hpp"
#include "agent/output/old_lines.hpp"
#include "agent/signals.hpp"
#include "cli/status/job_status.hpp"
#include "cli/terminal.hpp"

namespace polder::remote {
namespace {

namespace fs = std::filesystem;

// None unless the run has begun, or has found its job finished. Until then any lines may be its.
std::optional<LineLog> log_after(const RunOptions& options, const Ending& ending,
                                 const JobStatus& status) {
  const JobId job = status.id().value_or(ending.job);
  if (job == JobId{} || ending.outcome == Outcome::kRefused || signals().kill) return std::nullopt;
  return LineLog({options.directory, options.archive}, job);
}

std::uint64_t run_of(const JobStatus& status) {
  for (const MachineStatus& machine : status.machines) {
    if (machine.report.status.job) return machine.report.status.run;
  }
  return LineLog::kAllRuns;
}

Ending check_for_gaps(const RunOptions& options, LineLog& log, Ending finish) {
  if (log.holds_lines()) {
    return {
        Outcome::kFailed,
        "the program finished, but some of its lines are on a host that is out of reach, and the "
        "later ones wait for them. The same command prints all that it can find"};
  }
  if (!log.take_gaps()) return finish;
  return {
      Outcome::kFailed,
      fmt::format(
          "the program finished, but some of its lines were on a host that was out of reach, in a "
          "file `output` under {}, and are left out. The same command fetches them from a host "
          "that is back, to `unread-output`",
          scratch_of(options).string())};
}

}  // namespace

Ending with_late_lines(const RunOptions& options, const std::function<Ending()>& run) {
  const fs::path& folder = options.directory;
  if (launches_locally(options)) {  // no relay will come to these disks
    for (const auto& [number, disk] : machine_directories(folder)) hold_kept_lines(disk, folder);
  }
  Ending ending = run();
  const JobStatus status = read_job_status(folder).value_or(JobStatus());
  std::optional<LineLog> log = log_after(options, ending, status);
  if (!log) return ending;
  log->set_present_run(run_of(status));
  LineSink output(STDOUT_FILENO, folder / kUnreadOutputFile, LineSink::Divert::kIfUnread,
                  [] { return signals().kill.load(); });
  const bool has_finished = ending.outcome == Outcome::kFinished;
  log->catch_up(
      [&](std::string_view lines, const LineSink::OnPiece& on_piece) {
        return !output.write(lines, on_piece) && !output.sync();
      },
      has_finished ? run_of(status) : 0);
  if (!has_finished) return ending;
  const JobId job = ending.job;
  ending = check_for_gaps(options, *log, std::move(ending));
  ending.job = job;
  return ending;
}

void set_other_jobs_lines_aside(const RunOptions& options, const Ending& ending) {
  const std::optional<LineLog> log =
      log_after(options, ending, read_job_status(options.directory).value_or(JobStatus()));
  if (!log) return;
  const fs::path refuge = options.directory / kUnreadOutputFile;
  bool has_set_aside = log->set_other_jobs_aside();
  for (const fs::path& folder : {options.directory, options.archive})
    has_set_aside |= set_old_held_lines_aside(folder, refuge);
  if (!has_set_aside) return;
  terminal().say("lines of an earlier job or release that may never have been printed are in " +
                 refuge.string());
}

}  // namespace polder::remote
