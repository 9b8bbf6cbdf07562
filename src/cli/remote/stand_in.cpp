#include "cli/remote/stand_in.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <csignal>
#include <thread>

#include "agent/disk/lock.hpp"
#include "agent/output/history_file.hpp"
#include "agent/output/program_output.hpp"
#include "agent/signals.hpp"
#include "cli/remote/call.hpp"
#include "cli/remote/debts.hpp"
#include "cli/remote/file_writer.hpp"
#include "cli/remote/late_lines.hpp"
#include "cli/remote/line_owner.hpp"
#include "cli/remote/roster_book.hpp"
#include "cli/remote/stream_writer.hpp"
#include "cli/terminal.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kLookGap = 50ms;
constexpr Duration kWritingLookGap = 2ms;
constexpr Duration kDeliveryGap = 1s;
constexpr Duration kFirstCallGap = 200ms;
constexpr Duration kLongestCallGap = 30s;

// Of silence: before calling again, before giving up with no launcher left, and after a kill.
constexpr Duration kCallSilence = 60s;
constexpr Duration kOrphanSilence = 10min;
constexpr Duration kLastSilence = 1500ms;
constexpr Duration kLoginTime = 5s;    // for a call that begins after a kill
constexpr Duration kReportTime = 10s;  // for the report of a start, after the run's first line

constexpr const char* kBookmarkFile = "bookmark";
constexpr const char* kLitterFile = "litter";

// How far a stand-in has got, for its successor. It is written in place, and never gets shorter.
struct Bookmark {
  std::string disk;
  std::string ledger;
  std::array<std::uint64_t, kStreamFiles.size()> offsets{};
  POLDER_FIELDS(disk, ledger, offsets)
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
  void call();
  void pass_on_signals(Wire& wire, std::set<int>& sent) const;
  JobId started_job() const { return started_ != JobId{} ? started_.load() : order_.owner(); }
  void admit_earlier_runs(const WriteLines& write);
  bool print_earlier(const Lines& lines, const WriteLines& write);
  bool print_in_order(const Lines& lines);
  void print(const Lines& lines);
  void show(const Lines& lines);
  bool write_out(std::string_view lines, const LineSink::OnPiece& on_piece);
  void report_delivery(Wire& wire);
  void send_receipts(Wire& wire);
  bool gives_up() const;
  void keep_bookmark() const;
  void note_debt(const AgentReport& report);
  std::uint64_t offset_of(Stream stream) const {
    return assignment_.order.offsets.at(index(stream));
  }
  void take(const Placed& placed);
  void take(const Lines& lines);
  void take(const FilePart& part) { files_.value().add(part); }
  void take(const Inventory& inventory) { files_.value().add(inventory); }
  void take(const Confirmed& confirmed) { rosters_.value().note_confirmed(confirmed); }
  void take(const Collected& collected);
  void take(const Report& report);
  void take(const Ended& ended);

  fs::path directory_;
  DirectoryLock lock_;
  Assignment assignment_;
  Descriptor bookmark_;
  std::optional<FileWriter> files_;
  std::optional<RosterBook> rosters_;
  bool has_joined_ = false;  // the roster
  std::string ledger_ = read_bookmark(directory_).ledger;
  MachineId machine_{};       // in the last report
  ResultsRequest delivered_;  // the last
  Time heard_ = Time::clock::now();
  bool has_reported_ = read_report(directory_).has_value();
  bool has_warned_ = false;  // of a file that could not be written
  bool has_left_files_ = false;
  bool has_ended_ = false;
  std::string complaint_;  // the last, from the relay or from what runs it

