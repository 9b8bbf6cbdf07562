#include "files/changes/worker_changes.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <random>
#include <ranges>
#include <thread>

#include "files/changes/disk_facts.hpp"
#include "files/changes/holders.hpp"
#include "files/changes/must_go_back.hpp"
#include "model/errors.hpp"
#include "model/unprotected.hpp"
#include "protocol/identity.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;
using input_socket::Act;
using write_notice::Page;

constexpr int kMostLinks = 40;
// For a rank that lags: from its note to its opening, and to its closing.
constexpr std::chrono::milliseconds kTimeToOpen{20};
constexpr std::chrono::milliseconds kTimeToClose{500};

Kind kind_of(Act act, int flags) {
  if (act == Act::kRemove) return Kind::kRemove;
  if ((flags & O_EXCL) != 0) return Kind::kMake;
  if ((flags & O_TRUNC) != 0) return Kind::kReplace;
  return (flags & O_APPEND) != 0 ? Kind::kAppend : Kind::kEdit;
}

bool may_append(Kind kind) { return kind == Kind::kAppend || kind == Kind::kEdit; }

bool is_untouched(const std::string& name, const std::optional<FileStamp>& before) {
  const std::optional<FileStamp> now = stamp_of_link(name);
  return now && before ? now->is_untouched_since(*before) : !now && !before;
}

[[noreturn]] void refuse_spoilt(const std::string& name) {
  throw MustGoBack(fmt::format("one pod changed {} just as another's replay was writing it", name));
}

// Without a replay, only a race behind closed boundaries leads here, and would again.
[[noreturn]] void refuse_unknown(const std::string& name, bool is_replay) {
  if (is_replay) throw MustGoBack(fmt::format("a replay needs {} as it was", name));
  throw UsageError(
      fmt::format("a worker needs {} as it was, but others have changed it since. A file that one "
                  "superstep leaves for another needs a name that no later superstep uses",
                  name));
}

[[noreturn]] void refuse_child(const std::string& name) {
  throw UsageError(fmt::format(
      "in a replay, a process that the program started keeps writing to {} across a boundary. Let "
      "it end before the boundary",
      name));
}

[[noreturn]] void refuse_missed(const std::string& name) {
  throw UsageError(fmt::format(
      "a superstep that runs again looks for {}, which it has read and removed. Put the file back "
      "and resume, or start anew. Put the result in place by a rename before you remove its parts",
      name));
}

}  // namespace

std::string name_of(fs::path path, int flags) {
  std::error_code unreachable;  // which the program's own call reports
  for (int links = 0;; ++links) {
    if (!path.has_filename()) path = path.parent_path();
    const fs::path folder = fs::weakly_canonical(path.parent_path(), unreachable);
    path = ((unreachable ? path : folder / path.filename()) / "").lexically_normal().parent_path();
    if ((flags & (O_NOFOLLOW | O_EXCL)) != 0 || links == kMostLinks ||
        !fs::is_symlink(path, unreachable))
      return path;
    path = path.parent_path() / fs::read_symlink(path, unreachable);
  }
}

bool is_draft(std::string_view path) {
  return std::ranges::any_of(std::array{"/.draft-", "/.piece-", "/.polder-"},
                             [&](const char* part) { return path.find(part) != path.npos; });
}

// A Zarr writer's replay undoes nothing, and its note only tells that the store is filled.
bool is_of_own_writer(const input_socket::Request& request) {
  return is_draft(request.path.data()) || is_draft(request.renamed.data()) ||
         std::string_view(request.path.data()).find("/.zarr-writers/") != std::string_view::npos;
}

Moment moment_in(const Page& page, const Shape& shape) {
  return {page.stretch, {page.boundaries.begin(), page.boundaries.begin() + shape.depth()}};
}

WorkerChanges::WorkerChanges(const Context& context, Execution execution, Descriptor page,
                             std::shared_ptr<SavedFilesQueue> files, std::string results_pipe,
                             fs::path shadows)
    : context_(context),
      execution_(std::move(execution)),
      page_(std::move(page)),
      results_pipe_(std::move(results_pipe)),
      shadows_(std::move(shadows)),
      saved_files_(std::move(files)),
      own_(context.run, execution_, shadows_, files_in(saved_files_->at(0)),
           {context.notebook_for, std::bind_front(&WorkerChanges::note_made, this),
            [this](const std::string& name) { return is_writing(asker_, name); },
            std::bind_front(&WorkerChanges::tell_collect, this)}) {}

ReplayPolicy WorkerChanges::policy_for(const std::string& name) const {
  return policy_in(context_.notebook_for(name));
}

ReplayPolicy WorkerChanges::policy_in(const Notebook& notebook) const {
  return {context_.run, execution_, notebook, facts_on_disks()};
}

void WorkerChanges::read_page() {
  Page page;
  checked(::pread(page_.get(), &page, sizeof page, 0), "cannot read a worker's position");
  if (page.stretch != execution_.now.stretch || execution_.is_on_way_back) appends_.clear();
  execution_.now = moment_in(page, context_.run.shape);
  execution_.is_on_way_back = page.is_way_back != 0;
  execution_.has_observed = page.has_observed != 0;
  has_looped_ = page.has_looped != 0 || page.stretch > 0;
}

void WorkerChanges::set_in_page(std::size_t offset, bool value) {
  const std::uint32_t word = value ? 1 : 0;
  checked(::pwrite(page_.get(), &word, sizeof word, static_cast<off_t>(offset)),
          "cannot reach a worker's page");
}

