// The rule for a log that several ranks add to. A book beside the notes records where each
// opening's bytes lie. If a dead worker's opening may have written, all pods go back. A run that
// may differ from the last first takes out of the log all that it will write again. See
// journal/shared-logs.md. All calls block, and throw std::runtime_error to fail the job.
#pragma once

#include "agent/changes/notebook.hpp"
#include "agent/changes/replay_policy.hpp"
#include "agent/changes/spans.hpp"

namespace polder::changes {

class LogBook {
 public:
  LogBook(const Run& run, const Execution& worker, Notebook& notebook, std::string name);

  bool exists() const { return count() > 0; }

  // Before the first byte, and once the notes tell of the last. A worker has one opening at a time,
  // which stands for all that overlap it. These three throw std::system_error.
  void open() const;
  void close(std::optional<ByteRange> exactly) const;
  void open_after_rewriting(std::uint64_t from) const;

  // For a worker that has started again. Before it uses the name at all, perhaps to add to it:
  void cut_back(bool joins) const;
  // Before it really appends. Whether an opening of its rank was never closed, and may have
  // written.
  bool has_half_append() const;

 private:
  bool is_shared_log(bool joins) const;
  bool is_made_again(const LogRecord& opening) const;
  LogRecord record_of(LogRecord::Event event) const;
  void add(const LogRecord& record) const;
  std::uint64_t count() const;
  std::vector<LogRecord> records(std::uint64_t first = 0) const;
  std::vector<Span> spans_by_notes(std::uint64_t size) const;
  LogRecord begin_cut(const std::vector<LogRecord>& known) const;

  const Run& run_;
  const Execution& worker_;
  Notebook& notebook_;
  std::string name_;
  std::filesystem::path book_;  // of all runs
  std::string rest_;            // what a cut is to put back
};

}  // namespace polder::changes
