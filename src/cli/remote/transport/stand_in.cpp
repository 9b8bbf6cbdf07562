#include "cli/remote/transport/stand_in.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "agent/disk/lock.hpp"
#include "agent/signals.hpp"
#include "cli/remote/lines/stand_in_lines.hpp"
#include "cli/remote/results/stand_in_results.hpp"
#include "cli/remote/transport/call.hpp"
#include "cli/status/machine_status.hpp"
#include "cli/terminal.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kLookGap = 50ms;
constexpr Duration kIdleLookGap = 1s;  // a message or a signal cuts it short
constexpr Duration kWritingLookGap = 2ms;
constexpr Duration kDeliveryGap = 1s;
constexpr Duration kFirstCallGap = 200ms;
// Less than a launcher waits beyond the cut-off time, so that it outlasts any shorter outage.
constexpr Duration kLongestCallGap = 3s;

// Of silence: before calling again, before giving up with no launcher left, and after a kill.
constexpr Duration kCallSilence = 60s;
constexpr Duration kOrphanSilence = 10min;
constexpr Duration kLastSilence = 1500ms;
constexpr Duration kLoginTime = 5s;  // for a call that begins after a kill

// How far a stand-in has got, for its successor. It is written in place, and never gets shorter.
struct Bookmark {
  std::string disk;
  bool is_apart = false;  // as in ResultsGreeting
  std::array<std::uint64_t, kStreamFiles.size()> offsets{};
  POLDER_FIELDS(disk, is_apart, offsets)
};

Bookmark read_bookmark(const fs::path& directory) {
  std::error_code missing;
  if (fs::is_empty(directory / kBookmarkFile, missing) || missing) return {};
  return decode<Bookmark>(read_file(directory / kBookmarkFile));
}

class StandIn {
 public:
  explicit StandIn(const fs::path& directory);

  StandInExit run();

 private:
  void call(const Route& route);
  void pass_on_signals(Wire& wire, std::set<int>& sent) const;
  void report_delivery(Wire& wire);
  bool is_dismissed() const;
  bool gives_up() const;
  void keep_bookmark() const;
  void take(const Placed& placed);
  void take(const Lines& lines);
  void take(const ResultsNews& news) { results_.take(news); }
  void take(const Report& report);
  void take(const Ended& ended);

  fs::path directory_;
  DirectoryLock lock_;
  Assignment assignment_;
  Descriptor bookmark_;
  Time heard_ = Time::clock::now();
  bool has_reported_ = read_report(directory_).has_value();
  bool has_started_ = false;  // the agent's run
  bool has_left_files_ = false;
  bool has_named_disk_ = false;
  bool has_ended_ = false;
  std::string complaint_;  // the last, from the relay or from what runs it

  const fs::path job_ = directory_.parent_path();
  StandInResults results_{directory_, assignment_.order, assignment_.archive_folder};
  StandInLines lines_{
      {job_, assignment_.archive_folder}, assignment_.order.offsets, assignment_.host};
  Delivery delivery_;  // as the relay knows it
  Time delivery_due_;
};

StandIn::StandIn(const fs::path& directory)
    : directory_(directory),
      lock_(directory),
      assignment_(decode<Assignment>(read_file(directory / kAssignmentFile))),
      bookmark_(
          checked(::open((directory / kBookmarkFile).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644),
                  "cannot write in " + directory.string())) {
  fs::remove(directory / kAssignmentFile);
}

// If the disk refuses, a successor repeats lines and loses none.
void StandIn::keep_bookmark() const {
  const Bookmark bookmark{assignment_.order.disk, results_.is_apart(),
                          lines_.offsets_for_a_successor()};
  const std::string bytes = encode(bookmark).header;
  std::ignore = ::pwrite(bookmark_.get(), bytes.data(), bytes.size(), 0);
}

void StandIn::take(const Placed& placed) {
  assignment_.order.disk = placed.disk;
  results_.take(placed.results);
  keep_bookmark();
}

void StandIn::take(const Lines& lines) {
  lines_.take(lines);
  assignment_.order.offsets.at(index(lines.stream)) += lines.skipped + lines.text.size();
}

void StandIn::report_delivery(Wire& wire) {
  const Delivery delivery = lines_.delivery();
  if (delivery == delivery_ && Time::clock::now() < delivery_due_) return;
  if (delivery != delivery_) keep_bookmark();
  wire.send(Request(delivery));
  delivery_ = delivery;
  delivery_due_ = Time::clock::now() + kDeliveryGap;
}

void StandIn::take(const Report& report) {
  std::optional<AgentReport> copy = parse_report(report.content);
  if (!copy) return;
  results_.note_report(*copy);
  if (copy->status.job) lines_.note_start(*copy->status.job, copy->status.run);
  copy->remote_host = assignment_.host;
  copy->host = host_name();
  copy->pid = ::getpid();
  copy->written = std::chrono::system_clock::now();
  const bool is_written = write_report(directory_, *copy) || overwrite_report(directory_, *copy);
  if (!is_written && !std::exchange(has_named_disk_, true)) {
    terminal().say(fmt::format(
        "cannot note the news of {} in {}, so that host will seem out of reach. Make space there",
        assignment_.host, directory_.string()));
  }
  has_reported_ = true;
  has_started_ = copy->status.started;
}