  const fs::path job_ = directory_.parent_path();
  LineSink output_{STDOUT_FILENO, job_ / kUnreadOutputFile, LineSink::Divert::kIfUnread};
  LineSink messages_{STDERR_FILENO, job_ / kUnreadMessagesFile, LineSink::Divert::kOnAnyFailure};
  LineOrder order_{job_, assignment_.order.run};
  bool has_printed_own_ = false;         // lines of this run
  bool has_admitted_ = false;            // those of earlier runs
  std::atomic<JobId> started_{};         // as its own agent has reported
  std::map<std::string, JobId> owners_;  // of runs, as the relay has told
  std::atomic<std::uint64_t> printed_bytes_ = offset_of(Stream::kOutput);
  std::atomic<int> print_error_ = 0;
  Delivery delivery_;  // as the relay knows it
  Time delivery_due_;
  std::array<StreamWriter, kStreamFiles.size()> writers_{
      StreamWriter(offset_of(Stream::kOutput), [this](const Lines& lines) { print(lines); }),
      StreamWriter(offset_of(Stream::kMessages), [this](const Lines& lines) { show(lines); }),
      StreamWriter(offset_of(Stream::kEvents), [this](const Lines& lines) {
        append_to_history(job_ / kHistoryFile, lines.text);
      })};
};

StandIn::StandIn(const fs::path& directory)
    : directory_(directory),
      lock_(directory),
      assignment_(decode<Assignment>(read_file(directory / kAssignmentFile))),
      bookmark_(
          checked(::open((directory / kBookmarkFile).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644),
                  "cannot write in " + directory.string())) {
  fs::remove(directory / kAssignmentFile);
  const Order& order = assignment_.order;
  if (order.collect.empty()) return;
  files_.emplace(order, directory / kLitterFile);
  rosters_.emplace(job_, order.collect, order.run);
}

// If the disk refuses, a successor repeats lines and loses none.
void StandIn::keep_bookmark() const {
  Bookmark bookmark{assignment_.order.disk, ledger_};
  std::ranges::transform(writers_, bookmark.offsets.begin(), &StreamWriter::handled_bytes);
  bookmark.offsets.at(index(Stream::kOutput)) = printed_bytes_;
  const std::string bytes = encode(bookmark).header;
  std::ignore = ::pwrite(bookmark_.get(), bytes.data(), bytes.size(), 0);
}

void StandIn::take(const Placed& placed) {
  assignment_.order.disk = placed.disk;
  ledger_ = placed.ledger;
  if (rosters_) rosters_->hear(placed, assignment_.host);
  if (ledger_.empty()) {
    assignment_.order.collect.clear();
  } else {
    files_.value().renew_marker();
  }
  keep_bookmark();
}

// The agent halts when it hears of a failure, and a resume prints those lines. But it may have gone
// on while it could not hear, so they are also kept.
bool StandIn::write_out(std::string_view lines, const LineSink::OnPiece& on_piece) {
  const bool was_diverted = output_.is_diverted();
  if (print_error_ == 0) print_error_ = output_.write(lines, on_piece).value();
  if (print_error_ == 0) print_error_ = output_.sync().value();
  if (print_error_ != 0) {
    append_lines(output_.refuge(), lines);
    return false;
  }
  if (output_.is_diverted() && !was_diverted) terminal().say(describe_diversion(output_));
  return true;
}

void StandIn::admit_earlier_runs(const WriteLines& write) {
  has_admitted_ = true;
  const Order& order = assignment_.order;
  order_.note_owner(started_job());
  disown_other_jobs(job_, {order.run, started_job(), order.new_job.has_value()});
  for (const std::string& run : runs_with_lines(job_)) {
    LineOrder earlier(job_, run);
    if (run != order.run) earlier.catch_up(write, LineOrder::Gaps::kAwait);
    if (earlier.holds_lines()) return;
  }
}

// The lines of a run that this folder has no mark of are all new, but may come from several hosts.
bool StandIn::print_earlier(const Lines& lines, const WriteLines& write) {
  if (lines.job != JobId{}) owners_[lines.run] = lines.job;
  if (lines.text.empty() && !LineOrder::runs_in(job_).contains(lines.run)) return true;
  const Order& order = assignment_.order;
  LineOrder earlier(job_, lines.run, LineOrder::kUnknownStart);
  earlier.note_owner(owners_[lines.run]);
  const Successor successor{order.run, started_job(), order.new_job.has_value()};
  if (has_admitted_ && successor.continues(lines.run, earlier.owner()))
    return earlier.print(lines.place, lines.text, write);
  if (has_admitted_) earlier.note_owner(LineOrder::kDisowned);
  return (lines.text.empty() && lines.place <= earlier.printed_bytes()) ||
         earlier.hold(lines.place, lines.text);
}

