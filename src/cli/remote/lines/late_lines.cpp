#include "cli/remote/lines/late_lines.hpp"

#include <fmt/core.h>

#include <thread>

#include "agent/disk/archive_lease.hpp"
#include "agent/disk/folder.hpp"
#include "agent/disk/save_folder.hpp"
#include "agent/output/held_lines.hpp"
#include "agent/signals.hpp"
#include "cli/remote/lines/line_owner.hpp"
#include "cli/remote/lines/streams.hpp"
#include "cli/status/job_status.hpp"
#include "cli/terminal.hpp"
#include "os/files/files.hpp"
#include "os/files/line_sink.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;
using Gaps = LineOrder::Gaps;

constexpr std::size_t kMostMarks = 16;
constexpr Duration kLookGap = 50ms;
constexpr Duration kLatecomerTime = 10s;

void take_in(const fs::path& job, const KeptLines& kept, JobId owner) {
  LineOrder(job, kept.origin.run, kept.origin.place).note_owner(owner);
  if (const std::error_code error = hold_lines(job, kept.origin.run, kept.origin.place, kept.text))
    throw std::system_error(error, "cannot write in " + job.string());
}

// Only the jobs of one command may share an archive's lines.
std::vector<KeptLines> take_from_archive(const RunOptions& options, const std::string& run) {
  std::vector<KeptLines> taken;
  if (options.archive.empty()) return taken;
  for (const HeldLines& held : held_lines(options.archive)) {
    if (!have_one_command(held.run, run)) continue;
    const LineOrigin origin{0, held.run, held.place};
    taken.push_back({origin, read_file(held.path)});
    take_in(options.directory, taken.back(),
            read_record(options.archive).record.value_or(DiskRecord()).job);
    fs::remove(held.path);
  }
  return taken;
}

// The job may go on from another --dir. If the archive refuses them, this one still has them.
void return_to_archive(const RunOptions& options, const std::vector<KeptLines>& taken) {
  if (taken.empty()) return;
  const std::set<std::string> unprinted = runs_with_lines(options.directory);
  for (const auto& [origin, text] : taken) {
    if (unprinted.contains(origin.run))
      std::ignore = hold_lines(options.archive, origin.run, origin.place, text);
  }
}

// No relay will come to the disks of a job that goes on here.
void take_from_disks(const fs::path& job) {
  std::vector<std::pair<KeptLines, JobId>> all;
  for (const auto& [number, disk] : machine_directories(job)) {
    const Lines end = end_of_recorded_lines(disk).value_or(Lines());
    for (KeptLines& kept : kept_lines(disk)) {
      const JobId owner = kept.origin.run == end.run ? end.job : JobId{};
      if (kept.origin.run.empty()) kept.origin.run = new_run_name({});
      all.emplace_back(std::move(kept), owner);
    }
  }
  std::ranges::sort(all, {}, [](const auto& entry) { return entry.first.origin.place; });
  for (const auto& [kept, owner] : all) take_in(job, kept, owner);
  for (const auto& [number, disk] : machine_directories(job)) {
    drop_kept_lines(disk);
    note_run_without_a_relay(disk);
  }
}

void catch_up(const fs::path& job, const std::set<std::string>& runs, const WriteLines& write,
              Gaps gaps) {
  for (const std::string& run : runs) {
    LineOrder order(job, run);
    order.catch_up(write, gaps);
    if (order.holds_lines()) return;
  }
}

// Of a run that has finished.
Ending check_for_gaps(const RunOptions& options, Ending ending) {
  const fs::path& job = options.directory;
  if (!runs_with_lines(job).empty()) {
    return {
        Outcome::kFailed,
        "the program finished, but some of its lines are on a host that is out of reach, and the "
        "later ones wait for them. The same command prints all that it can find"};
  }
  bool has_gaps = false;
  for (const std::string& name : own_runs(job)) has_gaps |= LineOrder(job, name).take_gaps();
  if (!has_gaps) return ending;
  return {
      Outcome::kFailed,
      fmt::format(
          "the program finished, but some of its lines were on a host that was out of reach, in a "
          "file `output` under {}, and are left out. The same command fetches them from a host "
          "that is back, to `unread-output`",
          scratch_of(options).string())};
}

}  // namespace

