#include "agent/changes/worker_changes.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "model/errors.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;
using input_socket::Act;
using write_notice::Page;

constexpr int kMostLinks = 40;

// With no link in it. A link to a file that was removed still names that file.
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

Kind kind_of(Act act, int flags) {
  if (act == Act::kRemove) return Kind::kRemove;
  if ((flags & O_EXCL) != 0) return Kind::kMake;
  if ((flags & O_TRUNC) != 0) return Kind::kReplace;
  return (flags & O_APPEND) != 0 ? Kind::kAppend : Kind::kEdit;
}

bool has_open(pid_t process, const std::string& name) {
  std::error_code gone;
  for (fs::directory_iterator at(fmt::format("/proc/{}/fd", process), gone), end; at != end;
       at.increment(gone)) {
    if (fs::read_symlink(*at, gone) == name) return true;
  }
  return false;
}

bool is_untouched(const std::string& name, const std::optional<FileStamp>& before) {
  const std::optional<FileStamp> now = stamp_of_link(name);
  return now && before ? now->is_untouched_since(*before) : !now && !before;
}

[[noreturn]] void refuse_spoilt(const std::string& name) {
  throw UsageError(
      fmt::format("{} may be wrong, since one pod changed it just as another's replay was writing "
                  "it again. Resume the job, which repeats both changes in their order",
                  name));
}

[[noreturn]] void refuse_unknown(const std::string& name) {
  throw UsageError(fmt::format(
      "a replay needs {} as it was, but other workers have changed it since. A file that one "
      "superstep leaves for another needs a name that no later superstep uses",
      name));
}

}  // namespace

Moment moment_in(const Page& page, const Shape& shape) {
  return {page.stretch, {page.boundaries.begin(), page.boundaries.begin() + shape.depth()}};
}

WorkerChanges::WorkerChanges(const Context& context, Execution execution, Descriptor page,
                             fs::path shadows)
    : context_(context),
      execution_(std::move(execution)),
      page_(std::move(page)),
      shadows_(std::move(shadows)) {}

Judge WorkerChanges::judge_of(const std::string& name) const {
  return {context_.run, execution_, context_.notebook_for(name)};
}

void WorkerChanges::read_page() {
  Page page;
  checked(::pread(page_.get(), &page, sizeof page, 0), "cannot read a worker's position");
  execution_.now = moment_in(page, context_.run.shape);
  execution_.is_on_way_back = page.is_way_back != 0;
  execution_.has_observed = page.has_observed != 0;
}

void WorkerChanges::set_in_page(std::size_t offset, bool value) {
  const std::uint32_t word = value ? 1 : 0;
  checked(::pwrite(page_.get(), &word, sizeof word, static_cast<off_t>(offset)),
          "cannot reach a worker's page");
}

std::string WorkerChanges::answer(const input_socket::Question& question) {
  const input_socket::Request& request = question.request;
  moves_ = std::max(moves_, request.moves);
  const bool is_at_boundary = request.act >= Act::kEndStretch;
  if (!request.writes() && !is_at_boundary && shadows_.all().empty()) return {};
  read_page();
  if (is_at_boundary) {
    request.act == Act::kEndStretch ? end_stretch() : begin_stretch();
    return {};
  }
  const std::string name = name_of(request.path.data(), request.flags);
  if (request.renames())
    return rename(name_of(request.renamed.data(), O_NOFOLLOW), name, question.process);
  if (request.writes())
    return change({name, kind_of(request.act, request.flags)}, request.flags, question.process);
  const bool is_look = looks(request.act) || request.act == Act::kSetAttribute;
  return is_look ? look(name, request.act == Act::kOpen) : "";
}

bool WorkerChanges::has_fresh_shadow(const std::string& name) const {
  const Shadow* const shadow = shadows_.current(name);
  if (shadow == nullptr) return false;
  return execution_.is_on_way_back ? shadow->moves == moves_
                                   : shadow->changed.stretch == execution_.now.stretch;
}

