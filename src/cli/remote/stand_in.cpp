#include "cli/remote/stand_in.hpp"

#include <fmt/core.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "agent/output/program_output.hpp"
#include "agent/signals.hpp"
#include "cli/launch/detach.hpp"
#include "cli/remote/collect.hpp"
#include "cli/remote/stream_writer.hpp"
#include "cli/remote/wire.hpp"
#include "cli/terminal.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"
#include "os/process/spawn.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kLookGap = 50ms;
constexpr Duration kWritingLookGap = 2ms;
constexpr Duration kDeliveryGap = 1s;
constexpr Duration kFirstCallGap = 200ms;
constexpr Duration kLongestCallGap = 30s;
constexpr unsigned kCallsToStart = 3;  // a busy sshd drops some

// Of silence: before calling again, before giving up with no launcher left, and after a kill.
constexpr Duration kCallSilence = 60s;
constexpr Duration kOrphanSilence = 10min;
constexpr Duration kLastSilence = 1500ms;

// One ssh or srun, with its standard streams.
class Call {
 public:
  explicit Call(const std::vector<std::string>& command) {
    auto [their_input, output] = make_pipe();
    auto [input, their_output] = make_pipe();
    auto [errors, their_errors] = make_pipe();
    // In our group, it dies with us if the launcher has to kill that.
    pid_ =
        detach(command, {their_input.get(), their_output.get(), their_errors.get()}, ::getpgrp());
    wire.emplace(input.get(), output.get());
    complaints.emplace(errors.get(), -1);
    ends_ = {std::move(input), std::move(output), std::move(errors)};
  }
  ~Call() {
    ends_ = {};
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }

  std::optional<Wire> wire;
  std::optional<Wire> complaints;

 private:
  pid_t pid_ = 0;
  std::array<Descriptor, 3> ends_;
};

class StandIn {
 public:
  explicit StandIn(const fs::path& directory);

  StandInExit run();

 private:
  void call();
  void pass_on_signals(Wire& wire, std::set<int>& sent) const;
  void print(std::string_view lines);
  void report_delivery(Wire& wire);
  bool gives_up() const;
  void take(const Placed& placed) { assignment_.order.disk = placed.disk; }
  void take(const Lines& lines);
  void take(const FilePart& part);
  void take(const Report& report);
  void take(const Ended& ended);

  fs::path directory_;
  DirectoryLock lock_;
  Assignment assignment_;
  std::optional<FileReceiver> files_;
  Time heard_ = Time::clock::now();
  bool has_reported_ = false;
  bool has_lost_files_ = false;
  bool has_ended_ = false;
  std::string complaint_;  // the last, from the relay or from what runs it

  const fs::path job_ = directory_.parent_path();
  LineSink output_{STDOUT_FILENO, job_ / kUnreadOutputFile, LineSink::Divert::kIfUnread};
  LineSink messages_{STDERR_FILENO, job_ / kUnreadMessagesFile, LineSink::Divert::kOnAnyFailure};
  std::atomic<std::uint64_t> printed_bytes_ = 0;
  std::atomic<int> print_error_ = 0;
  Delivery delivery_;  // as the relay knows it
  Time delivery_due_;
  std::array<StreamWriter, kStreamFiles.size()> writers_{
      StreamWriter([this](std::string_view lines) { print(lines); }),
      StreamWriter([this](std::string_view lines) { messages_.write(lines); }),
      StreamWriter([this](std::string_view lines) { append_lines(job_ / kHistoryFile, lines); })};
};

StandIn::StandIn(const fs::path& directory)
    : directory_(directory),
      lock_(directory),
      assignment_(decode<Assignment>(read_file(directory / kAssignmentFile))) {
  fs::remove(directory / kAssignmentFile);
  if (!assignment_.order.collect.empty())
    files_.emplace(assignment_.order.collect, directory.filename());
}

