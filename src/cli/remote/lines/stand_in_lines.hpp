// A stand-in's part in printing: it writes the streams that its relay passes on.
#pragma once

#include "agent/output/history_file.hpp"
#include "agent/output/line_log.hpp"
#include "cli/remote/lines/stream_writer.hpp"

namespace polder::remote {

class StandInLines {
 public:
  using Offsets = std::array<std::uint64_t, kStreamFiles.size()>;

  StandInLines(LineFolders folders, const Offsets& offsets, std::string host, Writers& writers);

  void take(const Lines& lines) { writers_.at(index(lines.stream)).add(lines); }
  void note_start(JobId job, std::uint64_t run);  // as its agent has reported
  void say(std::string message);                  // as Terminal::say, but it does not wait
  bool is_idle() const;
  Delivery delivery() const;
  Offsets offsets_for_a_successor() const;

 private:
  LineLog& log_of(JobId job);
  void await_earlier_runs(LineLog& log, std::uint64_t run, const WriteLines& write);
  bool print_in_order(const Lines& lines);
  void print(const Lines& lines);
  void show(const Lines& lines);
  bool write_out(std::string_view lines, const LineSink::OnPiece& on_piece);

  const LineFolders folders_;
  const std::string host_;
  bool has_noted_start_ = false;
  LineSink output_{STDOUT_FILENO, folders_.own / kUnreadOutputFile, LineSink::Divert::kIfUnread};
  LineSink messages_{STDERR_FILENO, folders_.own / kUnreadMessagesFile,
                     LineSink::Divert::kOnAnyFailure};
  std::map<JobId, LineLog> logs_;
  std::optional<JobId> job_;  // that the run goes on with
  bool has_printed_own_ = false;
  std::atomic<std::uint64_t> printed_bytes_;
  std::atomic<int> print_error_ = 0;
  std::array<StreamWriter, kStreamFiles.size()> writers_;
  TaskQueue sayings_;
};

}  // namespace polder::remote
