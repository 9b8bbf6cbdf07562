// A stand-in's part in printing: it writes the streams that its relay passes on.
#pragma once

#include "agent/output/history_file.hpp"
#include "agent/output/program_output.hpp"
#include "cli/remote/lines/line_order.hpp"
#include "cli/remote/lines/stream_writer.hpp"
#include "cli/remote/transport/order.hpp"

namespace polder::remote {

class StandInLines {
 public:
  StandInLines(std::filesystem::path job, Order order, std::string host)
      : job_(std::move(job)), call_(std::move(order)), host_(std::move(host)) {}

  void take(const Lines& lines) { writers_.at(index(lines.stream)).add(lines); }
  void note_start(JobId job);
  Delivery delivery() const;
  std::array<std::uint64_t, kStreamFiles.size()> offsets_for_a_successor() const;

 private:
  JobId started_job() const { return started_ != JobId{} ? started_.load() : order_.owner(); }
  void admit_earlier_runs(const WriteLines& write);
  bool print_earlier(const Lines& lines, const WriteLines& write);
  bool print_in_order(const Lines& lines);
  void print(const Lines& lines);
  void show(const Lines& lines);
  bool write_out(std::string_view lines, const LineSink::OnPiece& on_piece);
  std::uint64_t offset_of(Stream stream) const { return call_.offsets.at(index(stream)); }

  const std::filesystem::path job_;
  const Order call_;
  const std::string host_;
  LineSink output_{STDOUT_FILENO, job_ / kUnreadOutputFile, LineSink::Divert::kIfUnread};
  LineSink messages_{STDERR_FILENO, job_ / kUnreadMessagesFile, LineSink::Divert::kOnAnyFailure};
  LineOrder order_{job_, call_.run};
  bool has_printed_own_ = false;         // lines of this run
  bool has_admitted_ = false;            // those of earlier runs
  std::atomic<JobId> started_{};         // as its own agent has reported
  std::map<std::string, JobId> owners_;  // of runs, as the relay has told
  std::atomic<std::uint64_t> printed_bytes_ = offset_of(Stream::kOutput);
  std::atomic<int> print_error_ = 0;
  std::array<StreamWriter, kStreamFiles.size()> writers_{
      StreamWriter(offset_of(Stream::kOutput), [this](const Lines& lines) { print(lines); }),
      StreamWriter(offset_of(Stream::kMessages), [this](const Lines& lines) { show(lines); }),
      StreamWriter(offset_of(Stream::kEvents), [this](const Lines& lines) {
        append_to_history(job_ / kHistoryFile, lines.text);
      })};
};

}  // namespace polder::remote