// Only the start of this run shows whether it goes on with the job of the earlier ones.
bool StandIn::print_in_order(const Lines& lines) {
  const WriteLines write = std::bind_front(&StandIn::write_out, this);
  if (print_error_ != 0) return write(lines.text, {});
  const bool is_own = lines.run == assignment_.order.run;
  const bool is_first = is_own && !lines.text.empty() && !std::exchange(has_printed_own_, true);
  const bool must_decide = is_first && !runs_with_lines(job_).empty();
  for (const Time deadline = Time::clock::now() + kReportTime;
       must_decide && started_job() == JobId{} && Time::clock::now() < deadline &&
       !signals().kill;) {
    std::this_thread::sleep_for(kLookGap);
  }
  if (!has_admitted_ && (must_decide || started_job() != JobId{})) admit_earlier_runs(write);
  if (is_first) close_earlier_runs(job_, lines.run, write);
  if (is_own) return order_.print(lines.place, lines.text, write);
  return lines.run.empty() ? write(lines.text, {}) : print_earlier(lines, write);
}

void StandIn::print(const Lines& lines) {
  if (print_in_order(lines)) printed_bytes_ += lines.skipped + lines.text.size();
}

void StandIn::show(const Lines& lines) {
  if (lines.skipped > 0) {
    messages_.write(
        fmt::format("polder: {} has dropped {} bytes of messages while it was out of reach\n",
                    assignment_.host, lines.skipped));
  }
  messages_.write(lines.text);
}

void StandIn::take(const Lines& lines) {
  writers_.at(index(lines.stream)).add(lines);
  assignment_.order.offsets.at(index(lines.stream)) += lines.skipped + lines.text.size();
}

void StandIn::report_delivery(Wire& wire) {
  Delivery delivery{.error = print_error_};
  delivery.printed_bytes = printed_bytes_;  // after the error, which makes it final
  std::ranges::transform(writers_, delivery.handled.begin(), &StreamWriter::handled_bytes);
  if (delivery == delivery_ && Time::clock::now() < delivery_due_) return;
  if (delivery != delivery_) keep_bookmark();
  wire.send(Request(delivery));
  delivery_ = delivery;
  delivery_due_ = Time::clock::now() + kDeliveryGap;
}

void StandIn::send_receipts(Wire& wire) {
  if (!files_) return;
  if (const std::optional<HostRoster> roster = rosters_.value().news()) wire.send(Request(*roster));
  while (const std::optional<PartReceipt> receipt = files_->next_receipt()) {
    if (!receipt->failure.empty() && !std::exchange(has_warned_, true))
      terminal().say(receipt->failure);
    wire.send(Request(*receipt));
  }
}

void StandIn::take(const Collected& collected) {
  std::set<MachineId> at_work;
  if (collected.at_work) at_work = {*collected.at_work, machine_};
  const Debts debts(job_);
  debts.settle(collected.ledger, assignment_.order, at_work);
  debts.note_delivery(collected.ledger, collected.request);
  if (collected.ledger == ledger_) delivered_ = collected.request;
  rosters_.value().note_check(collected);
  files_.value().add_empty_receipt();
}

void StandIn::note_debt(const AgentReport& report) {
  const Status& status = report.status;
  machine_ = report.member.id;
  if (rosters_ && status.job && !std::exchange(has_joined_, true))
    rosters_->join(*status.job, ledger_, assignment_.host);
  if (ledger_.empty() || !status.pod) return;
  Debts(job_).add({.ledger = ledger_,
                   .machine = machine_,
                   .host = assignment_.host,
                   .run = assignment_.order.run,
                   .name = assignment_.order.name,
                   .job = status.job.value(),
                   .pod = *status.pod,
                   .view = status.pods.at(index(*status.pod)).view.number,
                   .delivered = delivered_.machine == machine_ ? delivered_.ordinal : 0});
}