void WorkerChanges::count_moves(const input_socket::Request& request) {
  if (request.moves > moves_) read_.clear();
  moves_ = std::max(moves_, request.moves);
  const std::size_t key = std::hash<std::string_view>()(request.path.data());
  if (request.act == Act::kOpen) read_.insert(key);
  is_consuming_ = request.act == Act::kRemove && read_.contains(key);
}

// A child does not know where the worker is.
void WorkerChanges::locate(const input_socket::Request& request) {
  execution_.is_in_loop = request.place != input_socket::Place::kOutsideLoops ||
                          (request.moves == 0 && !execution_.is_on_way_back && has_looped_);
}

std::string WorkerChanges::answer(const input_socket::Question& question) {
  const input_socket::Request& request = question.request;
  asker_ = question.process;
  count_moves(request);
  if (!edited_blindly_.empty() &&
      (request.act == Act::kOpen || request.renames() || (request.flags & O_ACCMODE) == O_RDWR)) {
    const auto& read = request.renames() ? request.renamed : request.path;
    note_if_read_back(name_of(shadows_.name_behind(read.data()), 0));
  }
  // The removal of a tree begins with a look at its root.
  const bool may_change =
      request.writes() ||
      ((request.act == Act::kStatLink || request.act == Act::kList) && has_started_again());
  const bool is_plain = !may_change && shadows_.is_unused() && doubtful_renames_.empty();
  if (is_plain && (!has_started_again() || !looks(request.act))) return {};
  read_page();
  if (is_plain && execution_.is_on_way_back && own_.pending(request.path.data()) == nullptr)
    return {};
  locate(request);

  // A process that has entered or opened a shadow folder gives paths that begin there.
  const std::string path = shadows_.name_behind(request.path.data());
  const std::string source = shadows_.name_behind(request.renamed.data());
  if (is_draft(path) || is_draft(source)) {
    if (request.writes() && request.act != Act::kRemove && !shadows_.all().empty())
      shadows_.give_way_to(name_of(path, O_NOFOLLOW));
    return {};
  }
  const std::string name = name_of(path, request.flags);
  const std::vector<std::string>& unprotected = context_.run.unprotected;
  if (is_unprotected(name, unprotected) && (source.empty() || is_unprotected(source, unprotected)))
    return {};
  if (may_change && has_started_again()) take_up(context_.notebook_for(name));
  undo_renames_named_by(request, name, source);
  std::string other = act_on(name, source.empty() ? "" : name_of(source, O_NOFOLLOW), question);
  if (question.is_trapped() && source.empty() && request.act != Act::kRemove && request.writes() &&
      (request.flags & O_APPEND) == 0 && request.act != Act::kMake)
    note_unheard_edits(name);
  if (!other.empty()) tell_of_repeat(name, request);
  if (other == input_socket::kDone ||
      (path == request.path.data() && source == request.renamed.data()))
    return other;
  if (other.empty()) other = request.renames() ? name_of(source, O_NOFOLLOW) : name;
  if (!request.renames() || path == request.path.data()) return other;
  checked((request.act == Act::kMake ? ::link : ::rename)(other.c_str(), name.c_str()),
          "a replay cannot make " + name);
  tell_collect(name);
  return input_socket::kDone;
}

std::string WorkerChanges::act_on(const std::string& name, const std::string& source,
                                  const input_socket::Question& question) {
  const input_socket::Request& request = question.request;
  if (request.is_guarded && (request.renames() || shadows_.current(name) == nullptr)) {
    if (request.writes()) note_if_remade(name);
    return {};
  }
  const bool is_removed_already =
      request.act == Act::kRemove && request.writes() && was_removed_ahead(name);
  if (request.writes()) {
    if (request.renames() && request.act != Act::kMake) shared_logs_.note_rename(source);
    if (kind_of(request.act, request.flags) == Kind::kAppend) shared_logs_.note_append(name);
  }
  if (has_started_again()) visit(name, source, request);
  if (is_removed_already && !stamp_of_link(name) && !drafts_.has(name)) {
    note({name, Kind::kRemove}, question.process);
    return input_socket::kDone;
  }
  if (request.renames()) return move(source, name, request.act == Act::kMake, question.process);
  if (request.writes())
    return change({name, kind_of(request.act, request.flags)}, request.flags, question.process);
  if (request.act == Act::kList) return list(name);
  const bool is_look =
      looks(request.act) || (request.act == Act::kSetAttribute && !own_.shown().contains(name));
  return is_look ? look(name, request.act == Act::kOpen) : "";
}

// Whether the file was there at this point, if an earlier execution or another disk explains its
// lack.
bool WorkerChanges::was_removed_ahead(const std::string& name) const {
  if (!has_started_again() || changed_.contains(name) || shadows_.current(name) != nullptr)
    return false;
  const SavedFile* const saved = own_.pending(name);
  if (execution_.is_on_way_back) return saved != nullptr && saved->was_removed;
  bool is_removed_here = false;
  bool was_written = false;
  for (const auto& [author, note] : context_.notebook_for(name).notes_on(name)) {
    is_removed_here |=
        author.rank == execution_.rank && note.first_removal == execution_.now.stretch;
    was_written |= note.has_written && note.first.stretch < execution_.now.stretch;
  }
  return (saved != nullptr && saved->stamp) || (is_removed_here && was_written);
}