// The agent halts when it hears of a failure, and a resume prints those lines. But it may have gone
// on while it could not hear, so they are also kept.
void StandIn::print(std::string_view lines) {
  const bool was_diverted = output_.is_diverted();
  if (print_error_ == 0) print_error_ = output_.write(lines).value();
  if (print_error_ != 0) {
    append_lines(output_.refuge(), lines);
    return;
  }
  printed_bytes_ += lines.size();
  if (output_.is_diverted() && !was_diverted) terminal().say(describe_diversion(output_));
}

void StandIn::take(const Lines& lines) {
  writers_.at(index(lines.stream)).add(lines.text);
  assignment_.order.offsets.at(index(lines.stream)) += lines.text.size();
}

void StandIn::report_delivery(Wire& wire) {
  Delivery delivery{.error = print_error_};
  delivery.printed_bytes = printed_bytes_;  // after the error, which makes it final
  std::ranges::transform(writers_, delivery.handled.begin(), &StreamWriter::handled_bytes);
  if (delivery == delivery_ && Time::clock::now() < delivery_due_) return;
  wire.send(Request(delivery));
  delivery_ = delivery;
  delivery_due_ = Time::clock::now() + kDeliveryGap;
}

void StandIn::take(const FilePart& part) {
  try {
    files_.value().receive(part);
  } catch (const std::runtime_error& error) {
    if (!std::exchange(has_lost_files_, true)) terminal().say(error.what());
  }
}

void StandIn::take(const Report& report) {
  std::optional<AgentReport> copy = parse_report(report.content);
  if (!copy) return;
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
  const Time began = Time::clock::now();
  std::optional<Time> killed;
  std::set<int> sent;
  while (!has_ended_ && !wire.is_closed() &&
         Time::clock::now() < std::max(began, heard_) + kCallSilence) {
    if (signals().kill) killed = killed.value_or(Time::clock::now());
    if (gives_up() && Time::clock::now() > killed.value_or(Time()) + kLastSilence) return;
    if (heard_ > began) {
      pass_on_signals(wire, sent);
      report_delivery(wire);
    }
    const bool is_writing = delivery_.handled != assignment_.order.offsets;
    for (const std::string& message :
         wire.receive(is_writing ? kWritingLookGap : kLookGap).messages) {
      std::visit([this](const auto& news) { take(news); }, decode<News>(message));
      heard_ = Time::clock::now();
    }
    for (std::string& line :
         call.complaints->receive(wire.is_closed() ? kLookGap : 0ms).other_lines) {
      if (!has_ended_) complaint_ = std::move(line);
    }
  }
}

StandInExit StandIn::run() {
  const Time run_began = Time::clock::now() - assignment_.order.run_age;
  Duration gap = kFirstCallGap;
  for (unsigned calls = 1;; ++calls) {
    const Time began = Time::clock::now();
    assignment_.order.run_age = began - run_began;
    call();
    if (has_ended_ || gives_up() || (assignment_.order.disk.empty() && calls == kCallsToStart))
      break;
    gap = heard_ > began ? kFirstCallGap : std::min(2 * gap, kLongestCallGap);
    for (const Time due = Time::clock::now() + gap; Time::clock::now() < due && !signals().kill;) {
      std::this_thread::sleep_for(kLookGap);
    }
    if (gives_up()) break;
  }
  if (!complaint_.empty() && !signals().kill) {
    terminal().say(fmt::format("cannot run a machine on {}: {}", assignment_.host, complaint_));
  }
  if (!has_reported_) return StandInExit::kNotStarted;
  if (!has_ended_ || has_lost_files_ || !complaint_.empty()) return StandInExit::kIncomplete;
  return signals().terminate ? StandInExit::kDrained : StandInExit::kEnded;
}

}  // namespace

void leave_assignment(const fs::path& directory, const Assignment& assignment) {
  mark_machine_folder(directory);
  remove_report(directory);
  write_durably(directory / kAssignmentFile, encode(assignment).header);
}

int run_stand_in(const fs::path& directory) {
  catch_signals();
  return static_cast<int>(StandIn(directory).run());
}

}  // namespace polder::remote
