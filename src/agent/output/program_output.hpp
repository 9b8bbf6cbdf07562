// Carries out Print effects, on a thread of its own.
#pragma once

#include <asio/io_context.hpp>
#include <atomic>
#include <deque>

#include "agent/output/line_log.hpp"
#include "agent/output/receipt.hpp"
#include "agent/output/reporter.hpp"
#include "os/files/line_sink.hpp"
#include "os/process/task_thread.hpp"
#include "protocol/agent_options.hpp"

namespace polder {

class ProgramOutput {
 public:
  // Answers reach `on_input` on the loop.
  ProgramOutput(asio::io_context& loop, const AgentOptions& options, Reporter& reporter,
                std::function<void(Input)> on_input);
  ~ProgramOutput() { abandon(); }

  // Prints the lines that earlier runs of that job have left here, if it falls to this machine.
  void note_start(JobId job, bool is_root);

  void perform(effect::Print effect);

  // Stops at the end of a line, and answers nothing more.
  void abandon() { has_stopped_ = true; }

  // The same, and it waits for that. Gives the last round whose lines are printed.
  Round stop();

  bool is_busy() const { return unanswered_ > 0 && !has_stopped_; }
  bool has_printed_all() const { return unanswered_ == 0; }
  bool was_diverted() const { return sink_.is_diverted(); }  // once it has printed all

 private:
  struct Written {
    Round round{};
    off_t end = 0;  // of its lines in the relay's file
    LinePlace place;
    std::string text;  // only for the archive
  };

  // These run on the thread.
  void print(const effect::Print& effect);
  std::error_code print_earlier_lines(JobId job, bool is_root);
  std::error_code note_origin(LinePlace place) const;
  void confirm_written();
  void await_receipts();
  std::error_code keep_unconfirmed();
  void confirm(input::Printed answer = {});
  void fail(std::error_code error);

  asio::io_context& loop_;
  Reporter& reporter_;
  std::function<void(Input)> on_input_;
  std::size_t unanswered_ = 0;
  std::atomic<std::size_t> unwritten_ = 0;
  std::atomic<bool> has_stopped_ = false;
  LineSink sink_;
  const LineFolders folders_;
  const bool shares_folder_;             // with the other machines of a `--local` launcher
  std::optional<ReceiptFile> receipts_;  // only behind a relay
  std::optional<bool> started_as_root_;
  std::deque<Written> unconfirmed_;
  Round last_printed_{};
  std::optional<LinePlace> next_place_;  // that follows its last lines
  TaskThread thread_;
};

// For the user, once a sink for standard output is diverted.
std::string describe_diversion(const LineSink& sink);

}  // namespace polder