void WorkerChanges::visit(const std::string& name, const std::string& source,
                          const input_socket::Request& request) {
  using enum Use;
  Notebook& notebook = context_.notebook_for(name);
  if (!notebook.is_read_since(started_)) notebook.refresh();
  notebook.follow_moves_before(context_.run.id);
  const Kind kind = kind_of(request.act, request.flags);
  const bool goes_on = request.writes() && !request.renames() && may_append(kind);
  if (goes_on) require_rows_to_be_explained(name, kind);
  book_of(name).cut_back(goes_on, own_.pending(name));
  if (request.renames()) {
    take_up(context_.notebook_for(source));
    book_of(source).cut_back(false, own_.pending(source));
    own_.visit(source, kContinue);
  }
  if (request.act == Act::kList) {
    own_.visit_files_in(name);
  } else if (request.writes()) {
    own_.visit(name, goes_on ? kContinue : kOverwrite);
  } else {
    own_.visit(name, request.act == Act::kOpen ? kRead : kLook);
  }
  if (!own_.needs_boundary()) return;
  set_in_page(offsetof(Page, has_shadows), true);
  if (!drafts_.all().empty()) set_in_page(offsetof(Page, has_changed), true);
}

std::string WorkerChanges::move(const std::string& from, const std::string& to, bool links,
                                pid_t process) {
  lost_streams_.erase(from);
  const bool holds_draft = drafts_.has(from) && is_writing(process, shadows_.path_of(from));
  drafts_.give_up(from);
  links ? drafts_.give_up(to) : drafts_.drop(to);
  std::string other = links ? link(from, to, process) : rename(from, to, process);
  if (holds_draft && other.empty()) drafts_.go_on(from, links ? from : to);
  return other;
}

bool WorkerChanges::has_fresh_shadow(const std::string& name) const {
  const Shadow* const shadow = shadows_.current(name);
  if (shadow == nullptr) return false;
  return execution_.is_on_way_back ? shadow->moves == moves_
                                   : shadow->changed.stretch == execution_.now.stretch;
}

bool WorkerChanges::has_last_version(const std::string& name) const {
  const Shadow* const shadow = shadows_.current(name);
  return shadow != nullptr && (has_fresh_shadow(name) ||
                               !policy_for(name).has_other_change_since(name, shadow->changed));
}

// The execution that made the change may have ended before any save.
void WorkerChanges::note_shadow(const std::string& name, bool is_whole) {
  shadows_.note(name, {policy_for(name).moment_of_changes(), moves_, is_whole});
  unsynced_.add(name);
  if (versions_of(name).exist()) unshown_.insert(name);
  set_in_page(offsetof(Page, has_shadows), true);
}

Versions WorkerChanges::versions_of(const std::string& name) const {
  const Run& run = context_.run;
  return context_.notebook_for(name).versions_of(name, run.id, run.shape.pod_of(execution_.rank),
                                                 execution_.view);
}

void WorkerChanges::show_shadows_to_mates() {
  for (const std::string& name : std::exchange(unshown_, {})) {
    const Shadow* const shadow = shadows_.current(name);
    if (const auto spent = shadows_.all().find(name);
        shadow == nullptr && spent != shadows_.all().end() && spent->second.is_log &&
        versions_of(name).exist())
      versions_of(name).add(spent->second.changed.stretch, std::nullopt);
    if (shadow == nullptr || (execution_.view == ViewNumber{} && !shadow->is_log) ||
        shadow->changed.stretch < execution_.start.stretch)
      continue;
    const std::string path = shadows_.path_of(name);
    const std::optional<FileStamp> stamp = stamp_of_link(path);
    const Versions versions = versions_of(name);
    if (shadow->is_whole && stamp && stamp->is_file() && stamp->size <= kLargestShadowCopyBytes &&
        (shadow->is_log || policy_for(name).is_ahead(name, false))) {
      versions.add(shadow->changed.stretch, path);
    } else if (versions.exist()) {
      versions.add(shadow->changed.stretch, std::nullopt);
    }
  }
}

std::optional<std::string> WorkerChanges::version_of_mate(const std::string& name) {
  if (!has_started_again() || execution_.is_on_way_back || has_last_version(name) ||
      !versions_of(name).exist() || !policy_for(name).is_only_in_shadows(name))
    return std::nullopt;
  context_.notebook_for(name).refresh();
  if (!policy_for(name).is_only_in_shadows(name)) return std::nullopt;
  return versions_of(name).last_before(execution_.now.stretch);
}

void WorkerChanges::note_if_remade(const std::string& name) {
  if (!execution_.is_on_way_back || stamp_of_link(name)) return;
  remade_.insert(name);
  set_in_page(offsetof(Page, has_shadows), true);
}

bool WorkerChanges::has_started_again() const {
  return execution_.view != ViewNumber{} || run_number(context_.run.id) > 1;
}

void WorkerChanges::take_up(Notebook& notebook) {
  if (!taken_up_.insert(&notebook).second) return;
  if (!notebook.is_read_since(started_)) notebook.refresh();
  notebook.follow_moves_before(context_.run.id);
  std::set<std::string> sources;
  for (const auto& [from, to] : policy_in(notebook).renames_to_undo()) {
    if (notebook.may_be_of_original(from)) {
      doubtful_renames_.emplace(from, to);
    } else {
      sources.insert(from);
    }
  }
  undo_renames(notebook, sources);
}

// Several workers may undo a rename at once.
void WorkerChanges::undo_renames(Notebook& notebook, const std::set<std::string>& sources) {
  if (sources.empty()) return;
  notebook.refresh();  // in case one has been made again
  std::error_code another_was_first;
  for (const auto& [from, to] : policy_in(notebook).renames_to_undo()) {
    if (sources.contains(from)) fs::rename(to, from, another_was_first);
  }
}

