#include "cli/remote/transport/machine_link.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <csignal>

#include "agent/signals.hpp"
#include "cli/status/machine_status.hpp"
#include "os/files/files.hpp"
#include "os/net/address.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kLookGap = 50ms;
constexpr Duration kIdleLookGap = 500ms;  // a message or a signal cuts it short
constexpr Duration kWritingLookGap = 2ms;
constexpr Duration kDeliveryGap = 1s;
constexpr Duration kFirstCallGap = 200ms;
// Each call may take one of the job's steps, and Slurm allows only so many.
constexpr Duration kLongestSlurmGap = 5min;
constexpr int kSlurmGapGrowth = 4;

// Of silence: before calling again, before giving up with no launcher left, and after a kill.
constexpr Duration kCallSilence = 60s;
constexpr Duration kOrphanSilence = 10min;
constexpr Duration kLastSilence = 1500ms;
constexpr Duration kLoginTime = 5s;  // for a call that begins after a kill

}  // namespace

MachineLink::MachineLink(const fs::path& directory, Commons& commons)
    : directory_(directory),
      commons_(commons),
      lock_(directory),
      assignment_(take_assignment(directory)),
      bookmark_(
          checked(::open((directory / kBookmarkFile).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644),
                  "cannot write in " + directory.string())),
      call_gap_(kFirstCallGap) {}

// If the disk refuses, a successor repeats lines and loses none.
void MachineLink::keep_bookmark() const {
  const Bookmark bookmark{assignment_.order.disk, results_.is_apart(),
                          lines_.offsets_for_a_successor()};
  const std::string bytes = encode(bookmark).header;
  std::ignore = ::pwrite(bookmark_.get(), bytes.data(), bytes.size(), 0);
}

void MachineLink::take(const Placed& placed) {
  assignment_.order.disk = placed.disk;
  results_.take(placed.results);
  keep_bookmark();
}

void MachineLink::take(const Lines& lines) {
  lines_.take(lines);
  assignment_.order.offsets.at(index(lines.stream)) += lines.skipped + lines.text.size();
}

void MachineLink::report_delivery() {
  const Delivery delivery = lines_.delivery();
  if (delivery == delivery_ && now() < delivery_due_) return;
  if (delivery != delivery_) keep_bookmark();
  call_->wire().send(Request(delivery));
  delivery_ = delivery;
  delivery_due_ = now() + kDeliveryGap;
}

void MachineLink::take(const Report& report) {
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
    lines_.say(fmt::format(
        "cannot note the news of {} in {}, so that host will seem out of reach. Make space there",
        assignment_.host, directory_.string()));
  }
  has_reported_ = has_new_report_ = true;
  has_started_ = copy->status.started;
}

void MachineLink::take(const Ended& ended) {
  has_ended_ = true;
  complaint_ = ended.complaint;
  has_left_files_ = !ended.left_behind.empty();
  if (has_left_files_)
    lines_.say(fmt::format("results are left on {}: {}", assignment_.host, ended.left_behind));
}

// An agent that has not reported yet may not have its signal handlers either.
void MachineLink::pass_on_signals() {
  const auto pass_on = [&](bool is_due, int number) {
    if (is_due && sent_signals_.insert(number).second) call_->wire().send(Request(Signal{number}));
  };
  pass_on(signals().stop && has_reported_, SIGUSR1);
  pass_on(signals().finish && has_reported_, finish_signal());
  pass_on(is_drained() && has_reported_, SIGTERM);
  pass_on(signals().kill, SIGKILL);
  if (const StackRequest request = signals().stack;
      has_started_ && std::exchange(stack_request_, request) != request)
    call_->wire().send(Request(request));
}

bool MachineLink::is_drained() const { return is_drained_ || signals().terminate; }

// A stop has nothing to reach on a host that has started no agent.
bool MachineLink::is_dismissed() const {
  return signals().kill || (signals().stop && assignment_.order.disk.empty());
}

bool MachineLink::gives_up() const {
  const Duration silence = now() - heard_;
  return (is_dismissed() && silence > kLastSilence) ||
         (silence > kOrphanSilence && !DirectoryLock::is_held(job_));
}

void MachineLink::begin_call() {
  call_ended_.reset();
  call_.emplace(routes_.next()).wire().send(assignment_.order);
  results_.begin_call();
  call_began_ = now();
  last_moment_ = Time::max();
  last_patience_ = signals().kill ? kLoginTime : kLastSilence;
  sent_signals_.clear();
}

