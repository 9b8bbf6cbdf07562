#include "cli/remote/lines/stand_in_lines.hpp"

#include <fmt/core.h>

#include <thread>

#include "agent/signals.hpp"
#include "cli/remote/lines/late_lines.hpp"
#include "cli/remote/lines/line_owner.hpp"
#include "cli/terminal.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookGap = 50ms;
constexpr Duration kReportTime = 10s;  // for the report of a start, after the run's first line

}  // namespace

// The agent halts when it hears of a failure, and a resume prints those lines. But it may have gone
// on while it could not hear, so they are also kept.
bool StandInLines::write_out(std::string_view lines, const LineSink::OnPiece& on_piece) {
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

void StandInLines::admit_earlier_runs(const WriteLines& write) {
  has_admitted_ = true;
  const Order& order = call_;
  order_.note_owner(started_job());
  disown_other_jobs(job_, {order.run, started_job(), order.new_job.has_value()});
  for (const std::string& run : runs_with_lines(job_)) {
    LineOrder earlier(job_, run);
    if (run != order.run) earlier.catch_up(write, LineOrder::Gaps::kAwait);
    if (earlier.holds_lines()) return;
  }
}

// The lines of a run that this folder has no mark of are all new, but may come from several hosts.
bool StandInLines::print_earlier(const Lines& lines, const WriteLines& write) {
  if (lines.job != JobId{}) owners_[lines.run] = lines.job;
  if (lines.text.empty() && !LineOrder::runs_in(job_).contains(lines.run)) return true;
  const Order& order = call_;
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
bool StandInLines::print_in_order(const Lines& lines) {
  const WriteLines write = std::bind_front(&StandInLines::write_out, this);
  if (print_error_ != 0) return write(lines.text, {});
  const bool is_own = lines.run == call_.run;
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

void StandInLines::print(const Lines& lines) {
  if (print_in_order(lines)) printed_bytes_ += lines.skipped + lines.text.size();
}

void StandInLines::show(const Lines& lines) {
  if (lines.skipped > 0) {
    messages_.write(
        fmt::format("polder: {} has dropped {} bytes of messages while it was out of reach\n",
                    host_, lines.skipped));
  }
  messages_.write(lines.text);
}

void StandInLines::note_start(JobId job) {
  if (started_.exchange(job) != job)
    take(Lines{.run = call_.run});  // so that the writer hears of it
}

Delivery StandInLines::delivery() const {
  Delivery delivery{.error = print_error_};
  delivery.printed_bytes = printed_bytes_;  // after the error, which makes it final
  std::ranges::transform(writers_, delivery.handled.begin(), &StreamWriter::handled_bytes);
  return delivery;
}

std::array<std::uint64_t, kStreamFiles.size()> StandInLines::offsets_for_a_successor() const {
  Delivery reached = delivery();
  reached.handled.at(index(Stream::kOutput)) = reached.printed_bytes;
  return reached.handled;
}

}  // namespace polder::remote