WriteLines standard_output(const fs::path& job) {
  const auto output =
      std::make_shared<LineSink>(STDOUT_FILENO, job / kUnreadOutputFile,
                                 LineSink::Divert::kIfUnread, [] { return signals().kill.load(); });
  return [output](std::string_view lines, const LineSink::OnPiece& on_piece) {
    return !output->write(lines, on_piece) && !output->sync();
  };
}

Ending with_late_lines(const RunOptions& options, const std::function<Ending()>& run) {
  const fs::path& job = options.directory;
  Successor successor{new_run_name(options.program), {}, options.start_over};
  // The lines of a live job stay for its own resume, as this run is going to be refused.
  const fs::path& archive = options.archive;
  std::vector<KeptLines> archived;
  if (!archive.empty() && !held_lines(archive).empty() && !ArchiveLease::is_held(archive))
    archived = take_from_archive(options, successor.run);
  std::set<std::string> earlier;
  Ending ending;
  try {
    if (launches_locally(options)) take_from_disks(job);
    earlier = LineOrder::runs_in(job);
    ending = run();
  } catch (const std::runtime_error&) {
    return_to_archive(options, archived);
    throw;
  }
  successor.job = read_job_status(job).value_or(JobStatus()).id().value_or(JobId{});
  const bool has_started = successor.job != JobId{};
  const bool has_finished = ending.outcome == Outcome::kFinished;
  if (!has_started && !has_finished) return_to_archive(options, archived);
  if ((!has_started && !has_finished) || ending.outcome == Outcome::kRefused || signals().kill)
    return ending;
  take_from_archive(options, successor.run);
  disown_other_jobs(job, successor);
  std::set<std::string> overdue = own_runs(job);
  std::erase_if(overdue, [&](const std::string& name) {
    return !earlier.contains(name) && !LineOrder(job, name).awaits_its_start();
  });
  const WriteLines write = standard_output(job);
  if (has_finished) catch_up(job, overdue, write, Gaps::kGiveUp);
  catch_up(job, own_runs(job), write, Gaps::kAwait);
  return has_finished ? check_for_gaps(options, ending) : ending;
}

void set_aside_disowned_lines(const fs::path& job) {
  const fs::path refuge = job / kUnreadOutputFile;
  bool has_set_aside = false;
  const auto set_aside = [&](std::string_view lines, const LineSink::OnPiece&) {
    has_set_aside |= !lines.empty();
    return lines.empty() || !append_lines(refuge, lines);
  };
  const std::set<std::string> runs = LineOrder::runs_in(job);
  for (std::size_t later = runs.size(); const std::string& run : runs) {
    LineOrder order(job, run);
    const bool is_old = --later >= kMostMarks && !order.holds_lines();
    if (!is_old && order.owner() != LineOrder::kDisowned) continue;
    order.catch_up(set_aside, Gaps::kGiveUp);
    if (!order.holds_lines()) order.forget();
  }
  if (has_set_aside)
    terminal().say("lines of an earlier job that were never printed are in " + refuge.string());
}

PrintEarlierLines lines_of_local_launcher(const RunOptions& options) {
  return [folder = options.job_directory.value(), run = new_run_name(options.program),
          starts_over = options.start_over](JobId job, const WriteLines& write) {
    if (runs_with_lines(folder).empty()) return;
    disown_other_jobs(folder, {run, job, starts_over});
    catch_up(folder, own_runs(folder), write, Gaps::kGiveUp);
  };
}

void close_earlier_runs(const fs::path& job, const std::string& run, const WriteLines& write) {
  for (const std::string& earlier : own_runs(job)) {
    if (earlier == run) continue;
    LineOrder order(job, earlier);
    std::uint64_t reached = order.printed_bytes();
    for (Time deadline = Time::clock::now() + kLatecomerTime;
         order.holds_lines() && Time::clock::now() < deadline && !signals().kill;) {
      std::this_thread::sleep_for(kLookGap);
      order.catch_up(write, Gaps::kAwait);
      if (const std::uint64_t now = order.printed_bytes(); std::exchange(reached, now) < now)
        deadline = Time::clock::now() + kLatecomerTime;
    }
    order.catch_up(write, Gaps::kGiveUp);
  }
}

}  // namespace polder::remote