void StandIn::take(const Ended& ended) {
  has_ended_ = true;
  complaint_ = ended.complaint;
  has_left_files_ = !ended.left_behind.empty();
  if (has_left_files_) {
    terminal().say(fmt::format("results are left on {}: {}", assignment_.host, ended.left_behind));
  }
}

// An agent that has not reported yet may not have its signal handlers either.
void StandIn::pass_on_signals(Wire& wire, std::set<int>& sent) const {
  const auto pass_on = [&](bool is_due, int number) {
    if (is_due && sent.insert(number).second) wire.send(Request(Signal{number}));
  };
  pass_on(signals().stop && has_reported_, SIGUSR1);
  pass_on(signals().terminate && has_reported_, SIGTERM);
  pass_on(signals().kill, SIGKILL);
}

// A stop has nothing to reach on a host that has started no agent.
bool StandIn::is_dismissed() const {
  return signals().kill || (signals().stop && assignment_.order.disk.empty());
}

bool StandIn::gives_up() const {
  const Duration silence = Time::clock::now() - heard_;
  return (is_dismissed() && silence > kLastSilence) ||
         (silence > kOrphanSilence && !DirectoryLock::is_held(job_));
}

void StandIn::call(const Route& route) {
  Call call(route);
  Wire& wire = call.wire();
  wire.send(assignment_.order);
  results_.begin_call();
  const Time began = Time::clock::now();
  const Duration last_patience = signals().kill ? kLoginTime : kLastSilence;
  std::optional<Time> killed;
  std::set<int> sent;
  while (!has_ended_ && !wire.is_closed() &&
         Time::clock::now() < std::max(began, heard_) + kCallSilence) {
    if (is_dismissed()) killed = killed.value_or(Time::clock::now());
    if (gives_up() && Time::clock::now() > killed.value_or(Time()) + last_patience) return;
    if (heard_ > began) {
      pass_on_signals(wire, sent);
      report_delivery(wire);
      results_.send_receipts(wire);
    }
    const bool is_writing =
        delivery_.handled != assignment_.order.offsets || results_.owes_receipts();
    const bool is_idle = has_started_ && !killed;
    const Wire::Arrivals arrivals = call.receive(is_writing ? kWritingLookGap
                                                 : is_idle  ? kIdleLookGap
                                                            : kLookGap);
    if (arrivals.has_bytes && heard_ > began) heard_ = Time::clock::now();
    for (const std::string& message : arrivals.messages) {
      std::visit([this](const auto& news) { take(news); }, decode<News>(message));
      heard_ = Time::clock::now();
    }
    if (!has_ended_ && !call.complaint().empty()) complaint_ = call.complaint();
  }
  if (!has_ended_) return;
  wire.send(Request(Farewell{}));
  call.await_end(kLastSilence);
}

StandInExit StandIn::run() {
  Duration gap = kFirstCallGap;
  for (Routes routes(assignment_.routes);;) {
    const Time began = Time::clock::now();
    call(routes.next());
    routes.end_call(heard_ > began);
    if (has_ended_ || gives_up() ||
        (assignment_.order.disk.empty() && routes.rounds() == Routes::kRoundsToStart))
      break;
    if (!routes.is_between_rounds()) continue;
    gap = heard_ > began ? kFirstCallGap : std::min(2 * gap, kLongestCallGap);
    for (const Time due = Time::clock::now() + gap; Time::clock::now() < due && !signals().kill;) {
      std::this_thread::sleep_for(kLookGap);
    }
    // A host that has come back since the last call may hold lines and files.
    if (gives_up() && !(signals().kill && has_reported_)) break;
  }
  if (!complaint_.empty() && !is_dismissed()) {
    terminal().say(fmt::format("cannot run a machine on {}: {}", assignment_.host, complaint_));
  }
  std::error_code read_only;
  if (has_ended_) fs::remove(directory_ / kBookmarkFile, read_only);
  if (!has_reported_) return StandInExit::kNotStarted;
  if (!has_ended_ || !complaint_.empty()) return StandInExit::kIncomplete;
  if (has_left_files_) return StandInExit::kFilesLeft;
  return signals().terminate ? StandInExit::kDrained : StandInExit::kEnded;
}

}  // namespace

void leave_assignment(const fs::path& directory, const Assignment& assignment) {
  mark_machine_folder(directory);
  remove_report(directory);
  fs::remove(directory / kBookmarkFile);
  write_durably(directory / kAssignmentFile, encode(assignment).header);
}

bool leave_succession(const fs::path& directory, Assignment assignment) {
  const Bookmark bookmark = read_bookmark(directory);
  if (bookmark.disk.empty()) return false;
  assignment.order.disk = bookmark.disk;
  if (!bookmark.is_apart) assignment.order.collect.clear();
  assignment.order.offsets = bookmark.offsets;
  try {
    write_durably(directory / kAssignmentFile, encode(assignment).header);
  } catch (const std::system_error& error) {
    terminal().say(error.what());
    return false;
  }
  return true;
}

int run_stand_in(const fs::path& directory) {
  catch_signals();
  return static_cast<int>(StandIn(directory).run());
}

}  // namespace polder::remote
