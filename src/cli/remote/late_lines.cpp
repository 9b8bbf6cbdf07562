#include "cli/remote/late_lines.hpp"

#include <fmt/core.h>

#include <random>
#include <thread>

#include "agent/disk/archive_lease.hpp"
#include "agent/disk/folder.hpp"
#include "agent/output/held_lines.hpp"
#include "agent/signals.hpp"
#include "cli/remote/streams.hpp"
#include "cli/terminal.hpp"
#include "model/operations.hpp"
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

std::string tag_of(const std::vector<std::string>& program) {
  return fmt::format("{:016x}", digest_of(bytes_in(encode(program).header)).front());
}

void take_in(const fs::path& job, const std::string& run, std::uint64_t place,
             std::string_view lines) {
  const LineOrder has_a_mark(job, run, place);
  if (const std::error_code error = hold_lines(job, run, place, lines))
    throw std::system_error(error, "cannot write in " + job.string());
}

// Only the jobs of one command may share an archive's lines.
void take_from_archive(const RunOptions& options) {
  if (options.archive.empty()) return;
  for (const HeldLines& held : held_lines(options.archive)) {
    if (!held.run.ends_with(tag_of(options.program))) continue;
    take_in(options.directory, held.run, held.place, read_file(held.path));
    fs::remove(held.path);
  }
}

// No relay will come to the disks of a job that goes on here.
void take_from_disks(const fs::path& job) {
  std::vector<KeptLines> all;
  for (const auto& [number, disk] : machine_directories(job))
    std::ranges::move(kept_lines(disk), std::back_inserter(all));
  std::ranges::sort(all, {}, [](const KeptLines& kept) { return kept.origin.place; });
  for (const auto& [origin, text] : all)
    take_in(job, origin.run.empty() ? new_run_name({}) : origin.run, origin.place, text);
  for (const auto& [number, disk] : machine_directories(job)) drop_kept_lines(disk);
}

void catch_up(const fs::path& job, const std::set<std::string>& runs, Gaps gaps) {
  LineSink output(STDOUT_FILENO, job / kUnreadOutputFile, LineSink::Divert::kIfUnread,
                  [] { return signals().kill.load(); });
  const auto write = [&](std::string_view lines, const LineSink::OnPiece& on_piece) {
    return !output.write(lines, on_piece) && !output.sync();
  };
  for (const std::string& run : runs) {
    LineOrder order(job, run);
    order.catch_up(write, gaps);
    if (order.holds_lines()) return;
  }
}

}  // namespace

std::string new_run_name(const std::vector<std::string>& program) {
  return fmt::format("{:012x}{:08x}{}", std::chrono::system_clock::now().time_since_epoch() / 1ms,
                     std::random_device()(), tag_of(program));
}

void gather_late_lines(const RunOptions& options) {
  const fs::path& job = options.directory;
  // The lines of a live job stay for its own resume, as this run is going to be refused.
  const fs::path& archive = options.archive;
  if (!archive.empty() && !held_lines(archive).empty() && !ArchiveLease::is_held(archive))
    take_from_archive(options);
  if (launches_locally(options)) take_from_disks(job);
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
    if (!is_old && !options.start_over && run.ends_with(tag_of(options.program))) continue;
    order.catch_up(set_aside, Gaps::kGiveUp);
    if (!order.holds_lines()) order.forget();
  }
  if (has_set_aside)
    terminal().say("lines of an earlier job that were never printed are in " + refuge.string());
}

Ending with_late_lines(const RunOptions& options, const std::function<Ending()>& run) {
  const fs::path& job = options.directory;
  std::set<std::string> earlier = LineOrder::runs_in(job);
  catch_up(job, earlier, launches_locally(options) ? Gaps::kGiveUp : Gaps::kAwait);
  Ending ending = run();
  if (ending.outcome == Outcome::kRefused || signals().kill) return ending;
  take_from_archive(options);
  for (const std::string& name : LineOrder::runs_in(job)) {
    if (LineOrder(job, name).awaits_its_start()) earlier.insert(name);
  }
  if (ending.outcome == Outcome::kFinished) catch_up(job, earlier, Gaps::kGiveUp);
  catch_up(job, LineOrder::runs_in(job), Gaps::kAwait);
  if (ending.outcome != Outcome::kFinished) return ending;
  if (!held_lines(job).empty()) {
    return {
        Outcome::kFailed,
        "the program finished, but some of its lines are on a host that is out of reach, and the "
        "later ones wait for them. The same command prints all that it can find"};
  }
  bool has_gaps = false;
  for (const std::string& name : LineOrder::runs_in(job))
    has_gaps |= LineOrder(job, name).take_gaps();
  if (!has_gaps) return ending;
  return {
      Outcome::kFailed,
      fmt::format(
          "the program finished, but some of its lines were on a host that was out of reach, in a "
          "file `output` under {}, and are left out. The same command fetches them from a host "
          "that is back, to `unread-output`",
          scratch_of(options).string())};
}

void close_earlier_runs(const fs::path& job, const std::string& run, const WriteLines& write) {
  for (const std::string& earlier : LineOrder::runs_in(job)) {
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