// A copy of the job may read the original's results, so a look at the new name does not count.
void WorkerChanges::undo_renames_named_by(const input_socket::Request& request,
                                          const std::string& name, const std::string& source) {
  if (doubtful_renames_.empty()) return;
  const std::string moved = source.empty() ? "" : name_of(source, O_NOFOLLOW);
  const auto is_in = [](const std::string& path, const std::string& top) {
    return (path + '/').starts_with(top + '/');
  };
  std::set<std::string> sources;
  for (const auto& [from, to] : doubtful_renames_) {
    if (is_in(name, from) || is_in(moved, from) || (request.writes() && is_in(name, to)) ||
        (request.act == Act::kList && fs::path(from).parent_path() == name))
      sources.insert(from);
  }
  for (const std::string& from : sources) doubtful_renames_.erase(from);
  undo_renames(context_.notebook_for(name), sources);
}

ReplayPolicy WorkerChanges::informed_policy_for(const std::string& name) {
  Notebook& notebook = context_.notebook_for(name);
  take_up(notebook);
  if (policy_for(name).is_repeat(name) && notebook.is_stale()) notebook.refresh();
  return policy_for(name);
}

// The earlier execution had that file, so what it has written is to be kept.
bool WorkerChanges::would_lack_missed_file(const Change& change) {
  const std::string& name = change.name;
  if (change.kind == Kind::kRemove || !stamp_of_link(name)) return false;
  const ReplayPolicy policy = policy_for(name);
  if (!policy.is_taken_back(context_.notebook_for(name).notes_on(name))) {
    const bool is_result = change.kind == Kind::kReplace && policy.was_published_here(name);
    has_kept_result_ |= is_result;
    if (is_result || policy.is_repeat(name)) return true;
  }
  if (change.kind == Kind::kReplace && !has_kept_result_) refuse_missed(missed_.value());
  return false;
}

// Reading the notes takes a look at every agent's file, so new files and old ones go without.
bool WorkerChanges::comes_too_late(const Change& change) {
  const std::string& name = change.name;
  const std::optional<FileStamp> stamp = stamp_of_link(name);
  if (execution_.is_on_way_back || change.kind == Kind::kMake || !stamp || !stamp->is_file())
    return false;
  Notebook& notebook = context_.notebook_for(name);
  const Notes& notes = notebook.notes_on(name);
  const bool seems_own = notes.size() == 1 && notes.contains(author());
  const ReplayPolicy policy = policy_for(name);
  if (replaces(change.kind) && stamp->changed > started_by_wall_ - kLargestClockError &&
      (!seems_own || notebook.is_stale())) {
    const Time began = Time::clock::now();
    notebook.refresh();
    while (policy.is_changed_behind(name) && !policy.is_replaced_ahead(name) &&
           Time::clock::now() - began < (has_writer(name) ? kTimeToClose : kTimeToOpen)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      notebook.refresh();
    }
  }
  return policy.is_replaced_ahead(name);
}

// The size first, as the note of whoever has added to it comes before that.
bool WorkerChanges::is_append_made(const Change& change) {
  const std::string& name = change.name;
  if (!has_started_again() || !may_append(change.kind) || remade_.contains(name) ||
      own_.is_taken_over(name))
    return false;
  const std::uint64_t size = fresh_stamp_of(name).value_or(FileStamp()).size;
  const auto holds = [&] {
    return policy_for(name).holds_append(name, change.kind, appends_.at(name), size);
  };
  if (size == 0 || !holds()) return false;
  context_.notebook_for(name).refresh();
  return holds();
}

std::string WorkerChanges::divert_append(const Change& change, bool can_read) {
  const std::string& name = change.name;
  note_shadow(name, shadows_.copy(name, name, can_read));
  shadows_.retire(name);  // the next append may be new
  if (!policy_for(name).has_ended_stretch()) {
    unended_.insert(&context_.notebook_for(name));
    set_in_page(offsetof(Page, has_changed), true);
  }
  return shadows_.path_of(name);
}

// It tells of no change.
void WorkerChanges::add_to_note(const std::string& name, Note note) {
  Notebook& notebook = context_.notebook_for(name);
  const auto own = notebook.notes_on(name).find(author());
  note.first = note.last =
      own != notebook.notes_on(name).end() ? own->second.first : execution_.now;
  notebook.add(name, author(), note);
  context_.flush(notebook);
}

// A replay reads what the first execution has read.
bool WorkerChanges::may_read_back(const std::string& name) const {
  const Notes& notes = context_.notebook_for(name).notes_on(name);
  const auto own = notes.find(author());
  return own == notes.end() || own->second.has_read_back || !policy_for(name).is_repeat(name) ||
         execution_.is_on_way_back;
}

void WorkerChanges::note_if_read_back(const std::string& name) {
  if (edited_blindly_.erase(name) == 0) return;
  Notebook& notebook = context_.notebook_for(name);
  const auto own = notebook.notes_on(name).find(author());
  if (own == notebook.notes_on(name).end() || own->second.has_read_back) return;
  add_to_note(name, {.has_read_back = true});
}

bool WorkerChanges::is_overtaken(const Change& change) {
  if (has_fresh_shadow(change.name)) return true;
  if (!has_started_again()) return comes_too_late(change);
  if (own_.is_taken_over(change.name)) return false;
  if (own_.is_protected(change.name)) return true;
  if (execution_.is_on_way_back) {
    if (shadows_.current(change.name) != nullptr) return true;
    if (remade_.contains(change.name) || rewritten_.contains(change.name)) return false;
    if (change.kind == Kind::kRemove && change.renamed_with.empty() &&
        is_needed_by_zarr_array(context_.run.job, change.name))
      return true;
  }
  if (missed_ && would_lack_missed_file(change)) return true;
  const Verdict verdict = informed_policy_for(change.name).verdict_on(change.name, change.kind);
  if (verdict == Verdict::kSpoilt) refuse_spoilt(change.name);
  return verdict == Verdict::kOvertaken || spares_unknown_file(change) ||
         (!policy_for(change.name).is_repeat(change.name) && comes_too_late(change));
}

