#include "files/changes/log_book.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>

#include "files/changes/disk_facts.hpp"
#include "files/changes/drafts.hpp"
#include "model/errors.hpp"
#include "model/unprotected.hpp"
#include "os/files/entry_log.hpp"
#include "os/ipc/input_socket.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;
using enum LogRecord::Event;

Descriptor open_to_append(const fs::path& book) {
  const auto open = [&] {
    return ::open(book.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  };
  if (Descriptor file(open()); file) return file;
  ::mkdir(book.parent_path().c_str(), 0700);
  return Descriptor(checked(open(), "cannot write " + book.string()));
}

}  // namespace

void refuse_log_of_unknown_length(const std::string& name) {
  throw NotesAreLost(fmt::format(
      "the job has no record of which rows of the log '{}' its save holds, so it could write some "
      "twice. If the hidden folder {}JOB was lost, put it back and resume. If not, move the log "
      "away and resume. The new one may then lack saved rows. {}",
      name, input_socket::kNotebookPrefix, offer_to_unprotect(name)));
}

LogBook::LogBook(const Run& run, const Execution& worker, Notebook& notebook, std::string name)
    : run_(run),
      worker_(worker),
      notebook_(notebook),
      name_(std::move(name)),
      book_(notebook.folder_of_overwrites(name_, 0) += ".book"),
      rest_(book_.native() + ".rest") {}

std::uint64_t LogBook::count() const { return size_on_disk(book_) / sizeof(LogRecord); }

std::vector<LogRecord> LogBook::records(std::uint64_t first) const {
  std::vector<LogRecord> all(std::max(count(), first) - first);
  std::ifstream file(book_, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(first * sizeof(LogRecord)))
      .read(reinterpret_cast<char*>(all.data()),
            static_cast<std::streamsize>(std::span(all).size_bytes()));
  checked(file || all.empty() ? 0 : -1, "cannot read " + book_.string());
  return all;
}

LogRecord LogBook::record_of(LogRecord::Event event) const {
  const std::uint64_t earlier = count();
  const std::uint64_t size = size_on_disk(name_);
  return {.event = event,
          .rank = static_cast<std::uint32_t>(worker_.rank),
          .run = run_.id,
          .boundaries = worker_.now.boundaries.front(),
          .stretch = worker_.now.stretch,
          .bytes = {size, size},
          .size = size,
          .earlier = earlier};
}

void LogBook::add(const LogRecord& record) const {
  const std::string what = "cannot write " + book_.string();
  Descriptor file = open_to_append(book_);
  write_all_at(file.get(), {reinterpret_cast<const char*>(&record), sizeof record}, 0, what);
  checked(::close(file.release()), what);
}

void LogBook::open() const { add(record_of(kOpening)); }

void LogBook::open_after_rewriting(std::uint64_t from) const {
  LogRecord record = record_of(kRewriting);
  record.bytes.begin = std::min(from, record.size);
  add(record);
}

void LogBook::close(std::optional<ByteRange> exactly) const {
  LogRecord record = record_of(exactly ? kExactClosing : kClosing);
  record.bytes = exactly.value_or(record.bytes);
  add(record);
}

void LogBook::make_up_for(const LogRecord& opening) const {
  try {
    add(opening);
    close(std::nullopt);
  } catch (const std::system_error& error) {
    // The save itself holds a log of one rank.
    if (!is_shared_log(false)) throw;
    throw UsageError(
        fmt::format("the rows of the shared log '{}' cannot be recorded for a save: {}. Make room "
                    "there, or let the job write there, and resume. {}",
                    name_, error.what(), offer_to_unprotect(name_)));
  }
}

std::set<Rank> LogBook::writers(bool joins) const {
  std::set<Rank> ranks;
  if (joins) ranks.insert(worker_.rank);
  for (const auto& [author, note] : notebook_.notes_on(name_)) {
    if (note.has_written) ranks.insert(author.rank);
  }
  return ranks;
}

// Fortran appends by a seek, so a file that nobody has edited in any other way counts too.
bool LogBook::is_shared_log(bool joins) const {
  const Notes& notes = notebook_.notes_on(name_);
  bool is_edited = false;
  bool is_extended = false;
  for (const auto& [author, note] : notes) {
    is_edited |= note.last_edit || note.has_overwritten || note.is_database;
    is_extended |= note.last_append.number != 0;
  }
  const bool is_appended_to = has_any(notes, &Note::has_appended);
  const bool is_shared =
      writers(joins).size() > 1 || (is_appended_to && has_any(notes, &Note::has_foreign_bytes));
  return is_shared && (is_appended_to || (!is_edited && (is_extended || exists()))) &&
         stamp_of(name_).value_or(FileStamp()).is_file() && !is_of_sqlite(name_);
}

