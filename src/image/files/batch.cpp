#include "image/files/batch.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <ranges>

#include "image/files/command.hpp"
#include "model/codec.hpp"
#include "polder/error.hpp"

namespace polder::image {
namespace {

using Do = Change::Kind;
using enum Note::Kind;

Note note_of_append(Note::Kind kind, const Change& change, const Place& place) {
  return {.kind = kind,
          .path = place.path,
          .size = change.text.size(),
          .number = short_digest(change.text)};
}

}  // namespace

Batch::Batch(Notebooks& books, UndoLog& undo, std::span<const Change> changes)
    : books_(books), undo_(undo) {
  if (!books.are_kept()) return;
  for (const Change& change : changes) {
    if (places_.contains(change.path)) continue;
    add_place(change.path, books.open(books.real_path_of(change)));
    if (change.kind == Do::kRename)
      add_place(change.text, books.open(real_path(change.text, false)));
    // Hosts may share any of them, and not their starting folder.
    if (change.kind == Do::kCommand) all_.merge(books.reachable());
  }
  for (const auto& [identity, book] : written_) read_earlier_notes(*book);
}

void Batch::add_place(const std::string& path, Place place) {
  written_.emplace(place.book->identity(), place.book);
  all_.insert(place.all.begin(), place.all.end());
  places_.emplace(path, std::move(place));
}

void Batch::read_earlier_notes(Notebook& book) {
  const Moment now = books_.author().now();
  for (const Note& note : std::views::reverse(book.own())) {
    if (note.kind != kBegun && note.kind != kDone) continue;
    if (note.moment < now) return;
    if (!furthest_ || note.moment > furthest_->first.moment) furthest_ = {note, book.folder()};
    if (note.moment > now) continue;
    begun_.insert(book.identity());
    if (note.kind == kDone && !note.is_forgotten)
      receipts_[book.identity()] = decode<Receipt>(note.text);
  }
}

Stamp Batch::stamp_of(const Change& change) const {
  return books_.are_kept() ? books_.stamp_for(place_of(change.path)) : Stamp();
}

bool Batch::was_begun(const Change& change) const {
  return !begun_.empty() && begun_.contains(place_of(change.path).book->identity());
}

const Receipt* Batch::earlier_receipt(const Change& change) const {
  if (receipts_.empty()) return nullptr;
  const auto found = receipts_.find(place_of(change.path).book->identity());
  return found != receipts_.end() ? &found->second : nullptr;
}

// Such a change is alone in its batch. Of those that have succeeded on this name, the last counts.
// Of ranks that are all in doubt, the first wins that had found the name as it needed it.
bool Batch::is_won_by_another(const Change& change) const {
  const Place& place = place_of(change.path);
  std::vector<Note> notes = place.book->of_others();
  const std::size_t of_others = notes.size();
  notes.insert(notes.end(), place.book->own().begin(), place.book->own().end());
  const bool takes_name = change.kind == Do::kRemove || change.kind == Do::kRename;
  const auto is_alike = [&](const Note& note) { return (note.kind != kAbsent) == takes_name; };
  const auto is_own = [&](const Note& note) { return &note >= notes.data() + of_others; };
  const Moment now = books_.author().now();
  bool has_had_a_chance = false;
  bool has_rival = false;
  const Note* last = nullptr;
  const Note* attempt = nullptr;  // the first of a batch, which its replays go on with
  const Note* previous = nullptr;
  for (const Note& note : notes) {
    if (previous != nullptr &&
        (note.moment != previous->moment || is_own(note) != is_own(*previous) ||
         (!is_own(note) && note.place_in_file <= previous->place_in_file)))
      attempt = nullptr;
    previous = &note;
    if (note.is_forgotten || note.moment.of_job != now.of_job) continue;
    if (attempt == nullptr && note.is_step_back() && !note.is_of_content() && note.kind != kMode &&
        note.path == place.path) {
      attempt = &note;
      has_rival |= is_alike(note) && !is_own(note);
      has_had_a_chance |= is_alike(note) && is_own(note) && note.moment == now;
    }
    if (note.kind != kDone || attempt == nullptr || decode<Receipt>(note.text).back().result < 0)
      continue;
    if (last == nullptr || attempt->turn > last->turn) last = attempt;
  }
  return (has_rival && !has_had_a_chance) || (last != nullptr && !is_own(*last) && is_alike(*last));
}

void Batch::doubt_given_files() {
  for (const auto& [identity, book] : written_) {
    if (!books_.is_traced(identity) || std::ranges::count(book->own(), kGiven, &Note::kind) > 0)
      begun_.insert(identity);
  }
}

void Batch::require_no_later_batch(bool is_replaying) const {
  if (!furthest_ || (is_replaying && furthest_->first.moment == books_.author().now())) return;
  // This process was frozen, and its successor has gone on.
  if (furthest_->first.run == books_.author().run) ::kill(::getpid(), SIGKILL);
  throw UsageError(fmt::format(
      "the program's files in {} are newer than all that the job's own disks know of, as after "
      "restoring a backup. Resume with --accept-changed-inputs, which puts them back to the save",
      furthest_->second));
}

void Batch::begin(std::span<const Change> changes) {
  for (const Change& change : changes) watch_notebooks(change);
  for (const Change& change : changes) {
    const bool appends = change.kind == Do::kAppend;
    const bool is_of_names = !change.is_of_content() && change.kind != Do::kCommand;
    if (!(appends || is_of_names) || !was_begun(change)) continue;
    if (!doubt_) doubt_.emplace(all_);
    if (appends) doubt_->require();
  }
  for (const auto& [identity, book] : written_) {
    if (!doubt_) at_work_.push_back(book->begin_work());
    book->add({kBegun});
  }
  if (!books_.are_kept()) return;
  for (const Change& change : changes) note_before(change);
  undo_.sync(all_);
  if (std::ranges::count(changes, Do::kCommand, &Change::kind) > 0) return;  // never made twice
  for (const auto& [identity, book] : written_) changing_.push_back(book->begin_changes());
}

void Batch::die_if_replaced() const {
  for (const auto& [identity, book] : written_) book->die_if_replaced();
}

void Batch::note_before(const Change& change) {
  const Place& place = place_of(change.path);
  undo_.note_before(change, place);
  if (change.kind == Do::kAppend) place.book->add(note_of_append(kAppending, change, place));
  if (change.kind == Do::kRename) undo_.note_renaming(place, place_of(change.text));
  if (change.kind != Do::kCommand) return;
  at_work_.clear();  // it may take hours
  for (const auto& [identity, book] : all_)
    book->add({.kind = kCommand,
               .number = identity_of(book->file("")),
               .text = change.text,
               .kept = name_of_ticket(books_.author())});
}

void Batch::note_gone(std::uint64_t notebook) {
  NotebookSet witnesses = written_;
  if (const auto home = books_.open_home()) witnesses.emplace(home->identity(), home);
  for (const auto& [identity, book] : witnesses) book->add({.kind = kGone, .number = notebook});
  all_.merge(witnesses);
}

// A folder may take a notebook with it, and a replay must not then think that it is on a new disk.
void Batch::watch_notebooks(const Change& change) {
  const bool is_command = change.kind == Do::kCommand;
  const bool takes_name = change.kind == Do::kRename || change.kind == Do::kRemove;
  if (!books_.are_kept() || !(is_command || takes_name)) return;
  const std::string& path = place_of(change.path).path;
  if (!is_command && !S_ISDIR(status_of(path, false).mode)) return;
  books_.find(path + "/.");
  for (const auto& [identity, book] : books_.reachable()) {
    if (!is_command && !is_within(book->folder(), path)) continue;
    if (!is_command) note_gone(identity);
    watched_.emplace_back(book, open_unseen(book->folder()));
  }
}

void Batch::note_landing(const Change& append, std::uint64_t offset) {
  if (!books_.are_kept()) return;
  Note note = note_of_append(kLanded, append, place_of(append.path));
  note.offset = offset;
  landings_.push_back(note);
  place_of(append.path).book->add(std::move(note));
}

// All ranks that can have appended since this one looked at the file are in its superstep of the
// job. Its pod-mates are in its superstep of the pod.
std::vector<Note> Batch::appends_beside(const Change& append) const {
  const Place& place = place_of(append.path);
  const Author& author = books_.author();
  std::vector<Note> notes = landings_;
  for (const auto& [identity, book] : place.all) {
    std::ranges::copy_if(book->of_others(), std::back_inserter(notes), [&](const Note& note) {
      return (note.kind == kLanded || note.kind == kAppending) &&
             (note.pod == author.pod ? note.moment == author.now()
                                     : note.moment.of_job == author.now().of_job);
    });
  }
  std::ranges::copy_if(place.book->own(), std::back_inserter(notes), [&](const Note& note) {
    return note.kind == kAppending && note.moment == author.now();
  });
  std::erase_if(notes, [&](const Note& note) { return note.path != place.path; });
  return notes;
}

void Batch::end(const Receipt& receipt) {
  undo_.note_changes_made();
  for (const auto& [book, folder] : watched_) {
    if (book->is_in_place()) continue;
    written_.erase(book->identity());
    all_.erase(book->identity());
    note_gone(book->identity());
    const std::string now = real_path(path_of(folder));
    for (const auto& [identity, witness] : written_) witness->refer_to(now);
  }
  for (const auto& [identity, book] : written_)
    book->add({.kind = kDone, .text = encode(receipt).header, .since = books_.author().start});
  for (const auto& [identity, book] : all_) book->sync();
  at_work_.clear();
  doubt_.reset();
}

}  // namespace polder::image
