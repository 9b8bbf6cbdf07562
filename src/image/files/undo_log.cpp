#include "image/files/undo_log.hpp"

#include <fmt/core.h>

#include <limits>

#include "os/files/files.hpp"

namespace polder::image {
namespace {

using Do = Change::Kind;
using enum Note::Kind;

std::string new_kept_name() { return fmt::format("{:016x}.kept", draw_identity()); }

}  // namespace

void UndoLog::note_before(const Change& change, const Place& place) {
  if (created_.contains(place.path)) return;
  switch (change.kind) {
    case Do::kAppend:
      return note_overwriting(change, place, 0, 0);
    case Do::kWrite:
      return note_overwriting(change, place, change.number, change.number + change.text.size());
    case Do::kResize:
      return note_overwriting(change, place, change.number,
                              std::numeric_limits<std::uint64_t>::max());
    case Do::kSetMode:
      return place.book->add(
          {.kind = kMode, .path = place.path, .number = status_of(place.path).mode});
    case Do::kRemove:
      return note_loss_of_name(place);
    case Do::kSync:
    case Do::kRename:
    case Do::kCommand:
      return;
    default:
      if (change.has_descriptor() || status_of(place.path, false).exists()) return;
      place.book->add({kAbsent, place.path});
      if (change.kind != Do::kLink) created_[place.path] = place.book->identity();
  }
}

void UndoLog::note_overwriting(const Change& change, const Place& place, std::uint64_t start,
                               std::uint64_t end) {
  const std::string target = change.target();
  const FileStatus now = fresh_status_of(target);
  if (!now.exists() || (change.has_descriptor() && links_of(change.file->real) == 0)) return;
  const std::uint64_t identity = identity_of(target);
  const auto [file, is_first] = files_.try_emplace({place.book->identity(), identity});
  auto& unkept = file->second.unkept;
  if (is_first) {
    place.book->add(
        {.kind = kSize, .path = place.path, .size = now.size, .text = std::to_string(identity)});
    unkept[now.size] = 0;
  }
  for (auto range = unkept.upper_bound(start); range != unkept.end() && range->second < end;) {
    const auto [last, first] = *range;
    keep_bytes(target, place, std::max(first, start), std::min({last, end, now.size}));
    range = unkept.erase(range);
    if (first < start) unkept[start] = first;
    if (end < last) unkept[last] = end;
  }
}

// The job goes on without what cannot be kept, as on a full disk. Few resumes need it, and those
// are refused.
void UndoLog::keep_bytes(const std::string& file, const Place& place, std::uint64_t start,
                         std::uint64_t end) {
  if (start >= end) return;
  const std::string& name =
      kept_bytes_.try_emplace(place.book->identity(), new_kept_name()).first->second;
  const Descriptor kept = create_unseen(place.book->file(name));
  const auto offset = static_cast<std::uint64_t>(::lseek(kept.get(), 0, SEEK_END));
  const bool has_failed =
      copy_range(open_despite_mode(file, O_RDONLY), start, kept, offset, end - start) < 0;
  if (has_failed) checked(::ftruncate(kept.get(), offset), place.book->file(name));
  place.book->add({.kind = kBytes,
                   .path = place.path,
                   .offset = start,
                   .size = ::lseek(kept.get(), 0, SEEK_END) - offset,
                   .number = offset,
                   .text = std::to_string(identity_of(file)),
                   .kept = name,
                   .is_forgotten = has_failed});
}

void UndoLog::note_loss_of_name(const Place& place) {
  Notebook& book = *place.book;
  const FileStatus now = status_of(place.path, false);
  if (!now.exists()) return book.add({kAbsent, place.path});
  Note note{kName, place.path};
  if (S_ISDIR(now.mode)) {
    // To the program, a folder that has only what it is not shown is empty.
    const auto entries = [&] {
      return ::access(place.path.c_str(), R_OK) == 0 ? list_directory(place.path)
                                                     : std::vector<std::filesystem::path>();
    };
    for (const std::filesystem::path& entry : entries()) {
      const std::string name = entry.filename();
      if (name.starts_with(fmt::format("{}taken-", kUndoPrefix)))
        rename_durably(entry, fmt::format("{}/{}-{}", book.folder(), name, now.inode));
    }
    note = {
        .kind = kName, .path = books_.author().notebook_in(place.path), .kept = new_kept_name()};
    if (entries() == std::vector<std::filesystem::path>{note.path}) {
      std::filesystem::rename(note.path, book.file(note.kept));
      book.add(note);
    }
    return book.add({.kind = kFolder, .path = place.path, .number = now.mode});
  }
  const auto file = files_.find({book.identity(), identity_of(place.path, false)});
  if (file == files_.end() || !file->second.is_new) {
    note.kept = new_kept_name();
    note.is_forgotten = link_unseen(place.path, book.file(note.kept)) < 0 && errno != ENOENT;
  }
  book.add(note);
}

void UndoLog::note_renaming(const Place& from, const Place& to) {
  if (from.path == to.path) return;
  note_loss_of_name(to);
  const Note moved{.kind = kMoved, .path = from.path, .text = to.path};
  to.book->add(moved);
  if (from.book == to.book) return;
  from.book->add(moved);
  from.book->refer_to(to.book->folder());
  to.book->refer_to(from.book->folder());
}

// A rank takes its turn after it has looked at the files, and before it changes them. So of ranks
// that change a file at once, the one with the first turn saw it unchanged.
void UndoLog::sync(const NotebookSet& books) {
  for (const auto& [identity, name] : std::exchange(kept_bytes_, {}))
    sync_path(books.at(identity)->file(name));
  std::uint64_t turn = 0;
  if (std::ranges::any_of(books, [](const auto& one) { return one.second->has_new_step_back(); })) {
    for (const auto& [identity, book] : books) turn = std::max(turn, book->last_turn() + 1);
    for (const auto& [identity, book] : books) book->take_turn(turn);
  }
  for (const auto& [identity, book] : books) book->sync(turn);
}

void UndoLog::note_changes_made() {
  for (const auto& [path, book] : std::exchange(created_, {})) {
    if (const std::uint64_t identity = identity_of(path, false))
      files_[{book, identity}] = {.is_new = true};
  }
}

}  // namespace polder::image