bool MachineLink::go_on_with_call() {
  Wire& wire = call_->wire();
  const Wire::Arrivals arrivals = call_->receive(0ms);
  // The last request gets time to arrive, and the relay time to end.
  if (has_ended_) return !wire.is_closed() && now() < last_moment_;
  if (arrivals.has_bytes && is_heard()) heard_ = now();
  for (const std::string& message : arrivals.messages) {
    std::visit([this](const auto& news) { take(news); }, decode<News>(message));
    heard_ = now();
  }
  if (has_ended_) {
    wire.send(Request(Farewell{}));
    last_moment_ = now() + kLastSilence;
    return true;
  }
  if (!call_->complaint().empty()) complaint_ = call_->complaint();
  if (wire.is_closed() || now() > std::max(call_began_, heard_) + kCallSilence) return false;
  if (is_dismissed()) last_moment_ = std::min(last_moment_, now() + last_patience_);
  if (gives_up() && (!is_dismissed() || now() > last_moment_)) return false;
  if (is_heard()) {
    pass_on_signals();
    report_delivery();
    results_.send_receipts(wire);
  }
  return true;
}

void MachineLink::end_call() {
  const bool was_heard = is_heard();
  const bool has_agent = !assignment_.order.disk.empty();
  call_.reset();
  routes_.end_call(was_heard);
  if (has_ended_ || gives_up() || (!has_agent && routes_.rounds() == Routes::kRoundsToStart))
    return finish();
  if (!routes_.is_between_rounds()) return;
  call_ended_ = now();
  if (was_heard) {
    call_gap_ = kFirstCallGap;
  } else if (assignment_.uses_slurm && has_agent) {
    call_gap_ = std::min(kSlurmGapGrowth * call_gap_, kLongestSlurmGap);
    routes_.skip_hubs();
  } else {
    call_gap_ = std::min(2 * call_gap_, kLongestCallGap);
  }
}

bool MachineLink::has_left_allocation() {
  const std::string& job = assignment_.slurm_job;
  const bool has_failed =
      call_ ? !is_heard() && now() > call_began_ + kLongestCallGap : call_gap_ > kFirstCallGap;
  return assignment_.uses_slurm && has_failed &&
         commons_.allocations.try_emplace(job, job).first->second.has_lost(assignment_.host);
}

void MachineLink::await_next_call() {
  if (!call_ended_) return begin_call();
  const Duration gap = signals().stop ? std::min(call_gap_, kLongestCallGap) : call_gap_;
  if (now() < *call_ended_ + gap && !signals().kill) return;
  // A host that has come back since the last call may hold lines and files.
  if (gives_up() && !(signals().kill && has_reported_)) return finish();
  begin_call();
}

std::optional<Time> MachineLink::awaited_since() const {
  const bool is_awaited = !exit_ && now() < heard_ + assignment_.cut_off + 2 * kLongestCallGap;
  return is_awaited && call_gap_ > kLongestCallGap ? call_ended_ : std::nullopt;
}

void MachineLink::call_now(bool tries_hubs) {
  if (!call_ended_ || call_gap_ <= kLongestCallGap) return;
  if (tries_hubs) routes_ = Routes(assignment_.routes);
  call_ended_ = now() - call_gap_;
  due_ = {};
}

void MachineLink::finish() {
  call_.reset();
  if (!complaint_.empty() && !is_dismissed())
    lines_.say(fmt::format("cannot run a machine on {}: {}", assignment_.host, complaint_));
  std::error_code read_only;
  if (has_ended_) fs::remove(directory_ / kBookmarkFile, read_only);
  exit_ = !has_reported_                       ? StandInExit::kNotStarted
          : !has_ended_ || !complaint_.empty() ? StandInExit::kIncomplete
          : has_left_files_                    ? StandInExit::kFilesLeft
          : is_drained()                       ? StandInExit::kDrained
                                               : StandInExit::kEnded;
}

void MachineLink::advance() {
  try {
    if (call_ && !go_on_with_call()) end_call();
    if (!exit_ && has_left_allocation()) {
      has_lost_host_ = true;
      complaint_ = "Slurm has taken that node from the allocation";
      finish();
    }
    if (!call_ && !exit_) await_next_call();
  } catch (const std::exception& error) {  // which is no reason to drop the other machines
    has_ended_ = false;
    complaint_ = error.what();
    finish();
  }
  const bool is_writing =
      is_heard() && (delivery_.handled != assignment_.order.offsets || results_.owes_receipts());
  const bool is_idle =
      has_started_ && !is_dismissed() && !has_ended_ && (call_ || call_gap_ > kLongestCallGap);
  due_ = now() + (is_writing || exit_ ? kWritingLookGap : is_idle ? kIdleLookGap : kLookGap);
}

std::optional<StandInExit> MachineLink::exit() const {
  return lines_.is_idle() && results_.is_idle() ? exit_ : std::nullopt;
}

}  // namespace polder::remote