bool LogBook::has_half_append() const {
  const auto has_been_here = [&](const auto& one) {
    return one.first.rank == worker_.rank && one.second.last.stretch >= worker_.now.stretch;
  };
  if (std::ranges::none_of(notebook_.notes_on(name_), has_been_here) || !exists()) return false;
  notebook_.refresh();
  if (!is_shared_log(true)) return false;
  const std::vector<LogRecord> known = records();
  const std::vector<Span> spans = spans_of(known, size_on_disk(name_));
  const auto dead = std::ranges::find_if(spans, [&](const Span& span) {
    return span.is_open && span.opening.rank == index(worker_.rank) &&
           span.opening.stretch >= worker_.now.stretch;
  });
  return dead != spans.end() && may_have_written(*dead, spans);
}

bool LogBook::is_made_again(const LogRecord& opening) const {
  if (!run_.resumes_a_halt) return opening.boundaries >= run_.origins.front().boundaries.front();
  const Moment& origin = run_.origins.at(index(run_.shape.pod_of(static_cast<Rank>(opening.rank))));
  return opening.stretch >= origin.stretch;
}

// An earlier release kept no book, and one is not found again if the log has been moved.
std::vector<Span> LogBook::spans_by_notes(std::uint64_t size) const {
  const Moment& origin = run_.origins.front();
  std::vector<Span> spans;
  for (const auto& [author, note] : notebook_.notes_on(name_)) {
    const auto found = note.size_at(origin.stretch);
    if (!found || run_.resumes_a_halt || note.last.boundaries.front() < origin.boundaries.front())
      continue;
    spans.push_back({{.boundaries = origin.boundaries.front()}, {found->second, size}});
  }
  return spans;
}

// They may be somebody else's, or rows whose records were lost. A save syncs the book, so they are
// none of its rows.
std::vector<ByteRange> LogBook::unexplained(const std::vector<LogRecord>& known, std::uint64_t size,
                                            const SavedFile* saved) const {
  const std::uint64_t held = saved != nullptr && saved->is_beginning_of(name_) ? saved->size() : 0;
  std::uint64_t saved_end = held;
  std::uint64_t later_begin = size;
  const std::vector<Span> noted = spans_by_notes(size);
  for (const auto& [author, note] : notebook_.notes_on(name_)) {
    // The book lacks what has replaced the log, such as its head.
    if (known.empty() || (note.replaced && note.replaced->stretch == note.last.stretch))
      saved_end = std::max({saved_end, note.size_left.value_or(0), note.last_append.size_left});
  }
  if (known.empty()) return gaps_in({saved_end, size}, {});

  const std::vector<Span> spans = spans_of(known, size);
  if (!spans.empty()) saved_end = std::max(saved_end, spans.front().bytes.begin);
  std::map<std::uint64_t, std::uint64_t> saved_ends;  // by the boundaries that were passed
  for (const Span& span : spans) {
    if (is_made_again(span.opening)) {
      later_begin = std::min(later_begin, span.bytes.begin);
    } else {
      saved_end = std::max(saved_end, span.bytes.end);
      std::uint64_t& end = saved_ends[span.opening.boundaries];
      end = std::max(end, span.bytes.end);
    }
  }
  for (const Span& span : noted) later_begin = std::min(later_begin, span.bytes.begin);
  const std::uint64_t from = std::max(held, std::min(saved_end, later_begin));
  const bool ends_early = size > held && writers(true).size() > 1 &&
                          std::ranges::max(known, {}, &LogRecord::size).size < held;
  // Among the last saved rows, which may have come after others had passed the save.
  const auto has_late_gap = [&] {
    const std::uint64_t begin =
        saved_ends.size() > 1 ? std::prev(saved_ends.end(), 2)->second : spans.front().bytes.begin;
    return !gaps_in({begin, std::min({from, saved_ends.rbegin()->second, size})}, spans).empty();
  };
  if (ends_early || (run_.job_facts.lacks_notes && !saved_ends.empty() && has_late_gap()))
    refuse_log_of_unknown_length(name_);
  return gaps_in({from, size}, spans);
}

bool LogBook::is_noted(const Span& span) const {
  return std::ranges::any_of(notebook_.notes_on(name_), [&](const auto& one) {
    const auto& [author, note] = one;
    if (author != Author{span.opening.run, static_cast<Rank>(span.opening.rank)}) return false;
    // No other rank adds to a log that one holds across a boundary.
    if (span.is_open)
      return note.holder != Holder::kNobody && note.last.stretch >= span.opening.stretch;
    return std::pair(note.last_append.stretch, note.last_append.size_left) >
           std::pair(span.opening.stretch, span.bytes.begin);
  });
}

