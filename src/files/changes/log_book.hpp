// The rule for a log that several ranks add to. A book beside the notes records where each
// opening's bytes lie. If a dead worker's opening may have written, all pods go back. A run that
// may differ from the last first takes out of the log all that it will write again, and all
// bytes beyond the save that no record explains. Any other run that finds such bytes goes back. See
// journal/shared-logs.md. All calls block, and throw std::runtime_error to fail the job.
#pragma once

#include "files/changes/notebook.hpp"
#include "files/changes/replay_policy.hpp"
#include "files/changes/saved_files.hpp"
#include "files/changes/spans.hpp"

namespace polder::changes {

[[noreturn]] void refuse_log_of_unknown_length(const std::string& name);

class LogBook {
 public:
  LogBook(const Run& run, const Execution& worker, Notebook& notebook, std::string name);

  bool exists() const { return count() > 0; }
  const std::filesystem::path& path() const { return book_; }

  // Before the first byte, and once the notes tell of the last. A worker has one opening at a time,
  // which stands for all that overlap it. These three throw std::system_error.
  void open() const;
  void close(std::optional<ByteRange> exactly) const;
  void open_after_rewriting(std::uint64_t from) const;

  // In place of records that could not be written: one span from then to now. It must be there
  // before a save, whose rows would otherwise pass for later ones.
  LogRecord opening() const { return record_of(LogRecord::Event::kOpening); }
  void make_up_for(const LogRecord& opening) const;

  // For a worker that has started again, with what its save has of the log, if anything. Before it
  // uses the name at all, perhaps to add to it:
  void cut_back(bool joins, const SavedFile* saved) const;
  // Whether earlier runs have left bytes beyond the save that the notes would not keep from being
  // written again.
  bool has_unexplained_bytes(const SavedFile* saved) const;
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
  std::set<Rank> writers(bool joins) const;
  bool is_noted(const Span& span) const;
  std::vector<ByteRange> unexplained(const std::vector<LogRecord>& known, std::uint64_t size,
                                     const SavedFile* saved) const;
  LogRecord begin_cut(const std::vector<LogRecord>& known, const SavedFile* saved) const;

  const Run& run_;
  const Execution& worker_;
  Notebook& notebook_;
  std::string name_;
  std::filesystem::path book_;  // of all runs
  std::string rest_;            // what a cut is to put back
};

}  // namespace polder::changes