// The note comes before the change, so no replay finds a file changed that has none.
void WorkerChanges::note(const Change& change, pid_t process) {
  const auto& [name, kind, renamed_with] = change;
  Notebook& notebook = context_.notebook_for(name);
  const bool is_repeat = policy_in(notebook).is_repeat(name);
  const bool has_foreign_bytes = own_.note_change(name, kind, renamed_with);
  if ((kind == Kind::kEdit || (kind == Kind::kReplace && renamed_with.empty())) &&
      (is_repeat || shadows_.current(name) != nullptr))
    watch_repeated_edit(name);
  shadows_.retire(name);
  set_in_page(offsetof(Page, has_changed), true);
  if (is_repeat && kind != Kind::kMake && (kind != Kind::kRemove || stamp_of_link(name))) {
    OpenRepeat& repeat = open_repeats_[name];
    repeat = {std::max(repeat.kind, kind), process, stamp_of_link(name)};
  }
  const bool is_in_vain = ::access(fs::path(name).parent_path().c_str(), W_OK) < 0 &&
                          errno == EROFS && ::access(name.c_str(), W_OK) < 0;
  if (!is_in_vain) renamed_with.empty() ? unsynced_.add(name) : unsynced_.add_tree(name);
  if (execution_.is_on_way_back) {
    if (kind != Kind::kRemove) note_if_remade(name);
    if (kind == Kind::kReplace) rewritten_.insert(name);
    // Or the file would be unknown to the next worker.
    if (kind != Kind::kRemove && notebook.notes_on(name).empty()) {
      notebook.add(name, author(), {.first = execution_.start, .last = execution_.start});
      return context_.flush(notebook);
    }
    if (!is_repeat || !replaces(kind)) return;
    const Moment start = policy_for(name).moment_of_changes();
    notebook.add(name, author(),
                 {.first = start,
                  .last = start,
                  .was_emptied_on_way_back = true,
                  .repeated_from = {{execution_.view, 0}}});
    return context_.flush(notebook);
  }

  if (kind == Kind::kEdit) unaltered_.try_emplace(name, stamp_of(name).value_or(FileStamp()));
  Changed& changed = changed_[name];
  const std::optional<FileStamp> found = stamp_of(name);
  const std::uint64_t size = found ? found->size : 0;
  const Moment& now = execution_.now;
  Note note{.first = now,
            .last = now,
            .least_size_found = size,
            .has_written = kind != Kind::kRemove,
            .has_altered = kind != Kind::kEdit,
            .has_appended = kind == Kind::kAppend,
            .has_versions =
                kind == Kind::kReplace && std::exchange(changed.is_replaced, true) && size > 0,
            .has_consumed = is_consuming_,
            .rests_on_observation = execution_.has_observed,
            .has_foreign_bytes = has_foreign_bytes,
            .noted_in = execution_.view};
  if (replaces(kind)) note.replaced = now;
  if (execution_.is_in_loop) note.first_in_loop = now.stretch;
  if (kind == Kind::kRemove) note.first_removal = now.stretch;
  if (!renamed_with.empty()) note.renamed_with = {renamed_with};
  if (kind == Kind::kRemove) note.renamed_to = note.renamed_with;
  if ((may_append(kind) || !notebook.notes_on(name).contains(author())) &&
      sized_.insert(name).second) {
    note.sizes_found = {{now.stretch, size}};
    note.was_found_empty = found && size == 0;
  }
  if (is_repeat) note.repeated_from = {{execution_.view, now.stretch}};
  const bool is_first = !notebook.notes_on(name).contains(author());
  notebook.add(name, author(), note);
  context_.flush(notebook);
  // Or after a power cut its rows could pass for an earlier job's.
  if (is_first && kind == Kind::kAppend) context_.sync_notebooks();
  changed.notebook = &notebook;
  changed.process = process;
  changed.is_in_loop = execution_.is_in_loop;
  if (may_append(kind)) {
    changed.has_one_writer = changed.open_appends++ == 0;
    if (changed.has_one_writer) record(name, [](const LogBook& book) { book.open(); });
    if (kind == Kind::kAppend || size > 0) unsynced_books_.add(book_of(name).path());
  }
  if (kind == Kind::kEdit && !changed.size_before_edit) changed.size_before_edit = size;
}

void WorkerChanges::tell_collect(const std::string& name) const {
  write_notice::tell_for_worker(results_pipe_.c_str(), page_.get(), name.c_str());
}

// The file is left as it is, but `--collect` takes all that a replay goes over to be written again.
void WorkerChanges::tell_of_repeat(const std::string& name,
                                   const input_socket::Request& request) const {
  if (execution_.is_on_way_back || !request.writes() || request.act == Act::kRemove ||
      request.act == Act::kSetAttribute)
    return;
  const std::optional<FileStamp> stamp = stamp_of_link(name);
  if (stamp && (!stamp->is_folder() || request.renames())) tell_collect(name);
}

