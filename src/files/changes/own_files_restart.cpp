// The part of OwnFiles that brings a rank's files back to its save.
#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "files/changes/disk_facts.hpp"
#include "files/changes/must_go_back.hpp"
#include "files/changes/own_files.hpp"
#include "model/errors.hpp"

namespace polder::changes {
namespace {

namespace fs = std::filesystem;

bool was_held(const Notes& notes) {
  return std::ranges::any_of(notes,
                             [](const auto& one) { return one.second.holder != Holder::kNobody; });
}

}  // namespace

const SavedFile* OwnFiles::pending(const std::string& name) const {
  return pending_.contains(name) ? &files_.at(name) : nullptr;
}

std::string OwnFiles::later_name(const std::string& name) const {
  const auto file = files_.find(name);
  return file != files_.end() && !file->second.stamp ? file->second.renamed_to : "";
}

// A file that the save does not list was as the first change since has found it.
std::optional<SavedFile> OwnFiles::saved_version(const std::string& name) const {
  if (pending_.contains(name)) {
    SavedFile file = files_.at(name);
    fill_from_original(name, file);
    return file;
  }
  if (decided_.contains(name)) return std::nullopt;
  std::optional<std::pair<Stretch, std::uint64_t>> found;
  for (const auto& [author, note] : notes_on(name)) {
    const auto since =
        author.rank == worker_.rank ? note.size_at(worker_.start.stretch) : std::nullopt;
    if (since && (!found || since->first < found->first)) found = since;
  }
  const std::optional<FileStamp> now = stamp_of_link(name);
  if (!found || (now && !now->is_file())) return std::nullopt;
  SavedFile file{.is_database = has_any(notes_on(name), &Note::is_database) || is_of_sqlite(name)};
  if (found->second > 0 || has_any(notes_on(name), &Note::was_found_empty)) {
    file.stamp = now.value_or(FileStamp{.mode = 0644});
    file.stamp->size = found->second;
  }
  fill_from_original(name, file);
  // Nothing tells those bytes from later ones.
  if (!file.is_whole() && (!file.is_beginning_of(name) || policy_for(name).is_emptied_again(name)))
    return std::nullopt;
  return file;
}

std::optional<Stretch> OwnFiles::last_change_of(const std::string& name) const {
  std::optional<Stretch> last;
  for (const auto& [author, note] : notes_on(name)) {
    if (author.rank == worker_.rank && note.last.stretch >= worker_.start.stretch)
      last = std::max(last.value_or(0), note.last.stretch);
  }
  return last;
}

// For a file that is too large for a save.
std::optional<std::string> OwnFiles::find_bytes(const std::string& name,
                                                const SavedFile& saved) const {
  if (saved.is_beginning_of(name)) return name;
  for (const std::string& other : rotated_with(name)) {
    if (saved.is_beginning_of(other)) return other;
  }
  return std::nullopt;
}

// Or the policy's, who follows the renames and removals of folders. But a program may clear its
// folder before its loops, and start from there again.
bool OwnFiles::is_another_ranks_business(const std::string& name) const {
  for (fs::path folder = name; (folder = folder.parent_path()).has_relative_path();) {
    for (const auto& [author, note] : hooks_.notebook_for(name).notes_on(folder)) {
      if (note.replaced &&
          !precedes(run_.shape, author.rank, *note.replaced, worker_.rank, worker_.start) &&
          (note.replaced->stretch > 0 || !note.renamed_with.empty() || !stamp_of(folder)))
        return true;
    }
  }
  return !is_alone_with(name) || std::ranges::any_of(notes_on(name), [&](const auto& one) {
    return one.first.rank != worker_.rank &&
           policy_for(name).is_made_again(one.first, one.second.last);
  });
}

// As far as the notes tell that it has grown while it was closed. Bytes beyond the last note may be
// this rank's own, unless no note can have been lost. A run that may differ takes them out anyway.
bool OwnFiles::has_foreign_bytes(const std::string& name) const {
  if (has_any(notes_on(name), &Note::has_foreign_bytes)) return true;
  for (const auto& [author, note] : std::views::reverse(notes_on(name))) {
    if (author.rank != worker_.rank) continue;
    const bool is_replayed =
        !note.repeated_from.empty() && note.repeated_from.rbegin()->first > note.made_in;
    const FileStamp now = fresh_stamp_of(name).value_or(FileStamp());
    const bool is_last = author.run == run_.id ? now.changed >= run_.joined
                                               : author.run == run_.stopped && !run_.may_differ;
    return is_last && !is_replayed && note.holder == Holder::kNobody && note.renamed_with.empty() &&
           now.size > note.size_left.value_or(UINT64_MAX);
  }
  return false;
}

Fate OwnFiles::fate_of(const std::string& name, const SavedFile& saved, Use use) const {
  const Notes& notes = notes_on(name);
  const std::optional<FileStamp> now = fresh_stamp_of(name);
  if (!(saved.is_altered || has_any(notes, &Note::has_altered)) || (now && !now->is_file()) ||
      is_another_ranks_business(name))
    return Fate::kLeft;
  const ReplayPolicy policy = policy_for(name);
  const auto edits_again = [&](const auto& one) {
    return policy.is_made_again(one.first, one.second.last_edit);
  };
  const auto is_of_replay = [](const auto& one) { return one.second.noted_in != ViewNumber{}; };
  const auto is_ahead = [&](const Moment& origin) {
    return origin.boundaries.front() > worker_.start.boundaries.front();
  };
  const bool begins_as_saved = saved.is_beginning_of(name);
  const bool appends = is_log(name);
  const Evidence found{
      .begins_as_saved = begins_as_saved,
      .is_as_saved =
          begins_as_saved && (now ? saved.stamp && now->size == saved.size() : !saved.stamp),
      .is_short = saved.stamp && (!now || now->size < saved.size()),
      .is_long = now && now->size > saved.size(),
      .is_older = saved.stamp && (!now || now->modified < saved.stamp->modified),
      .is_same_file = saved.is_same_file(name),
      .fits_a_draft = !now || now->size <= kLargestShadowCopyBytes,
      .has_saved_bytes = saved.is_whole() || (appends && find_bytes(name, saved)),
      .has_notes = !notes.empty(),
      .is_log = appends,
      .was_held = was_held(notes),
      .was_overwritten = has_any(notes, &Note::has_overwritten),
      .has_unheard_edits = has_any(notes, &Note::has_unheard_edits),
      .was_replayed = std::ranges::any_of(notes, is_of_replay),
      // And not at its end, as Fortran appends. A stream that the way back opens has its place.
      .is_written_in_place = notes.empty() || std::ranges::any_of(notes, edits_again) ||
                             worker_.is_on_way_back || shadows_.all().contains(name) ||
                             hooks_.is_held(name),
      .has_foreign_bytes = has_foreign_bytes(name),
      .was_changed = last_change_of(name).has_value(),
      .was_emptied = policy.is_emptied_again(name),
      .may_differ = run_.may_differ,
      .can_others_be_ahead =
          run_.shape.pod_count() > 1 &&
          (worker_.view != ViewNumber{} || std::ranges::any_of(run_.origins, is_ahead))};
  return changes::fate_of(saved, found, use);
}

void OwnFiles::visit(const std::string& name, Use use) {
  if (worker_.is_on_way_back) return visit_on_way_back(name, use);
  const bool is_idle = pending_.contains(name) && !files_.at(name).goes_on && !is_log(name);
  if (is_idle && use == Use::kOverwrite) {
    if (shown_.erase(name) > 0) shadows_.clear(name);
    pending_.erase(name);
    decided_.insert(name);
  } else if (!is_idle || use == Use::kContinue || (use == Use::kRead && last_change_of(name)) ||
             (notes_on(name).empty() && !stamp_of(name))) {
    take_over(name, use, use >= Use::kContinue);
  }
}

void OwnFiles::visit_files_in(const std::string& folder) {
  if (worker_.is_on_way_back) return;
  std::vector<std::string> names;
  const std::string prefix = folder + '/';
  const auto add_from = [&](const auto& all) {
    for (auto at = all.lower_bound(prefix); at != all.end() && at->first.starts_with(prefix);
         ++at) {
      if (at->first.find('/', prefix.size()) == std::string::npos) names.push_back(at->first);
    }
  };
  add_from(files_);
  add_from(hooks_.notebook_for(prefix).all());
  for (const std::string& name : names) visit(name, Use::kLook);
}

void OwnFiles::visit_on_way_back(const std::string& name, Use use) {
  if (!pending_.contains(name)) return;
  const SavedFile& saved = files_.at(name);
  // A shadow would not hold its locks.
  if (saved.is_database && !saved.appends) return take_over(name, use, true);
  if (use < Use::kContinue) return;
  // The policy goes by the notes on this disk, which may begin after the save.
  const bool is_noted = std::ranges::any_of(notes_on(name), [&](const auto& one) {
    return one.second.first.stretch < worker_.start.stretch;
  });
  // Pod-mates may read what each outer superstep writes for its inner ones.
  if (worker_.is_in_loop && is_noted && !is_log(name) && last_change_of(name)) return;
  const bool is_own = !saved.is_shared && is_alone_with(name);
  const bool is_state = saved.goes_on ? (saved.is_altered && (!is_noted || is_own)) ||
                                            fate_of(name, saved, Use::kContinue) != Fate::kLeft
                        : saved.changed > 0
                            ? !is_noted && (saved.is_whole() || saved.is_same_file(name))
                            : !is_noted && saved.is_same_file(name) && !run_.may_differ;
  if (!is_state) return;
  awaited_.insert(name);
  // A shadow takes on its file's identity, by which Fortran knows its units.
  if (saved.stamp && !stamp_of_link(name))
    ::mknod(name.c_str(), S_IFREG | (saved.stamp->mode & ALLPERMS), 0);
}

bool OwnFiles::is_protected(const std::string& name) const {
  const auto within = awaited_.lower_bound(name + '/');
  return worker_.is_on_way_back &&
         (awaited_.contains(name) || (within != awaited_.end() && within->starts_with(name + '/')));
}

bool OwnFiles::fill_shadow(const std::string& name, const SavedFile& saved) {
  if (!saved.is_whole())
    return shadows_.copy(name, name, saved.size() <= kLargestShadowCopyBytes, saved.size());
  saved.write_to(shadows_.path_of(name));
  return true;
}

bool OwnFiles::is_taken_over(const std::string& name) const {
  return taken_over_.contains(name) && is_alone_with(name);
}

// Than the saved ones. A file that is missing or older has none, so to put it back loses nothing.
bool OwnFiles::has_later_bytes(const std::string& name, const SavedFile& saved, Fate fate) const {
  const std::optional<FileStamp> now = stamp_of(name);
  if (!now || fate != Fate::kPutBack)
    return now && (fate == Fate::kAhead || fate == Fate::kEdited || fate == Fate::kInDoubt);
  return last_change_of(name) || !saved.stamp || now->modified >= saved.stamp->modified;
}

void OwnFiles::show(const std::string& name, const SavedFile& saved) {
  // A replay that has passed the making of a file does not make it. Hidden, it would keep its
  // folder from being removed.
  if (!saved.stamp && last_change_of(name).value_or(UINT64_MAX) < worker_.now.stretch)
    return void(shown_.erase(name));
  if (shown_.contains(name)) return;
  shadows_.clear(name);
  shown_[name] = !saved.stamp || fill_shadow(name, saved);
}

void OwnFiles::take_over(const std::string& name, Use use, bool is_taken_up) {
  std::optional<SavedFile> saved = saved_version(name);
  Notebook& notebook = hooks_.notebook_for(name);
  Fate fate = saved ? fate_of(name, *saved, use) : Fate::kLeft;
  if (fate != Fate::kLeft && notebook.is_stale()) {
    notebook.refresh();
    saved = saved_version(name);
    fate = saved ? fate_of(name, *saved, use) : Fate::kLeft;
  }
  if (!is_taken_up && saved && !shadows_.all().contains(name) &&
      has_later_bytes(name, *saved, fate))
    return show(name, *saved);
  // A draft goes on in the copy, which a reader may have open.
  if (shown_.erase(name) > 0 && fate != Fate::kAhead && fate != Fate::kEdited) shadows_.clear(name);
  if (!saved) return;
  if (fate == Fate::kInDoubt) throw MustGoBack(fmt::format("a replay needs {} as it was", name));
  if (fate == Fate::kLost ? use == Use::kLook : fate == Fate::kLeft && use < Use::kContinue) return;
  if (fate == Fate::kLost && use != Use::kOverwrite && !run_.accepts_incomplete_save) {
    throw UsageError(fmt::format(
        "'{}' had {} bytes at the save that this worker starts from, which is too many for a save "
        "to hold, and this host lacks them. Put the newer file back and resume. To go on at its "
        "end, resume with --accept-incomplete-save",
        name, saved->size()));
  }
  pending_.erase(name);
  decided_.insert(name);
  if (fate == Fate::kLeft || fate == Fate::kLost) return;
  if (!saved->is_shared) taken_over_.insert(name);

  // Each name of a rotation may hold the bytes of the one before it.
  std::set<std::string> targets;
  std::set<std::string> sources;
  for (const auto& [author, note] : notes_on(name)) {
    if (author.rank != worker_.rank || note.last.stretch < worker_.start.stretch) continue;
    for (const std::string& other : note.renamed_with)
      (note.renamed_to.contains(other) ? targets : sources).insert(other);
  }
  if (!is_log(name)) targets = sources = {};
  for (const std::string& source : sources) take_over(source, Use::kLook, is_taken_up);
  restore(name, *saved, fate);
  for (const std::string& target : targets) take_over(target, Use::kLook, is_taken_up);
}

void OwnFiles::restore(const std::string& name, const SavedFile& saved, Fate fate) {
  const std::string shadow = shadows_.path_of(name);
  const std::uint64_t size = size_on_disk(name);
  const bool appends = is_log(name);
  const bool is_exact = !run_.may_differ && !notes_on(name).empty();
  if (!has_finished_ && (fate == Fate::kEdited ||
                         (fate == Fate::kAhead && is_exact && size <= kLargestShadowCopyBytes))) {
    saved.stamp ? void(fill_shadow(name, saved)) : shadows_.clear(name);
    files_[name].goes_on = files_[name].is_altered = true;
    files_[name].appends |= appends;
    return drafts_.begin(name, {saved.size(), size, last_change_of(name).value_or(0), appends,
                                fate == Fate::kEdited});
  }
  if (fate != Fate::kAsSaved) {
    const Notes& notes = notes_on(name);
    const bool may_be_log = appends || (size > saved.size() && (notes.empty() || was_held(notes)) &&
                                        !has_any(notes, &Note::has_overwritten));
    // What this rank has rotated or edited since the save, it writes again.
    const bool is_own_doing =
        fate != Fate::kAhead &&
        (policy_for(name).is_emptied_again(name) ||
         (!may_be_log && (last_change_of(name) || shadows_.all().contains(name))));
    const std::uint64_t kept_from = saved.is_beginning_of(name) ? saved.size() : 0;
    const std::string staged = shadow + ".saved";
    if (saved.stamp && saved.is_whole()) saved.write_to(staged);
    make_like(name, saved.is_whole() ? staged : find_bytes(name, saved).value_or(name),
              saved.size(), saved.stamp.value_or(FileStamp()).mode,
              is_own_doing ? std::nullopt : std::optional(kept_from));
    fs::remove(staged);
    hooks_.note(name, appends);
  }
  if (appends && shadows_.all().contains(name)) drafts_.pass_on_appends(name);
}

void OwnFiles::begin_stretch() {
  drafts_.begin_stretch();
  if (worker_.is_on_way_back) return;
  for (const std::string& name : std::exchange(awaited_, {})) take_over(name, Use::kLook, true);
}

}  // namespace polder::changes