bool LogBook::has_unexplained_bytes(const SavedFile* saved) const {
  if (run_.may_differ || !is_shared_log(true)) return false;
  std::uint64_t size = size_on_disk(name_);  // first, as a record comes before its bytes
  std::vector<LogRecord> known = records();
  const auto first_new = std::ranges::find(known, run_.id, &LogRecord::run);
  if (first_new != known.end()) size = std::min(size, first_new->size);
  known.erase(first_new, known.end());
  if (!known.empty() && known.back().run == run_.stopped) return false;
  const std::vector<Span> spans = spans_of(known, size);
  const bool lacks_records =
      run_.job_facts.lacks_notes || std::ranges::count(known, kNone, &LogRecord::event) > 0;
  // A span that is not exact may hide the rows of those that are missing, as the book's end may be.
  const auto is_in_doubt = [&](const Span& span) {
    if (span.bytes.begin >= span.bytes.end || !is_made_again(span.opening)) return false;
    if (span.is_open) return !is_noted(span) && may_have_written(span, spans);
    return !is_noted(span) || (lacks_records && !span.is_exact);
  };
  return !unexplained(known, size, saved).empty() || std::ranges::any_of(spans, is_in_doubt);
}

// What it takes out and what it will put back are on disk before the log changes.
LogRecord LogBook::begin_cut(const std::vector<LogRecord>& known, const SavedFile* saved) const {
  LogRecord cut = record_of(kCutting);
  const std::uint64_t size = cut.size;
  std::vector<Span> spans = known.empty() ? spans_by_notes(size) : spans_of(known, size);
  for (const ByteRange gap : unexplained(known, size, saved))
    spans.push_back({{.boundaries = UINT64_MAX, .stretch = UINT64_MAX}, gap});
  const auto ranges =
      bytes_of(spans, [&](const Span& span) { return is_made_again(span.opening); });
  if (!ranges) {
    throw UsageError(fmt::format(
        "ranks added to the log '{}' at the same time from both sides of the save, so the rows "
        "that "
        "will be written again cannot be told from the others. Move it away and resume. The new "
        "one then lacks the saved rows. {}",
        name_, offer_to_unprotect(name_)));
  }
  fs::remove(rest_);
  Unsynced written;
  for (std::size_t at = 0; at < ranges->size(); ++at) {
    const auto [begin, end] = (*ranges)[at];
    written.add(displace(name_, begin, end));
    append_bytes(name_, end, at + 1 < ranges->size() ? (*ranges)[at + 1].begin : size, rest_);
    written.add(rest_);
  }
  written.sync();
  if (!ranges->empty()) cut.bytes.begin = cut.size = ranges->front().begin;
  // What is put back is older than the save.
  cut.boundaries = std::max<std::uint64_t>(worker_.start.boundaries.front(), 1) - 1;
  cut.stretch = 0;
  add(cut);
  written.add(book_);
  written.sync();
  return cut;
}

// The first worker to come does it, and the next one finishes it if that one dies.
void LogBook::cut_back(bool joins, const SavedFile* saved) const {
  if (!run_.may_differ || !is_shared_log(joins)) return;
  const auto is_of_this_run = [&](const LogRecord& one) { return one.run == run_.id; };
  const auto is_done = [&](const std::vector<LogRecord>& known) {
    return std::ranges::any_of(known, is_of_this_run) && known.back().event != kCutting;
  };
  if (is_done(records(std::max<std::uint64_t>(count(), 1) - 1))) return;
  const Descriptor lock = open_to_append(book_);
  checked(TEMP_FAILURE_RETRY(::flock(lock.get(), LOCK_EX)), "cannot lock " + book_.string());
  for (std::vector<LogRecord> known; !is_done(known = records());) {
    const bool is_begun = !known.empty() && known.back().event == kCutting;
    const LogRecord cut = is_begun ? known.back() : begin_cut(known, saved);
    if (size_on_disk(name_) > cut.size) fs::resize_file(name_, cut.size);
    if (stamp_of(rest_)) append_bytes(rest_, 0, size_on_disk(rest_), name_);
    Unsynced log;
    log.add(name_);
    log.sync();
    // No span claims what was put back at the job's start, as all of that is somebody else's.
    LogRecord end = record_of(worker_.start.stretch == 0 ? kExactClosing : kClosing);
    end.rank = cut.rank;
    end.run = cut.run;
    add(end);
  }
}

}  // namespace polder::changes