// By OwnFiles, so the size that the note finds is the new one.
void WorkerChanges::note_made(const std::string& name, bool appends) {
  tell_collect(name);
  note({name, appends ? Kind::kAppend : Kind::kEdit}, asker_);
  if (!changed_.contains(name)) return;
  changed_.at(name).size_before_edit.reset();
  const std::uint64_t from = drafts_.has(name) ? drafts_.all().at(name).end : UINT64_MAX;
  record(name, [&](const LogBook& book) { book.open_after_rewriting(from); });
}

// At each boundary, a worker that holds a shadow opens it anew by its old name.
std::optional<std::string> WorkerChanges::follow_open_file(const Change& change, pid_t process) {
  if (shadows_.current(change.name) == nullptr ||
      !holders_of_files(process, redirected_).contains(shadows_.path_of(change.name)))
    return std::nullopt;
  std::vector<std::string> names = policy_for(change.name).later_names(change.name);
  if (const std::string saved = own_.later_name(change.name); !saved.empty()) names = {saved};
  if (names.empty()) return std::nullopt;
  if (names.size() > 1) refuse_unknown(change.name, is_replay());
  shadows_.retire(change.name);
  own_.visit(names.front(), Use::kContinue);
  if (drafts_.has(names.front())) return shadows_.path_of(names.front());
  note({names.front(), change.kind}, process);
  return names.front();
}

std::string WorkerChanges::change(const Change& change, int flags, pid_t process) {
  const std::string& name = change.name;
  const std::optional<FileStamp> stamp = stamp_of_link(name);
  if (stamp && !stamp->is_file() && !stamp->is_folder() && !S_ISLNK(stamp->mode)) return {};
  const bool is_too_large = change.kind == Kind::kEdit && !has_fresh_shadow(name) && stamp &&
                            stamp->size > kLargestShadowCopyBytes;
  if (const auto lost = lost_streams_.find(name);
      lost != lost_streams_.end() && (stamp ? change.kind == Kind::kReplace : lost->second))
    refuse_new_beginning(name);
  if (change.kind != Kind::kEdit) lost_streams_.erase(name);
  const bool can_read = (flags & O_ACCMODE) == O_RDWR;
  if (may_append(change.kind)) ++appends_[name];
  if (change.kind == Kind::kEdit && !can_read) edited_blindly_.insert(name);
  if (drafts_.has(name)) {
    shadows_.note(name, {.changed = execution_.now, .is_log = true});
    if (drafts_.all().at(name).edits) unshown_.insert(name);
    if (change.kind != Kind::kRemove) return shadows_.path_of(name);
    drafts_.give_up(name);
    shadows_.clear(name);
  }
  if (!is_overtaken(change)) {
    if (!is_too_large && is_append_made(change)) return divert_append(change, can_read);
    if (may_append(change.kind) && has_started_again() && !execution_.is_on_way_back &&
        checked_logs_.insert(name).second)
      require_no_half_append(name);
    if (!stamp && (flags & (O_CREAT | O_TRUNC)) == 0) {
      if (auto file = follow_open_file(change, process)) return *std::move(file);
    }
    if (change.kind != Kind::kMake || !stamp) note(change, process);
    return {};
  }
  if (is_too_large && !policy_for(name).is_outdone(name, change.kind)) {
    shadows_.retire(name);
    watch_repeated_edit(name);
    return {};
  }

  if (!execution_.is_on_way_back) own_.note_change(name, change.kind, "");
  bool is_whole = true;
  if (replaces(change.kind) || change.kind == Kind::kMake) {
    if (change.kind == Kind::kRemove || !has_fresh_shadow(name)) shadows_.clear(name);
    if (change.kind == Kind::kReplace) shadows_.copy(name, name, false);
  } else if (has_last_version(name)) {
    is_whole = shadows_.current(name)->is_whole;
  } else if (own_.is_protected(name)) {
    is_whole = own_.fill_shadow(name);
  } else {
    is_whole = shadows_.copy(
        name, name,
        can_read || (change.kind == Kind::kEdit && !is_too_large && may_read_back(name)));
    is_whole = is_whole && !policy_for(name).is_ahead(name, false);
  }
  note_shadow(name, is_whole);
  if (change.kind == Kind::kReplace || change.kind == Kind::kMake) unshown_.insert(name);
  return change.kind == Kind::kRemove ? input_socket::kDone : shadows_.path_of(name);
}

std::string WorkerChanges::rename(const std::string& from, const std::string& to, pid_t process) {
  if (from == to) return {};
  const Change removal{from, Kind::kRemove, to};
  const Change arrival{to, Kind::kReplace, from};
  const bool has_source = has_last_version(from);
  const bool keeps_source =
      has_source ||
      (is_overtaken(removal) && (policy_for(from).is_repeat(from) || own_.is_protected(from)));
  // The way back finds what supersteps have written, and takes that for an earlier job's file.
  if (is_overtaken(arrival) || (!has_source && own_.is_protected(from))) {
    if (!execution_.is_on_way_back) own_.note_change(to, Kind::kReplace, from);
    // A result that is kept from an unfinished execution now counts as this one's.
    if (missed_ && !policy_for(to).is_repeat(to)) note(arrival, process);
    note_shadow(
        to, keeps_source ? shadows_.move(from, to) && has_source : shadows_.copy(to, from, true));
    unshown_.insert(to);
    if (keeps_source) {
      note_shadow(from, true);
    } else {
      note(removal, process);
      fs::remove_all(from);
    }
    return input_socket::kDone;
  }
  if (!keeps_source) {
    note(removal, process);
    note(arrival, process);
    return {};
  }

  if (!has_source || !shadows_.current(from)->is_whole) refuse_unknown(from, is_replay());
  note(arrival, process);
  const fs::path draft =
      fs::path(to).replace_filename(fmt::format(".draft-{:x}", std::random_device()()));
  fs::copy(shadows_.path_of(from), draft,
           fs::copy_options::recursive | fs::copy_options::copy_symlinks);
  shadows_.clear(from);
  note_shadow(from, true);
  return draft;
}

