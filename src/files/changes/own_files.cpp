// The part of OwnFiles that lists a rank's files for its saves.
#include "files/changes/own_files.hpp"

#include <algorithm>

#include "files/changes/disk_facts.hpp"

namespace polder::changes {
namespace {

constexpr std::uint64_t kMostSavedBytes = 16 << 20;
// A file that was written once may yet get rows under its head. But it may be one of many frames.
constexpr std::uint64_t kMostBytesOfIdleFile = 64 << 10;
constexpr std::size_t kMostIdleFiles = 64;
constexpr std::size_t kMostFiles = 1024;

}  // namespace

OwnFiles::OwnFiles(const Run& run, const Execution& worker, Shadows& shadows, SavedFiles saved,
                   Hooks hooks)
    : run_(run),
      worker_(worker),
      shadows_(shadows),
      hooks_(std::move(hooks)),
      drafts_(worker.now, shadows,
              {[this](const std::string& name, bool asks_anew) {
                 if (asks_anew) hooks_.notebook_for(name).refresh();
                 return is_alone_with(name);
               },
               [this](const std::string& name) { return policy_for(name).has_ended_stretch(); },
               hooks_.note, hooks_.tell}),
      files_(std::move(saved)) {
  for (const auto& [name, file] : files_) pending_.insert(name);
}

const Notes& OwnFiles::notes_on(const std::string& name) const {
  return hooks_.notebook_for(name).notes_on(name);
}

ReplayPolicy OwnFiles::policy_for(const std::string& name) const {
  return {run_, worker_, hooks_.notebook_for(name), facts_on_disks()};
}

// Another rank may have begun the file, and handed it over.
bool OwnFiles::is_alone_with(const std::string& name) const {
  const Notes& notes = notes_on(name);
  const Moment* first = nullptr;
  for (const auto& [author, note] : notes) {
    if (author.rank == worker_.rank && (first == nullptr || note.first.stretch < first->stretch))
      first = &note.first;
  }
  return std::ranges::all_of(notes, [&](const auto& one) {
    const auto& [author, note] = one;
    if (author.rank == worker_.rank) return note.holder != Holder::kOther;
    return first != nullptr && note.holder == Holder::kNobody &&
           precedes(run_.shape, author.rank, note.last, worker_.rank, *first);
  });
}

// All names that renames have joined it with, and itself.
std::set<std::string> OwnFiles::rotated_with(const std::string& name) const {
  std::set<std::string> names{name};
  for (std::vector unvisited{name}; !unvisited.empty();) {
    const Notes& notes = notes_on(unvisited.back());
    unvisited.pop_back();
    for (const auto& [author, note] : notes) {
      if (author.rank != worker_.rank || note.last.stretch < worker_.start.stretch) continue;
      for (const std::string& other : note.renamed_with) {
        if (names.insert(other).second) unvisited.push_back(other);
      }
    }
  }
  return names;
}

bool OwnFiles::is_log(const std::string& name) const {
  return std::ranges::any_of(rotated_with(name), [&](const std::string& one) {
    return (files_.contains(one) && files_.at(one).appends) ||
           has_any(notes_on(one), &Note::has_appended);
  });
}

bool OwnFiles::note_change(const std::string& name, Kind kind, const std::string& renamed_with) {
  pending_.erase(name);
  shown_.erase(name);
  decided_.insert(name);
  const bool is_first = changed_.insert(name).second;
  const bool was_there = kind == Kind::kRemove && (files_.contains(name) || stamp_of_link(name));
  SavedFile& file = files_[name];
  const auto left = sizes_left_.extract(name);
  const bool adds = kind == Kind::kAppend || kind == Kind::kEdit;
  const std::uint64_t size = adds ? stamp_of(name).value_or(FileStamp()).size : 0;
  const Stretch now =
      worker_.is_on_way_back ? 0 : worker_.now.stretch + (worker_.is_in_loop ? 1 : 0);
  const bool is_seen_to = file.last_block && (file.is_whole() || file.goes_on);
  if (is_first || replaces(kind)) unkept_.erase(name);
  if (is_first && kind == Kind::kEdit && !is_seen_to && size > 0 && size <= kMostSavedBytes)
    unkept_[name] = size;
  file.goes_on |= kind == Kind::kAppend || (size > 0 && file.changed != now);
  file.appends |= kind == Kind::kAppend;
  file.is_edited |= kind != Kind::kAppend;
  file.is_altered |= kind != Kind::kEdit;
  file.changed = now;
  if (kind == Kind::kRemove) file.renamed_to = renamed_with;
  file.was_removed = kind == Kind::kRemove && renamed_with.empty() && was_there;
  if (const auto source = files_.find(renamed_with);
      kind == Kind::kReplace && source != files_.end()) {
    file.goes_on |= source->second.goes_on;
    file.appends |= source->second.appends;
  }
  return left && size > left.mapped();
}

void OwnFiles::note_append_by_seek(const std::string& name) {
  if (files_.contains(name)) files_.at(name).appends |= files_.at(name).goes_on;
}

void OwnFiles::note_left(const std::string& name, std::optional<std::uint64_t> size) {
  if (size && files_.contains(name) && !drafts_.has(name)) sizes_left_[name] = *size;
}

Chain OwnFiles::save(const std::set<std::string>& held, const std::set<std::string>& databases) {
  for (const std::string& name : held) {
    pending_.erase(name);
    changed_.insert(name);
    files_[name].goes_on = true;
    files_[name].changed = worker_.now.stretch;
    files_[name].is_database |= databases.contains(name);
  }
  std::vector<SavedFiles::iterator> ranking;
  for (auto at = files_.begin(); at != files_.end(); ++at) {
    // The way back may open it by its old name.
    at->second.goes_on |= held.contains(at->second.renamed_to);
    ranking.push_back(at);
  }
  std::ranges::stable_sort(ranking, std::greater(), [](const auto& at) {
    return std::pair(at->second.goes_on, at->second.changed);
  });

  std::uint64_t room = kMostSavedBytes;
  std::size_t count = 0;
  std::size_t idle = 0;
  for (const auto& at : ranking) {
    auto& [name, file] = *at;
    bool stays = count < kMostFiles && (file.goes_on || idle < kMostIdleFiles);
    if (stays && !pending_.contains(name)) {
      const std::optional<FileStamp> stamp = stamp_of_link(name);
      file.is_altered |= has_any(notes_on(name), &Note::has_altered);
      stays = (stamp ? stamp->is_file() : file.goes_on || file.was_removed) &&
              (file.is_altered || held.contains(name));
      const bool is_as_before = stamp && file.stamp && stamp->is_untouched_since(*file.stamp) &&
                                !changed_.contains(name) && !drafts_.has(name) &&
                                size_of(file.bytes) <= room;
      if (stays && !is_as_before) capture(name, file, room);
    }
    if (!stays) {
      sizes_left_.erase(name);
      pending_.erase(name);
      files_.erase(at);
      continue;
    }
    room -= std::min(room, size_of(file.bytes));
    ++count;
    idle += file.goes_on ? 0 : 1;
  }
  changed_.clear();
  return files_.empty() ? Chain() : space_of(files_);
}

void OwnFiles::capture(const std::string& name, SavedFile& file, std::uint64_t room) {
  Notebook& notebook = hooks_.notebook_for(name);
  const bool may_be_joined =
      file.appends && !file.is_shared &&
      (has_any(notes_on(name), &Note::has_foreign_bytes) ||
       (sizes_left_.contains(name) && size_on_disk(name) > sizes_left_[name]));
  if (may_be_joined || (file.goes_on && !file.last_block && notebook.is_stale()))
    notebook.refresh();
  file.is_shared = !is_alone_with(name);
  file.is_database |= is_of_sqlite(name);
  if (!file.goes_on || file.is_shared) room = std::min(room, kMostBytesOfIdleFile);
  if (!file.is_altered) room = 0;
  // The policy is replaying it, so it is ahead of this save.
  file.is_shared |= file.appends && !taken_over_.contains(name) && policy_for(name).is_repeat(name);
  if (!drafts_.has(name)) return file.capture(name, room);

  const std::string draft = shadows_.path_of(name);
  if (!drafts_.all().at(name).edits || size_on_disk(draft) > room) drafts_.publish(name);
  file.capture(draft, room);
  if (std::optional<FileStamp> stamp = stamp_of(name); stamp && file.stamp) {
    stamp->size = file.size();
    file.stamp = stamp;
  }
}

}  // namespace polder::changes
