#include "agent/output/program_output.hpp"

#include <fmt/core.h>

#include <asio/post.hpp>
#include <thread>

#include "agent/output/kept_lines.hpp"
#include "agent/signals.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;

constexpr Duration kReceiptLookGap = 2ms;

}  // namespace

std::string describe_diversion(const LineSink& sink) {
  return fmt::format("nobody reads standard output any more, so the program's lines go to {}",
                     sink.refuge().string());
}

ProgramOutput::ProgramOutput(asio::io_context& loop, const AgentOptions& options,
                             Reporter& reporter, std::function<void(Input)> on_input)
    : loop_(loop),
      reporter_(reporter),
      on_input_(std::move(on_input)),
      sink_(STDOUT_FILENO, options.job_directory.value_or(options.directory) / kUnreadOutputFile,
            LineSink::Divert::kIfUnread, [this] { return has_stopped_.load(); }),
      folders_{options.job_directory.value_or(options.directory), options.archive},
      shares_folder_(folders_.own != options.directory) {
  if (options.job_directory == options.directory) receipts_.emplace(options.directory);
}

void ProgramOutput::note_start(JobId job, bool is_root) {
  if (receipts_ || started_as_root_ >= is_root) return;
  started_as_root_ = is_root;
  ++unanswered_;
  thread_.add([this, job, is_root] {
    if (const std::error_code error = print_earlier_lines(job, is_root)) return fail(error);
    asio::post(loop_, [this] { --unanswered_; });
  });
}

void ProgramOutput::perform(effect::Print effect) {
  note_start(effect.job, true);
  ++unanswered_;
  ++unwritten_;
  thread_.add([this, effect = std::move(effect)] { print(effect); });
}

void ProgramOutput::print(const effect::Print& effect) {
  if (has_stopped_) return;
  const bool was_diverted = sink_.is_diverted();
  const std::string text = text_of(effect.lines);
  const LinePlace place{effect.job, effect.run, effect.place};
  std::error_code error;
  if (receipts_ && std::exchange(next_place_, place + text.size()) != place)
    error = note_origin(place);
  if (!error) error = sink_.write(text);
  if (error) {
    confirm_written();
    return fail(error);
  }
  if (sink_.is_diverted() && !was_diverted) {
    asio::post(loop_, [this, message = describe_diversion(sink_)] { reporter_.say(message); });
  }
  unconfirmed_.push_back({effect.round, receipts_ ? ::lseek(STDOUT_FILENO, 0, SEEK_CUR) : 0, place,
                          folders_.archive.empty() ? "" : text});
  if (--unwritten_ == 0) confirm_written();  // one wait serves all that came meanwhile
}

std::error_code ProgramOutput::note_origin(LinePlace place) const try {
  std::vector<LineOrigin> origins = read_origins(folders_.own);
  origins.push_back({static_cast<std::uint64_t>(::lseek(STDOUT_FILENO, 0, SEEK_END)), place});
  write_origins(folders_.own, origins);
  return {};
} catch (const std::system_error& failure) {
  return failure.code();
}

// The root prints those of a folder that all share. With `--join`, so does a machine whose own disk
// has some.
std::error_code ProgramOutput::print_earlier_lines(JobId job, bool is_root) try {
  if (!is_root && (shares_folder_ || !LineLog({folders_.own, {}}, job).holds_lines())) return {};
  std::error_code error;
  const auto write = [&](std::string_view lines, const LineSink::OnPiece& on_piece) {
    if (!error) error = sink_.write(lines, on_piece);
    if (!error) error = sink_.sync();
    return !error;
  };
  LineLog log(folders_, job);
  log.catch_up(write, LineLog::kAllRuns);
  if (!error && !shares_folder_ && folders_.archive.empty()) log.forget_mark();
  return error;
} catch (const std::system_error& failure) {
  return failure.code();
}

void ProgramOutput::confirm_written() {
  if (receipts_) return await_receipts();
  if (const std::error_code error = sink_.sync()) return fail(error);
  while (!unconfirmed_.empty()) confirm();
}

void ProgramOutput::await_receipts() {
  while (!unconfirmed_.empty() && !has_stopped_) {
    const Receipt receipt = receipts_.value().read();
    if (std::cmp_less_equal(unconfirmed_.front().end, receipt.printed_bytes)) {
      confirm();
      release_front(STDOUT_FILENO, receipt.printed_bytes);
    } else if (receipt.error != 0) {
      fail({static_cast<int>(receipt.error), std::generic_category()});
    } else if (receipt.is_silent()) {
      if (const std::error_code error = keep_unconfirmed()) return fail(error);
      while (!unconfirmed_.empty()) confirm({.is_only_kept = folders_.archive.empty()});
    } else {
      std::this_thread::sleep_for(kReceiptLookGap);
    }
  }
}

// They count as printed from now on, so a resume from the archive alone must find them too.
std::error_code ProgramOutput::keep_unconfirmed() {
  if (const std::error_code error = sink_.sync()) return error;
  const std::filesystem::path& archive = folders_.archive;
  std::string stretch;
  LinePlace first;
  for (auto written = unconfirmed_.begin(); !archive.empty() && written != unconfirmed_.end();) {
    if (stretch.empty()) first = written->place;
    stretch += written->text;
    if (++written != unconfirmed_.end() && written->place == first + stretch.size()) continue;
    if (const std::error_code error = hold_lines(archive, first, std::exchange(stretch, "")))
      return error;
  }
  return receipts_.value().keep(unconfirmed_.back().end);
}

void ProgramOutput::confirm(input::Printed answer) {
  last_printed_ = unconfirmed_.front().round;
  unconfirmed_.pop_front();
  asio::post(loop_, [this, answer] {
    --unanswered_;
    on_input_(answer);
  });
}

Round ProgramOutput::stop() {
  abandon();
  thread_.add([this] {
    if (!receipts_) return confirm_written();
    // They may be on their way to the reader. The next launcher drops those that have arrived.
    if (!signals().kill || unconfirmed_.empty()) return;
    if (!sink_.sync() && !receipts_->keep(unconfirmed_.back().end))
      last_printed_ = unconfirmed_.back().round;
  });
  thread_.finish();
  return last_printed_;
}

void ProgramOutput::fail(std::error_code error) {
  if (has_stopped_.exchange(true)) return;
  const std::string target = sink_.is_diverted() ? sink_.refuge().string() : "standard output";
  const input::PrintFailed failure{fmt::format("cannot write to {}: {}", target, error.message())};
  asio::post(loop_, [this, failure] { on_input_(failure); });
}

}  // namespace polder