// A shadow shares its bytes with no file, so a copy stands for the link.
std::string WorkerChanges::link(const std::string& from, const std::string& to, pid_t process) {
  const std::string target = change({to, Kind::kMake}, O_WRONLY | O_CREAT | O_EXCL, process);
  std::string source = look(from, target.empty());
  if (source.empty() && target.empty()) return {};
  const std::string& file = source.empty() ? from : source;
  if (!target.empty()) {
    note_shadow(to, shadows_.copy(to, file, true));
  } else if (!stamp_of(file) || stamp_of_link(to)) {
    return source;  // and the call fails as it should
  } else {
    fs::copy_file(file, to);
    tell_collect(to);
  }
  return input_socket::kDone;
}

std::string WorkerChanges::list(const std::string& folder) {
  if (has_started_again() && !execution_.is_on_way_back && !missed_) {
    missed_ = policy_for(folder).consumed_file_in(folder);
    if (missed_) set_in_page(offsetof(Page, has_changed), true);
  }
  if (std::string shadow = look(folder, false); !shadow.empty()) return shadow;
  std::set<std::string> differing;
  const std::string prefix = folder + '/';
  const auto add_from = [&](const auto& all) {
    for (auto at = all.lower_bound(prefix); at != all.end() && at->first.starts_with(prefix);
         ++at) {
      const std::string& name = at->first;
      const std::string shadow =
          name.find('/', prefix.size()) == name.npos ? look(name, false) : "";
      if (!shadow.empty() && stamp_of_link(shadow).has_value() != stamp_of_link(name).has_value())
        differing.insert(name);
    }
  };
  add_from(shadows_.all());
  add_from(own_.shown());
  return differing.empty() ? "" : shadows_.make_listing(folder, differing);
}

std::string WorkerChanges::look(const std::string& name, bool reads) {
  if (const auto shown = own_.shown().find(name); shown != own_.shown().end())
    return shown->second || !reads ? shadows_.path_of(name) : "";
  if (auto version = version_of_mate(name)) return *std::move(version);
  const Shadow* const shadow = shadows_.current(name);
  if (shadow == nullptr) return {};
  std::string path = shadows_.path_of(name);
  if (std::error_code missing; fs::is_directory(path, missing) && fs::is_directory(name, missing))
    return {};
  if (shadow->is_log) return shadow->is_whole || !reads ? path : "";
  const ReplayPolicy policy = policy_for(name);
  const bool is_fresh = has_fresh_shadow(name);
  if (!is_fresh && !policy.is_ahead(name, true)) return {};
  const bool is_last = is_fresh || !policy.has_other_change_since(name, shadow->changed);
  if (is_last && (shadow->is_whole || !reads)) return path;
  if (reads && policy.is_ahead(name, false)) refuse_unknown(name, is_replay());
  return {};
}

void WorkerChanges::close_repeats(bool is_stretch_over) {
  std::map<Notebook*, std::vector<std::string>> over;
  for (const auto& [name, repeat] : open_repeats_) {
    Notebook& notebook = context_.notebook_for(name);
    if (is_stretch_over || (notebook.is_stale() && !is_untouched(name, repeat.before) &&
                            !has_writer(name) && !is_writing(repeat.process, name)))
      over[&notebook].push_back(name);
  }
  for (const auto& [notebook, names] : over) {
    notebook->refresh();
    for (const std::string& name : names) {
      const Kind kind = open_repeats_.extract(name).mapped().kind;
      if (policy_in(*notebook).is_outdone(name, kind)) refuse_spoilt(name);
    }
  }
}

void WorkerChanges::end_append(const std::string& name, std::optional<ByteRange> bytes) {
  const auto changed = changed_.find(name);
  const std::optional<FileStamp> stamp = stamp_of(name);
  if (changed == changed_.end() || !appends_.contains(name) || !stamp) return;
  if (!changed->second.has_one_writer) bytes.reset();
  changed->second.has_one_writer = bytes && bytes->begin == bytes->end;
  if (is_writing(asker_, name) || has_child_writing(asker_, name) ||
      --changed->second.open_appends != 0)
    return;
  own_.note_append_by_seek(name);
  shared_logs_.note_append(name);
  const Moment& now = execution_.now;
  Notebook& notebook = *changed->second.notebook;
  notebook.add(
      name, author(),
      {.first = now, .last = now, .last_append = {now.stretch, appends_.at(name), stamp->size}});
  context_.flush(notebook);
  record(name, [&](const LogBook& book) { book.close(bytes); });
}

// Says so once for each opening to edit.
bool WorkerChanges::has_been_altered(const std::string& name, bool is_open) {
  const auto before = unaltered_.find(name);
  if (before == unaltered_.end()) return false;
  const bool is_altered = !stamp_of(name).value_or(FileStamp()).may_have_same_bytes(before->second);
  if (is_altered || !is_open) unaltered_.erase(before);
  return is_altered;
}