void WorkerChanges::note_shadow(const std::string& name, bool is_whole) {
  shadows_.note(name, {judge_of(name).moment_of_changes(), moves_, is_whole});
  set_in_page(offsetof(Page, has_shadows), true);
}

bool WorkerChanges::is_overtaken(const Change& change) {
  const auto is_start = [](const Moment& origin) { return origin.stretch == 0; };
  if (execution_.view == ViewNumber{} && std::ranges::all_of(context_.run.origins, is_start))
    return false;
  if (has_fresh_shadow(change.name)) return true;
  Notebook& notebook = context_.notebook_for(change.name);
  const Judge judge(context_.run, execution_, notebook);
  if (!notebook.is_read_since(started_) || (judge.is_repeat(change.name) && notebook.is_stale()))
    notebook.refresh();
  const Verdict verdict = judge.verdict_on(change.name, change.kind);
  if (verdict == Verdict::kSpoilt) refuse_spoilt(change.name);
  return verdict == Verdict::kOvertaken;
}

// The note comes before the change, so no replay finds a file changed that has none.
void WorkerChanges::note(const Change& change, pid_t process) {
  const auto& [name, kind, renamed_with] = change;
  Notebook& notebook = context_.notebook_for(name);
  const bool is_repeat = Judge(context_.run, execution_, notebook).is_repeat(name);
  shadows_.retire(name);
  set_in_page(offsetof(Page, has_changed), true);
  if (is_repeat && kind != Kind::kMake && (kind != Kind::kRemove || stamp_of_link(name))) {
    OpenRepeat& repeat = open_repeats_[name];
    repeat = {std::max(repeat.kind, kind), process, stamp_of_link(name)};
  }
  if (execution_.is_on_way_back) return;

  Note note{.first = execution_.now,
            .last = execution_.now,
            .has_appended = kind == Kind::kAppend,
            .has_removed = kind == Kind::kRemove};
  if (replaces(kind)) note.replaced = execution_.now;
  if (!renamed_with.empty()) note.renamed_with = {renamed_with};
  if (is_repeat) note.repeated_from = {{execution_.view, execution_.now.stretch}};
  notebook.add(name, author(), note);
  context_.flush(notebook);
  changed_[name] = &notebook;
}

std::string WorkerChanges::change(const Change& change, int flags, pid_t process) {
  const std::string& name = change.name;
  const std::optional<FileStamp> stamp = stamp_of_link(name);
  const Shadow* const shadow = shadows_.current(name);
  if (stamp && !stamp->is_file() && !stamp->is_folder() && !S_ISLNK(stamp->mode)) return {};
  const bool is_too_large = change.kind == Kind::kEdit && !has_fresh_shadow(name) && stamp &&
                            stamp->size > kLargestShadowCopyBytes;
  if (!is_overtaken(change)) {
    if (change.kind != Kind::kMake || !stamp) note(change, process);
    return {};
  }
  if (is_too_large && !judge_of(name).is_outdone(name, change.kind)) {
    shadows_.retire(name);
    return {};
  }

  bool is_whole = true;
  if (replaces(change.kind) || change.kind == Kind::kMake) {
    if (change.kind == Kind::kRemove || !has_fresh_shadow(name)) shadows_.clear(name);
    if (change.kind == Kind::kReplace) shadows_.copy(name, name, false);
  } else if (shadow && (has_fresh_shadow(name) ||
                        !judge_of(name).has_other_change_since(name, shadow->changed))) {
    is_whole = shadow->is_whole;
  } else {
    const bool can_read = (flags & O_ACCMODE) == O_RDWR;
    is_whole = shadows_.copy(name, name, can_read || (change.kind == Kind::kEdit && !is_too_large));
    is_whole = is_whole && !judge_of(name).is_ahead(name, false);
  }
  note_shadow(name, is_whole);
  return change.kind == Kind::kRemove ? input_socket::kDone : shadows_.path_of(name);
}

