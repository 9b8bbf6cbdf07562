#include "cli/remote/lines/stand_in_lines.hpp"

#include <fmt/core.h>

#include <thread>

#include "agent/output/program_output.hpp"
#include "agent/signals.hpp"
#include "cli/terminal.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLookGap = 50ms;
constexpr Duration kLatecomerTime = 10s;

}  // namespace

StandInLines::StandInLines(LineFolders folders, const Offsets& offsets, std::string host,
                           Writers& writers)
    : folders_(std::move(folders)),
      host_(std::move(host)),
      printed_bytes_(offsets.at(index(Stream::kOutput))),
      writers_{StreamWriter(writers.output, printed_bytes_,
                            [this](const Lines& lines) { print(lines); }),
               StreamWriter(writers.messages, offsets.at(index(Stream::kMessages)),
                            [this](const Lines& lines) { show(lines); }),
               StreamWriter(writers.events, offsets.at(index(Stream::kEvents)),
                            [this](const Lines& lines) {
                              append_to_history(folders_.own / kHistoryFile, lines.text);
                            })},
      sayings_(writers.messages) {}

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

LineLog& StandInLines::log_of(JobId job) {
  return logs_.try_emplace(job, folders_, job).first->second;
}

// For as long as their lines keep coming.
void StandInLines::await_earlier_runs(LineLog& log, std::uint64_t run, const WriteLines& write) {
  Time deadline = Time::clock::now() + kLatecomerTime;
  const auto write_and_wait = [&](std::string_view lines, const LineSink::OnPiece& on_piece) {
    const bool is_written = write(lines, on_piece);
    deadline = is_written ? Time::clock::now() + kLatecomerTime : Time();
    return is_written;
  };
  log.catch_up(write_and_wait);
  while (log.holds_lines(run) && Time::clock::now() < deadline && !signals().kill) {
    std::this_thread::sleep_for(kLookGap);
    log.catch_up(write_and_wait);
  }
  log.catch_up(write, run);
}

// Kept lines wait until the start of this run shows that it goes on with their job.
bool StandInLines::print_in_order(const Lines& lines) try {
  const WriteLines write = std::bind_front(&StandInLines::write_out, this);
  if (print_error_ != 0) return write(lines.text, {});
  const LinePlace& place = lines.place;
  LineLog& log = log_of(place.job);
  if (lines.first_kept) log.begin(place.run, *lines.first_kept, lines.delivered);
  if (lines.is_kept) {
    if (!log.hold(place, lines.text)) return false;
  } else if (std::exchange(job_, place.job) != place.job) {
    log.set_present_run(place.run);
    log.begin(place.run);
  }
  if (lines.is_kept || lines.text.empty()) {
    if (job_ == place.job) log.catch_up(write);
    return true;
  }
  if (!std::exchange(has_printed_own_, true)) await_earlier_runs(log, place.run, write);
  return log.print(place, lines.text, write);
} catch (const std::system_error& error) {
  print_error_ = error.code().value();
  return write_out(lines.text, {});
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

void StandInLines::note_start(JobId job, std::uint64_t run) {
  if (!std::exchange(has_noted_start_, true)) take(Lines{.place = {job, run}});
}

void StandInLines::say(std::string message) {
  sayings_.add([message = std::move(message)] { terminal().say(message); });
}

bool StandInLines::is_idle() const {
  return sayings_.is_idle() && std::ranges::all_of(writers_, &StreamWriter::is_idle);
}

Delivery StandInLines::delivery() const {
  Delivery delivery{.error = print_error_};
  delivery.printed_bytes = printed_bytes_;  // after the error, which makes it final
  std::ranges::transform(writers_, delivery.handled.begin(), &StreamWriter::handled_bytes);
  return delivery;
}

StandInLines::Offsets StandInLines::offsets_for_a_successor() const {
  Delivery reached = delivery();
  reached.handled.at(index(Stream::kOutput)) = reached.printed_bytes;
  return reached.handled;
}

}  // namespace polder::remote
