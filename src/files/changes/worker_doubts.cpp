// The part of WorkerChanges that finds a replay which cannot be shown to be exact, since changes go
// unheard or notes are outdated. See journal/going-back.md.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "files/changes/drafts.hpp"
#include "files/changes/must_go_back.hpp"
#include "files/changes/worker_changes.hpp"
#include "model/errors.hpp"
#include "model/unprotected.hpp"
#include "protocol/identity.hpp"

namespace polder::changes {
namespace {

// A working directory that is younger than the job is a new host's, which has got its files since.
// An earlier release did not record when the job began, so then nothing shows it.
bool may_have_run_here(FileTime job_began) {
  struct statx folder {};
  if (job_began == FileTime()) return false;
  if (::statx(AT_FDCWD, ".", 0, STATX_BTIME, &folder) < 0 || (folder.stx_mask & STATX_BTIME) == 0)
    return true;
  return std::chrono::seconds(folder.stx_btime.tv_sec) +
             std::chrono::nanoseconds(folder.stx_btime.tv_nsec) <=
         job_began.time_since_epoch();
}

}  // namespace

void WorkerChanges::note_unheard_edits(const std::string& name) {
  context_.try_writing([&] { own_.keep_original(name); });
  const Notes& notes = context_.notebook_for(name).notes_on(name);
  const auto own = notes.find(author());
  if (own != notes.end() && !own->second.has_unheard_edits)
    add_to_note(name, {.has_unheard_edits = true});
  if (repeated_edits_.contains(name)) require_order_of(name);
}

// Going back would run it again too.
void WorkerChanges::note_unheard_tool(const std::string& tool) {
  if (is_unprotected(tool, context_.run.unprotected)) return;
  read_page();
  std::error_code removed;
  const std::string name = std::filesystem::current_path(removed) / ".polder-unheard-tools";
  Notebook& notebook = context_.notebook_for(name);
  if (has_started_again() && !notebook.is_read_since(started_)) notebook.refresh();
  const Moment& now = execution_.now;
  bool runs_again = execution_.is_on_way_back;
  for (const auto& [other, note] : notebook.notes_on(name)) {
    runs_again |= other.rank == execution_.rank && note.last.stretch >= now.stretch &&
                  (other.run != context_.run.id || note.noted_in < execution_.view);
  }
  if (runs_again) {
    throw UsageError(fmt::format(
        "a restart would run '{0}' again, and could repeat or undo its changes to files. They "
        "cannot be heard, as it is set-user-ID or has 32 bits, or this host forbids seccomp. If it "
        "only reads files or writes them anew, resume with --unprotected '{0}'. If not, put back "
        "what it has changed since the save first",
        tool.substr(1)));
  }
  notebook.add(name, author(), {.first = now, .last = now, .noted_in = execution_.view});
  context_.flush(notebook);
}

// An opening of the file itself, which an earlier execution has had too.
void WorkerChanges::watch_repeated_edit(const std::string& name) {
  if (!is_replay() || context_.run.shape.pod_count() == 1) return;
  repeated_edits_.try_emplace(name, execution_.now);
  require_order_of(name);
}

// Another pod may come to a file at any time while the replay holds it.
void WorkerChanges::require_order_of_repeated_edits(const std::map<std::string, Holder>& holders) {
  std::set<Notebook*> refreshed;
  for (const auto& [name, opened] : std::map(repeated_edits_)) {
    Notebook& notebook = context_.notebook_for(name);
    if (refreshed.insert(&notebook).second) notebook.refresh();
    require_order_of(name);
    if (!holders.contains(name)) repeated_edits_.erase(name);
  }
}

void WorkerChanges::require_order_of(const std::string& name) const {
  if (!policy_for(name).may_undo_unheard(name, repeated_edits_.at(name))) return;
  throw MustGoBack(fmt::format(
      "pods write {} through a mapping or a stream of C, so a replay could undo later bytes",
      name));
}

// Whoever gets this value from the log or in a message would take the notes for its own.
void WorkerChanges::require_notes_to_bear_a_fresh_value() {
  if (!has_started_again()) return;
  std::error_code removed;
  take_up(context_.notebook_for(std::filesystem::current_path(removed) / "."));
  for (const Notebook* const notebook : taken_up_) {
    for (const auto& [name, notes] : notebook->all()) {
      require_no_half_append(name);
      const std::uint64_t appends = appends_.contains(name) ? appends_.at(name) : 0;
      if (policy_in(*notebook).rests_on_lost_value(name, appends))
        throw MustGoBack(
            fmt::format("{} was written with an observed value that a crash has lost", name), true);
    }
  }
}

LogBook WorkerChanges::book_of(const std::string& name) const {
  return {context_.run, execution_, context_.notebook_for(name), name};
}

void WorkerChanges::record(const std::string& name,
                           const std::function<void(const LogBook&)>& write) {
  const LogBook book = book_of(name);
  context_.try_writing([&] {
    try {
      write(book);
    } catch (const std::system_error&) {
      unrecorded_.try_emplace(name, book.opening());
      throw;
    }
  });
  if (!context_.is_stopping) return;
  unsynced_books_.add(book.path());
  sync_notes();
}

void WorkerChanges::make_up_for_records() {
  for (const auto& [name, opening] : std::exchange(unrecorded_, {}))
    record(name, [&, &from = opening](const LogBook& book) { book.make_up_for(from); });
}

void WorkerChanges::sync_notes() {
  context_.try_writing([&] { unsynced_books_.sync(context_.watch); });
  context_.sync_notebooks();
}

// Before a resumed worker first adds to a file.
void WorkerChanges::require_rows_to_be_explained(const std::string& name, Kind kind) {
  if (run_number(context_.run.id) == 1 || !explained_logs_.insert(name).second) return;
  const SavedFile* const saved = own_.pending(name);
  const JobFacts& job = context_.run.job_facts;
  // Another rank may have come to the file after this one took its save.
  const auto may_be_shared = [&] {
    return saved->is_shared || (job.has_shared_logs && saved->is_same_file(name));
  };
  // Only a stop is sure to have recorded a log.
  const bool needs_notes = saved != nullptr
                               ? (saved->appends || kind == Kind::kAppend) && may_be_shared()
                               : kind == Kind::kAppend && (job.has_logs || !context_.run.stopped) &&
                                     may_have_run_here(job.began);
  if (needs_notes && size_on_disk(name) > 0 && is_unknown(name)) refuse_log_of_unknown_length(name);
  const LogBook book = book_of(name);
  if (book.has_unexplained_bytes(saved))
    throw MustGoBack(fmt::format("the shared log {} has bytes that no note explains", name), true);
  if (book.exists()) unsynced_books_.add(book.path());
}

void WorkerChanges::require_no_half_append(const std::string& name) const {
  if (!name.empty() && !changed_.contains(name) && !own_.is_taken_over(name) &&
      book_of(name).has_half_append())
    throw MustGoBack(fmt::format("a worker died as it added to the shared log {}", name), true);
}

// This run may have had no reason to write what the last one has. If the job has been copied, the
// original's logs have no book under their names.
void WorkerChanges::cut_back_unused_logs() {
  if (!context_.run.may_differ || !has_started_again()) return;
  std::error_code removed;
  std::set<Notebook*> notebooks = taken_up_;
  notebooks.insert(&context_.notebook_for(std::filesystem::current_path(removed) / "."));
  for (Notebook* const notebook : notebooks) {
    if (!notebook->is_read_since(started_)) notebook->refresh();
    for (const auto& [name, notes] : notebook->all()) {
      if (!name.empty() && notes.size() > 1 && book_of(name).exists())
        book_of(name).cut_back(false, own_.pending(name));
    }
  }
}

}  // namespace polder::changes