void StandIn::take(const Report& report) {
  std::optional<AgentReport> copy = parse_report(report.content);
  if (!copy) return;
  note_debt(*copy);
  if (const std::optional<JobId> job = copy->status.job; job && started_.exchange(*job) != *job)
    take(Lines{.run = assignment_.order.run});  // so that the writer hears of it
  copy->remote_host = assignment_.host;
  copy->host = host_name();
  copy->pid = ::getpid();
  copy->written = std::chrono::system_clock::now();
  write_report(directory_, *copy);
  has_reported_ = true;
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

bool StandIn::gives_up() const {
  const Duration silence = Time::clock::now() - heard_;
  return (signals().kill && silence > kLastSilence) ||
         (silence > kOrphanSilence && !DirectoryLock::is_held(job_));
}

void StandIn::call() {
  Call call(assignment_.command);
  Wire& wire = *call.wire;
  wire.send(assignment_.order);
  if (files_) files_->forget_receipts();  // they were for the last relay
  if (rosters_) rosters_->forget_news();
  const Time began = Time::clock::now();
  const Duration last_patience = signals().kill ? kLoginTime : kLastSilence;
  std::optional<Time> killed;
  std::set<int> sent;
  while (!has_ended_ && !wire.is_closed() &&
         Time::clock::now() < std::max(began, heard_) + kCallSilence) {
    if (signals().kill) killed = killed.value_or(Time::clock::now());
    if (gives_up() && Time::clock::now() > killed.value_or(Time()) + last_patience) return;
    if (heard_ > began) {
      pass_on_signals(wire, sent);
      report_delivery(wire);
      send_receipts(wire);
    }
    const bool is_writing =
        delivery_.handled != assignment_.order.offsets || (files_ && files_->owes_receipts());
    const Wire::Arrivals arrivals = wire.receive(is_writing ? kWritingLookGap : kLookGap);
    if (arrivals.has_bytes && heard_ > began) heard_ = Time::clock::now();
    if (!arrivals.messages.empty() && heard_ <= began) call.spare_the_agent();
    for (const std::string& message : arrivals.messages) {
      std::visit([this](const auto& news) { take(news); }, decode<News>(message));
      heard_ = Time::clock::now();
    }
    for (std::string& line :
         call.complaints->receive(wire.is_closed() ? kLookGap : 0ms).other_lines) {
      if (!has_ended_) complaint_ = std::move(line);
    }
  }
  if (!has_ended_) return;
  wire.send(Request(Farewell{}));
  call.await_end(kLastSilence);
}

StandInExit StandIn::run() {
  Duration gap = kFirstCallGap;
  for (unsigned calls = 1;; ++calls) {
    const Time began = Time::clock::now();
    call();
    if (has_ended_ || gives_up() || (assignment_.order.disk.empty() && calls == kCallsToStart))
      break;
    gap = heard_ > began ? kFirstCallGap : std::min(2 * gap, kLongestCallGap);
    for (const Time due = Time::clock::now() + gap; Time::clock::now() < due && !signals().kill;) {
      std::this_thread::sleep_for(kLookGap);
    }
    // A host that has come back since the last call may hold lines and files.
    if (gives_up() && !(signals().kill && has_reported_)) break;
  }
  if (!complaint_.empty() && !signals().kill) {
    terminal().say(fmt::format("cannot run a machine on {}: {}", assignment_.host, complaint_));
  }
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
  if (bookmark.ledger.empty()) assignment.order.collect.clear();
  assignment.order.offsets = bookmark.offsets;
  write_durably(directory / kAssignmentFile, encode(assignment).header);
  return true;
}

std::string ledger_of(const fs::path& directory) { return read_bookmark(directory).ledger; }

int run_stand_in(const fs::path& directory) {
  catch_signals();
  return static_cast<int>(StandIn(directory).run());
}

}  // namespace polder::remote
