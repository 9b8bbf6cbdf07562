#include "cli/remote/relay_disk.hpp"

#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "agent/disk/folder.hpp"
#include "agent/output/kept_lines.hpp"
#include "cli/remote/disk_claim.hpp"
#include "cli/status/job_status.hpp"
#include "model/errors.hpp"
#include "os/files/directory_lock.hpp"
#include "os/files/line_sink.hpp"
#include "os/net/address.hpp"

namespace polder::remote {

namespace fs = std::filesystem;

void require_saved_file(const Order& order) {
  if (!order.saved_file.empty() && !fs::exists(fs::path(order.scratch) / order.saved_file)) {
    throw UsageError(
        "it does not see the save that the job made on one host. Resume it there, or with a --dir "
        "that all hosts share and no --scratch, or pass --start-over");
  }
}

std::optional<std::string> end_earlier_runs(const Order& order) {
  std::optional<std::string> stop;
  if (order.earlier_runs.empty()) return stop;
  for (const fs::path& disk : disks_of(order.scratch, order.owner)) {
    const std::optional<MachineStatus> agent = read_machine_status(disk);
    if (!agent || std::ranges::none_of(order.earlier_runs, std::bind_front(was_taken_by, disk)))
      continue;
    const AgentReport& report = agent->report;
    if (report.status.pod && report.ending && report.ending->was_asked)
      stop = format_report(report);
    if (!agent->present || report.host != host_name()) continue;
    const bool is_its_agent = DirectoryLock::signal(report.pid, disk, SIGUSR2);
    const auto is_noting = [&](const MachineStatus& now) {
      return now.report.pid == report.pid && has_lines_to_note(now);
    };
    const Time limit = Time::clock::now() + kLastWords;
    while (std::ranges::any_of(read_job_status(disk).value_or(JobStatus()).machines, is_noting) &&
           Time::clock::now() < limit)
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    if (is_its_agent) ::killpg(report.pid, SIGKILL);
  }
  return stop;
}

fs::path claim_disk_for(const Order& order) {
  return claim_disk(order.scratch, {order.owner,
                                    order.run,
                                    order.name,
                                    order.job,
                                    order.discarded,
                                    {order.command, order.resume_from, order.new_job.has_value()},
                                    order.former_owner});
}

void mention_other_saves(const Order& order, const fs::path& disk, int messages) {
  if (order.new_job || fs::exists(disk / kRecordFile)) return;
  for (const fs::path& job : other_saved_jobs(order.scratch, order.owner)) {
    std::ignore =
        write_fully(messages, fmt::format("polder: {} holds an unfinished save of --dir {}, which "
                                          "only a run with that --dir resumes\n",
                                          order.name, job.string()));
  }
}

void gather_kept_lines(const Order& order, const fs::path& disk) {
  for (const fs::path& other : disks_of(order.scratch, order.owner)) {
    try {
      if (was_taken_by(other, order.run)) continue;
      const auto kept = read_kept_lines(other);
      if (was_taken_by(other, order.run)) continue;  // so its files may have changed meanwhile
      for (const auto& [place, text] : kept) std::ignore = hold_lines(disk, place, text);
    } catch (const std::system_error&) {
      continue;  // the launcher names what stays missing
    }
  }
}

void note_start_on(const fs::path& disk, const Order& order) {
  give_to_owner(disk, order.owner);
  note_circumstances(disk, order.circumstances);
}

}  // namespace polder::remote
