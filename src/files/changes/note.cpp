#include "files/changes/note.hpp"

#include <algorithm>

namespace polder::changes {

bool precedes(const Shape& shape, Rank one, const Moment& earlier, Rank other,
              const Moment& later) {
  const auto levels =
      static_cast<std::ptrdiff_t>(std::min({index(shape.level_between(one, other)) + std::size_t{1},
                                            earlier.boundaries.size(), later.boundaries.size()}));
  return std::lexicographical_compare(earlier.boundaries.begin(),
                                      earlier.boundaries.begin() + levels, later.boundaries.begin(),
                                      later.boundaries.begin() + levels);
}

bool has_any(const Notes& notes, bool Note::*flag) {
  return std::ranges::any_of(notes, [&](const auto& one) { return one.second.*flag; });
}

void Note::add(const Note& other) {
  const auto least = [](auto one, auto another) {
    return one && another ? std::min(one, another) : std::max(one, another);
  };
  if (other.first.stretch < first.stretch) first = other.first;
  if (other.last.stretch > last.stretch) {
    last = other.last;
    size_left = other.size_left;
  } else if (other.last.stretch == last.stretch) {
    size_left = least(size_left, other.size_left);
  }
  for (const auto field : {&Note::replaced, &Note::last_edit, &Note::last_cut}) {
    const std::optional<Moment>& theirs = other.*field;
    std::optional<Moment>& own = this->*field;
    if (theirs && (!own || theirs->stretch > own->stretch)) own = theirs;
  }
  for (const auto& [stretch, size] : other.sizes_found) {
    std::uint64_t& known = sizes_found.try_emplace(stretch, size).first->second;
    known = std::min(known, size);
  }
  if (std::pair(other.streamed.view, other.streamed.number) >
      std::pair(streamed.view, streamed.number))
    streamed = other.streamed;
  tallies_at_saves.insert(other.tallies_at_saves.begin(), other.tallies_at_saves.end());
  was_emptied_on_way_back |= other.was_emptied_on_way_back;
  has_altered |= other.has_altered;
  has_foreign_bytes |= other.has_foreign_bytes;
  has_overwritten |= other.has_overwritten;
  was_found_empty |= other.was_found_empty;
  has_unheard_edits |= other.has_unheard_edits;
  is_database |= other.is_database;
  last_append = std::max(last_append, other.last_append);
  least_size_found = least(least_size_found, other.least_size_found);
  has_read_back |= other.has_read_back;
  has_appended |= other.has_appended;
  has_written |= other.has_written;
  has_edited_within |= other.has_edited_within;
  has_consumed |= other.has_consumed;
  has_versions |= other.has_versions;
  rests_on_observation |= other.rests_on_observation;
  first_in_loop = least(first_in_loop, other.first_in_loop);
  first_removal = least(first_removal, other.first_removal);
  holder = std::max(holder, other.holder);
  noted_in = std::max(noted_in, other.noted_in);
  renamed_with.insert(other.renamed_with.begin(), other.renamed_with.end());
  renamed_to.insert(other.renamed_to.begin(), other.renamed_to.end());
  made_in = std::max(made_in, other.made_in);
  for (const auto& [view, stretch] : other.repeated_from) {
    Stretch& known = repeated_from.try_emplace(view, stretch).first->second;
    known = std::min(known, stretch);
  }
}

std::optional<std::pair<Stretch, std::uint64_t>> Note::size_at(Stretch start) const {
  std::uint64_t ahead = streamed.tally;
  for (const auto& [save, tally] : tallies_at_saves) {
    if (save.second <= start) ahead = streamed.tally - tally;
  }
  if (holder == Holder::kWorker && first.stretch < start && streamed.stretch >= start &&
      ahead <= streamed.end - streamed.begin)
    return std::pair(start, streamed.end - ahead);
  const auto found = sizes_found.lower_bound(start);
  if (found == sizes_found.end()) return std::nullopt;
  return *found;
}

void NoteIndex::enter(const std::string& name, const Author& author, const Note& note) {
  notes_[name].try_emplace(author, note).first->second.add(note);
}

const Notes& NoteIndex::notes_on(const std::string& name) const {
  static const Notes none;
  const auto found = notes_.find(name);
  return found == notes_.end() ? none : found->second;
}

bool NoteIndex::any_within(const std::string& folder,
                           const std::function<bool(const Notes&)>& test) const {
  const std::string prefix = folder + '/';
  for (auto at = notes_.lower_bound(prefix); at != notes_.end() && at->first.starts_with(prefix);
       ++at) {
    if (test(at->second)) return true;
  }
  return false;
}

bool NoteIndex::has_ended(const Author& author, Stretch stretch) const {
  const Notes& ends = notes_on("");
  return ends.contains(author) && ends.at(author).last.stretch >= stretch;
}

}  // namespace polder::changes