std::string WorkerChanges::rename(const std::string& from, const std::string& to, pid_t process) {
  if (from == to) return {};
  const Change removal{from, Kind::kRemove, to};
  const Change arrival{to, Kind::kReplace, from};
  const bool keeps_source = shadows_.current(from) != nullptr ||
                            (is_overtaken(removal) && judge_of(from).is_repeat(from));
  if (is_overtaken(arrival)) {
    note_shadow(to, keeps_source ? shadows_.move(from, to) : shadows_.copy(to, from, true));
    if (keeps_source) {
      note_shadow(from, true);
    } else {
      fs::remove_all(from);
    }
    return input_socket::kDone;
  }
  if (!keeps_source) {
    note(removal, process);
    note(arrival, process);
    return {};
  }

  const Shadow* const source = shadows_.current(from);
  if (source == nullptr || !source->is_whole) refuse_unknown(from);
  note(arrival, process);
  const fs::path draft =
      fs::path(to).replace_filename(fmt::format(".draft-{:x}", std::random_device()()));
  fs::copy(shadows_.path_of(from), draft,
           fs::copy_options::recursive | fs::copy_options::copy_symlinks);
  shadows_.clear(from);
  note_shadow(from, true);
  return draft;
}

std::string WorkerChanges::look(const std::string& name, bool reads) {
  const Shadow* const shadow = shadows_.current(name);
  if (shadow == nullptr) return {};
  std::string path = shadows_.path_of(name);
  if (std::error_code missing; fs::is_directory(path, missing) && fs::is_directory(name, missing))
    return {};
  const Judge judge = judge_of(name);
  const bool is_fresh = has_fresh_shadow(name);
  if (!is_fresh && !judge.is_ahead(name, true)) return {};
  const bool is_last = is_fresh || !judge.has_other_change_since(name, shadow->changed);
  if (is_last && (shadow->is_whole || !reads)) return path;
  if (reads && judge.is_ahead(name, false)) refuse_unknown(name);
  return {};
}

void WorkerChanges::close_repeats(bool is_stretch_over) {
  std::map<Notebook*, std::vector<std::string>> over;
  for (const auto& [name, repeat] : open_repeats_) {
    Notebook& notebook = context_.notebook_for(name);
    if (is_stretch_over || (notebook.is_stale() && !is_untouched(name, repeat.before) &&
                            !has_open(repeat.process, name)))
      over[&notebook].push_back(name);
  }
  for (const auto& [notebook, names] : over) {
    notebook->refresh();
    for (const std::string& name : names) {
      const Kind kind = open_repeats_.extract(name).mapped().kind;
      if (Judge(context_.run, execution_, *notebook).is_outdone(name, kind)) refuse_spoilt(name);
    }
  }
}

void WorkerChanges::end_stretch() {
  close_repeats(true);
  const Moment& now = execution_.now;
  std::set<Notebook*> notebooks;
  for (const auto& [name, notebook] : std::exchange(changed_, {})) {
    notebooks.insert(notebook);
    const Note& own = notebook->notes_on(name).at(author());
    if (own.made_in < execution_.view && own.last.stretch <= now.stretch)
      notebook->add(name, author(), {.first = now, .last = now, .made_in = execution_.view});
  }
  for (Notebook* const notebook : notebooks) {
    notebook->note_end(author(), now.stretch);
    context_.flush(*notebook);
  }
}

// The worker has just opened anew each file of which it held a shadow.
void WorkerChanges::begin_stretch() {
  std::vector<std::string> spent;
  for (const auto& [name, shadow] : shadows_.all()) {
    if (has_fresh_shadow(name)) continue;
    const Judge judge = judge_of(name);
    if (!shadows_.is_being_written(name)) {
      if (!shadow.is_current || !judge.is_ahead(name, true)) spent.push_back(name);
    } else if (stamp_of(name) && judge.verdict_on(name, Kind::kEdit) != Verdict::kOvertaken) {
      throw UsageError(fmt::format(
          "in a replay, a process that the program started keeps writing to {} across a boundary, "
          "and other workers change that file too. Let it end before the boundary",
          name));
    }
  }
  for (const std::string& name : spent) shadows_.forget(name);
  set_in_page(offsetof(Page, has_shadows), !shadows_.all().empty());
}

}  // namespace polder::changes