bool WorkerChanges::end_stretch(pid_t worker) {
  close_repeats(true);
  if (const auto missed = std::exchange(missed_, {});
      !std::exchange(has_kept_result_, false) && missed && !policy_for(*missed).has_ended_stretch())
    refuse_missed(*missed);
  const Moment& now = execution_.now;
  std::set<pid_t> writers;
  for (const auto& [name, changed] : changed_) writers.insert(changed.process);
  std::map<std::string, Holder> holders = holders_of_files(worker, redirected_, std::move(writers));
  std::set<std::string> held;
  for (const auto& [name, shadow] : shadows_.all()) {
    if (!drafts_.has(name) || !holders.contains(shadows_.path_of(name))) continue;
    holders[name] = Holder::kWorker;
    held.insert(name);
  }
  own_.end_stretch(held);
  require_order_of_repeated_edits(holders);
  const bool holds_one =
      std::ranges::any_of(changed_, [&](const auto& one) { return holders.contains(one.first); });
  const std::set<std::string> databases =
      holds_one ? databases_of(worker) : std::set<std::string>();
  bool holds_one_of_a_superstep = false;
  std::set<Notebook*> notebooks = std::exchange(unended_, {});
  std::vector<std::string> closed_unheard;
  for (const auto& [name, changed] : std::exchange(changed_, {})) {
    notebooks.insert(changed.notebook);
    if (changed.open_appends > 0 && holders[name] == Holder::kNobody)
      closed_unheard.push_back(name);
    Note left{.first = now, .last = now, .holder = holders[name]};
    if (const auto stamp = stamp_of_link(name)) left.size_left = stamp->size;
    if (appends_.contains(name) && left.size_left)
      left.last_append = {now.stretch, appends_.at(name), *left.size_left};
    if (changed.size_before_edit && changed.open_appends != 0) left.last_edit = now;
    holds_one_of_a_superstep |= changed.is_in_loop && left.holder == Holder::kWorker;
    if (left.holder == Holder::kNobody) own_.note_left(name, left.size_left);
    left.has_altered = has_been_altered(name, left.holder != Holder::kNobody);
    left.is_database = databases.contains(name);
    left.has_edited_within = changed.size_before_edit && left.size_left <= changed.size_before_edit;
    if (changed.notebook->notes_on(name).at(author()).last.stretch <= now.stretch)
      left.made_in = execution_.view;
    changed.notebook->add(name, author(), left);
  }
  for (Notebook* const notebook : notebooks) {
    notebook->note_end(author(), now.stretch);
    context_.flush(*notebook);
  }
  for (const std::string& name : closed_unheard)
    record(name, [](const LogBook& book) { book.close(std::nullopt); });
  shared_logs_.end_stretch([&](const std::string& name) {
    return holders[name] == Holder::kWorker || holders[shadows_.path_of(name)] == Holder::kWorker;
  });
  return holds_one_of_a_superstep;
}

// The worker has just opened anew each file of which it held a shadow.
void WorkerChanges::begin_stretch() {
  std::error_code not_empty;
  for (const std::string& name : std::views::reverse(remade_)) {
    if (informed_policy_for(name).was_removed_for_good(name)) fs::remove(name, not_empty);
  }
  remade_.clear();
  own_.begin_stretch();
  if (!drafts_.all().empty()) set_in_page(offsetof(Page, has_changed), true);
  show_shadows_to_mates();

  std::vector<std::string> spent;
  for (const auto& [name, shadow] : shadows_.all()) {
    if (has_fresh_shadow(name) || drafts_.has(name) || drafts_.passes_on_appends(name)) continue;
    const ReplayPolicy policy = policy_for(name);
    // A child may have inherited it, and never write.
    const std::string path = shadows_.path_of(name);
    if (inherited_.contains(name) && !is_untouched(path, inherited_.at(name))) refuse_child(name);
    if (!has_writer(path)) {
      // What the way back has left lacks the changes of the supersteps that it has skipped.
      const bool is_outdated =
          shadow.changed.stretch < execution_.start.stretch && policy.is_filled(name);
      if (!shadow.is_current || is_outdated || !policy.is_ahead(name, true)) spent.push_back(name);
    } else if (stamp_of(name) && policy.verdict_on(name, Kind::kEdit) != Verdict::kOvertaken) {
      inherited_.try_emplace(name, stamp_of_link(path));
    }
  }
  for (const std::string& name : spent) {
    shadows_.forget(name);
    inherited_.erase(name);
  }
  set_in_page(offsetof(Page, has_shadows), !shadows_.all().empty());
}

bool WorkerChanges::sync(pid_t worker) {
  const std::map<std::string, Holder> holders = holders_of_files(worker, redirected_);
  require_order_of_repeated_edits(holders);
  for (const auto& [name, before] : std::map(unaltered_)) {
    if (!has_been_altered(name, holders.contains(name))) continue;
    add_to_note(name, {.has_altered = true});
    unsynced_.add(name);
  }
  std::set<std::string> held;
  for (const auto& [path, holder] : holders) {
    const std::string name = shadows_.name_behind(path);
    const bool counts = holder == Holder::kWorker && (!is_draft(path) || drafts_.has(name));
    const auto stamp = counts ? stamp_of(path) : std::nullopt;
    if (!stamp || !stamp->is_file() || is_unprotected(name, context_.run.unprotected)) continue;
    unsynced_.add(name);
    held.insert(name);
  }
  try {
    saved_files_->put(execution_.now.stretch,
                      own_.save(held, held.empty() ? held : databases_of(worker)));
    unsynced_.sync(context_.watch);
  } catch (const std::system_error& error) {
    // A second sync may pass, so the replay must not trust what these files seem to hold.
    for (const std::string& name : unsynced_.names()) {
      if (context_.notebook_for(name).notes_on(name).contains(author()))
        add_to_note(name, {.has_versions = true});
    }
    throw SyncFailed(error.what());
  }
  sized_.clear();
  make_up_for_records();
  sync_notes();
  return !held.empty();
}

}  // namespace polder::changes
