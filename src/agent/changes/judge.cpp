#include "agent/changes/judge.hpp"

#include <algorithm>

namespace polder::changes {
namespace {

bool any(const Notes& notes, const auto& test) {
  return std::ranges::any_of(notes, [&](const auto& one) { return test(one.first, one.second); });
}

std::vector<std::string> folders_above(std::string name) {
  std::vector<std::string> folders;
  while (!name.erase(name.rfind('/')).empty()) folders.push_back(name);
  return folders;
}

// Then the notes no longer tell what the file holds.
bool was_removed_from_outside(const Notebook& notebook, const std::string& name) {
  const auto is_removed = [&](const std::string& one) {
    return any(notebook.notes_on(one),
               [](const Author&, const Note& note) { return note.has_removed; });
  };
  return !is_removed(name) && std::ranges::none_of(folders_above(name), is_removed) &&
         !stamp_of_link(name);
}

}  // namespace

Judge::Judge(const Run& run, const Execution& worker, const Notebook& notebook)
    : run_(run),
      worker_(worker),
      notebook_(notebook),
      moment_(worker.is_on_way_back ? Moment{0, std::vector<std::uint64_t>(run.shape.depth())}
                                    : worker.now) {}

bool Judge::is_mate(Rank rank) const {
  return run_.shape.pod_of(rank) == run_.shape.pod_of(worker_.rank);
}

bool Judge::is_before(const Moment& own, Rank other, const std::optional<Moment>& theirs) const {
  return theirs && precedes(run_.shape, worker_.rank, own, other, *theirs);
}

// From where the author makes its changes again. Null if it need not.
const Moment* Judge::end_of_standing(const Author& author) const {
  if (is_mate(author.rank)) return &worker_.start;
  return author.run == run_.id ? nullptr : &run_.origins.at(index(run_.shape.pod_of(author.rank)));
}

bool Judge::stands_after(const Moment& own, const Author& author,
                         const std::optional<Moment>& theirs) const {
  const Moment* const end = end_of_standing(author);
  return author.rank != worker_.rank && is_before(own, author.rank, theirs) &&
         (end == nullptr || is_before(own, author.rank, *end));
}

bool Judge::is_followed(const Notes& notes) const {
  return any(notes, [&](const Author& author, const Note& note) {
    const Moment* const end = end_of_standing(author);
    return stands_after(moment_, author, note.last) &&
           (end == nullptr || note.first.stretch < end->stretch);
  });
}

bool Judge::is_repeat(const std::string& name) const {
  if (worker_.has_observed) return false;
  const auto is_behind = [&](const Moment& origin) {
    return moment_.boundaries.front() < origin.boundaries.front();
  };
  return any(notebook_.notes_on(name), [&](const Author& author, const Note& note) {
    if (author.rank != worker_.rank) return false;
    if (worker_.is_on_way_back) return note.first.stretch < worker_.start.stretch;
    return note.last.stretch >= moment_.stretch && notebook_.has_ended(author, moment_.stretch) &&
           (author.run == run_.id || std::ranges::any_of(run_.origins, is_behind));
  });
}

// A rank that comes to another host's own disk writes its files there on its way back, whatever
// an earlier rank has left under their names.
bool Judge::is_outdone(const std::string& name, Kind kind) const {
  const Moment& own = kind == Kind::kRemove ? moment_ : worker_.now;
  return any(notebook_.notes_on(name), [&](const Author& author, const Note& note) {
    return stands_after(own, author, replaces(kind) ? note.last : note.replaced);
  });
}

// Names that a rename has joined share one fate, and so does all that is in a folder which this pod
// is yet to rename or remove. A replay cannot tell which of a shared file's appends it has made.
bool Judge::is_overtaken(const std::string& name) const {
  bool is_shared = false;
  bool is_appended_to = false;
  std::set<std::string> seen{name};
  for (std::vector unvisited{name}; !unvisited.empty();) {
    const std::string next = std::move(unvisited.back());
    unvisited.pop_back();
    const auto visit = [&](const std::string& other) {
      if (seen.insert(other).second) unvisited.push_back(other);
    };
    if (is_followed(notebook_.notes_on(next)) ||
        notebook_.any_within(next, [&](const Notes& notes) { return is_followed(notes); }))
      return true;
    for (const auto& [author, note] : notebook_.notes_on(next)) {
      is_shared |= end_of_standing(author) == nullptr;
      is_appended_to |= note.has_appended;
      std::ranges::for_each(note.renamed_with, visit);
    }
    for (const std::string& folder : folders_above(next)) {
      for (const auto& [author, note] : notebook_.notes_on(folder)) {
        if (stands_after(moment_, author, note.replaced)) return true;
        if (is_mate(author.rank) && note.replaced && note.replaced->stretch >= moment_.stretch)
          visit(folder);
      }
    }
  }
  return is_shared && is_appended_to && !worker_.is_on_way_back;
}

// Whether a replay has changed the file itself, at or before this moment, since this rank's last
// change reached it.
bool Judge::is_taken_back(const Notes& notes) const {
  const auto own = notes.find({run_.id, worker_.rank});
  if (own == notes.end()) return false;
  return any(notes, [&](const Author& author, const Note& note) {
    return author.run == run_.id && is_mate(author.rank) &&
           std::any_of(note.repeated_from.upper_bound(own->second.made_in),
                       note.repeated_from.end(),
                       [&](const auto& from) { return from.second <= moment_.stretch; });
  });
}

Verdict Judge::verdict_on(const std::string& name, Kind kind) const {
  using enum Verdict;
  const Notes& notes = notebook_.notes_on(name);
  if (notes.empty() || was_removed_from_outside(notebook_, name)) return kMakeIt;
  if (!is_repeat(name)) return is_outdone(name, kind) ? kOvertaken : kMakeIt;
  if (!is_taken_back(notes)) return is_overtaken(name) ? kOvertaken : kMakeIt;
  if (is_outdone(name, Kind::kEdit)) return kOvertaken;
  const bool was_emptied = any(notes, [&](const Author& author, const Note& note) {
    return is_mate(author.rank) && note.replaced && !note.repeated_from.empty() &&
           note.replaced->stretch >= note.repeated_from.rbegin()->second;
  });
  const bool needs_order = replaces(kind) || (kind == Kind::kAppend && was_emptied);
  return needs_order && is_followed(notes) ? kSpoilt : kMakeIt;
}

bool Judge::is_ahead(const std::string& name, bool counts_edits) const {
  const auto is_later = [&](const Author& author, const std::optional<Moment>& theirs) {
    if (author.rank == worker_.rank)
      return theirs && theirs->stretch >= worker_.now.stretch && is_repeat(name);
    return author.run == run_.id ? is_before(worker_.now, author.rank, theirs)
                                 : stands_after(worker_.now, author, theirs);
  };
  const auto is_replaced = [&](const std::string& folder) {
    return any(notebook_.notes_on(folder), [&](const Author& author, const Note& note) {
      return is_later(author, note.replaced);
    });
  };
  return std::ranges::any_of(folders_above(name), is_replaced) ||
         any(notebook_.notes_on(name), [&](const Author& author, const Note& note) {
           return is_later(author, counts_edits || note.has_appended ? note.last : note.replaced);
         });
}

bool Judge::has_other_change_since(const std::string& name, const Moment& earlier) const {
  return any(notebook_.notes_on(name), [&](const Author& author, const Note& note) {
    return author.rank != worker_.rank &&
           !precedes(run_.shape, author.rank, note.last, worker_.rank, earlier) &&
           precedes(run_.shape, author.rank, note.first, worker_.rank, worker_.now);
  });
}

}  // namespace polder::changes
