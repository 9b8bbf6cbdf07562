#include "files/changes/replay_policy.hpp"

#include <algorithm>
#include <ranges>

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
bool was_removed_from_outside(const NoteIndex& notebook, const FileFacts& files,
                              const std::string& name) {
  const auto is_removed = [&](const std::string& one) {
    return any(notebook.notes_on(one),
               [](const Author&, const Note& note) { return note.first_removal.has_value(); });
  };
  return !is_removed(name) && std::ranges::none_of(folders_above(name), is_removed) &&
         !files.at(name);
}

bool is_held_by(const Notes& notes, Holder holder) {
  return any(notes, [&](const Author&, const Note& note) { return note.holder == holder; });
}

bool any_on_or_within(const NoteIndex& notebook, const std::string& name, const auto& test) {
  const auto has_one = [&](const Notes& notes) { return any(notes, test); };
  return has_one(notebook.notes_on(name)) || notebook.any_within(name, has_one);
}

}  // namespace

ReplayPolicy::ReplayPolicy(const Run& run, const Execution& worker, const NoteIndex& notebook,
                           const FileFacts& files)
    : run_(run),
      worker_(worker),
      notebook_(notebook),
      files_(files),
      moment_(worker.is_on_way_back ? Moment{0, std::vector<std::uint64_t>(run.shape.depth())}
                                    : worker.now) {}

bool ReplayPolicy::is_mate(Rank rank) const {
  return run_.shape.pod_of(rank) == run_.shape.pod_of(worker_.rank);
}

bool ReplayPolicy::is_before(const Moment& own, Rank other,
                             const std::optional<Moment>& theirs) const {
  return theirs && precedes(run_.shape, worker_.rank, own, other, *theirs);
}

// From where the author makes its changes again. Null if it need not.
const Moment* ReplayPolicy::end_of_standing(const Author& author) const {
  if (is_mate(author.rank)) return &worker_.start;
  return author.run == run_.id ? nullptr : &run_.origins.at(index(run_.shape.pod_of(author.rank)));
}

bool ReplayPolicy::stands_after(const Moment& own, const Author& author,
                                const std::optional<Moment>& theirs) const {
  const Moment* const end = end_of_standing(author);
  return author.rank != worker_.rank && is_before(own, author.rank, theirs) &&
         (end == nullptr || is_before(own, author.rank, *end));
}

bool ReplayPolicy::is_followed(const Notes& notes) const {
  return any(notes, [&](const Author& author, const Note& note) {
    return stands_after(moment_, author, note.last) && begins_with_standing_change(author, note);
  });
}

bool ReplayPolicy::begins_with_standing_change(const Author& author, const Note& note) const {
  const Moment* const end = end_of_standing(author);
  return end == nullptr || note.first.boundaries < end->boundaries;
}

bool ReplayPolicy::has_ended_stretch() const {
  return !worker_.has_observed &&
         (worker_.is_on_way_back || notebook_.has_ended({run_.id, worker_.rank}, moment_.stretch));
}

bool ReplayPolicy::is_repeat(const std::string& name) const {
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
bool ReplayPolicy::is_outdone(const std::string& name, Kind kind) const {
  const Moment& own = kind == Kind::kRemove ? moment_ : worker_.now;
  return any(notebook_.notes_on(name), [&](const Author& author, const Note& note) {
    return stands_after(own, author, replaces(kind) ? note.last : note.replaced);
  });
}

// A database orders its writers itself, by locks.
bool ReplayPolicy::may_undo_unheard(const std::string& name, const Moment& opened) const {
  const Notes& notes = notebook_.notes_on(name);
  const bool is_unheard = any(notes, [&](const Author& author, const Note& note) {
    return author.rank == worker_.rank && note.has_unheard_edits;
  });
  const auto may_be_later = [&](const Author& author, const Note& note) {
    return !is_mate(author.rank) && (is_unheard || note.has_unheard_edits) &&
           (note.holder != Holder::kNobody || stands_after(opened, author, note.last));
  };
  return any(notes, may_be_later) && !files_.is_database(name);
}

bool ReplayPolicy::rests_on_lost_value(const std::string& name, std::uint64_t appends) const {
  const Notes& notes = notebook_.notes_on(name);
  const Stretch now = worker_.now.stretch;
  return any(notes, [&](const Author& author, const Note& note) {
    const bool has_added_here = author.rank == worker_.rank && note.last_append.stretch == now &&
                                note.last_append.number > appends;
    const auto is_of_another = [&](const Author& other, const Note& theirs) {
      return other.rank != author.rank && theirs.has_written;
    };
    // Within a run, no value leaves its pod before it is safe from one crash.
    const bool may_be_trusted = author.run == run_.id
                                    ? is_mate(author.rank) && note.noted_in < worker_.view
                                    : !run_.may_differ;
    const bool is_beyond = is_mate(author.rank) ? note.last.stretch > now
                                                : is_before(worker_.now, author.rank, note.last);
    const bool has_added = note.has_appended || note.last_edit ||
                           (author.run != run_.id && note.last_append.number > 0);
    return may_be_trusted && (has_added_here || (has_added && is_beyond)) &&
           any(notes, is_of_another);
  });
}

// Names that a rename has joined share one fate, and so does all that is in a folder which this pod
// is yet to rename or remove. A replay cannot tell which of a shared file's appends it has made,
// nor write again what other pods had put into a file that it has since renamed or removed.
bool ReplayPolicy::is_overtaken(const std::string& name, Kind kind) const {
  const auto is_of_other_pod = [&](const Author& author, const Note& note) {
    return !is_mate(author.rank) && note.has_written && begins_with_standing_change(author, note);
  };
  const auto carries_off = [&](const Author& author, const Note& note) {
    return is_mate(author.rank) && author.run == run_.id && note.first_removal &&
           note.replaced.value().stretch >= worker_.now.stretch &&
           notebook_.has_ended(author, std::max(*note.first_removal, worker_.now.stretch));
  };
  const auto has_standing_write = [&](const Notes& notes) {
    return any(notes, [&](const Author& author, const Note& note) {
      return note.has_written && begins_with_standing_change(author, note);
    });
  };
  bool is_shared = false;
  // Fortran appends by a seek to the end.
  bool is_appended_to =
      kind == Kind::kEdit && !any(notebook_.notes_on(name), [](const Author&, const Note& note) {
        return note.has_edited_within;
      });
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
    if (any(notebook_.notes_on(next), carries_off) &&
        (any_on_or_within(notebook_, next, is_of_other_pod) ||
         notebook_.any_within(next, has_standing_write)))
      return true;
    for (const auto& [author, note] : notebook_.notes_on(next)) {
      is_shared |= is_of_other_pod(author, note);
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
  return is_shared && is_appended_to;
}

// A power cut can leave a file shorter than any change has. But the note of a change after the save
// may outlive its bytes, and says nothing of those that were synced.
bool ReplayPolicy::is_intact(const Notes& notes, const std::string& name) const {
  const std::optional<Found> file = files_.at(name);
  return file && any(notes, [&](const Author& author, const Note& note) {
           const Moment* const end = end_of_standing(author);
           const bool is_beyond_save = end != nullptr && note.last.boundaries >= end->boundaries;
           return note.has_written &&
                  (!file->is_file || note.holder != Holder::kNobody ||
                   note.size_left.value_or(0) <= file->size || (is_beyond_save && file->size > 0));
         });
}

bool ReplayPolicy::is_filled(const std::string& name) const {
  const Stretch start = worker_.start.stretch;
  return any_on_or_within(notebook_, name, [&](const Author& author, const Note& note) {
    return is_mate(author.rank) && note.has_written &&
           (note.first_in_loop.value_or(start) < start || note.holder == Holder::kWorker);
  });
}

// gfortran opens to edit by default, and cuts the file off behind what it writes.
bool ReplayPolicy::keeps_from_edit(const std::string& name) const {
  const Notes& notes = notebook_.notes_on(name);
  // Pod-mates may read what each outer superstep writes for its inner ones.
  const auto is_written_again = [&](const Author& author, const Note& note) {
    return worker_.is_in_loop && is_mate(author.rank) && note.holder == Holder::kNobody &&
           (is_made_again(author, note.last_edit) || is_made_again(author, note.replaced));
  };
  return any(notes, [](const Author&, const Note& note) { return note.has_altered; }) &&
         is_filled(name) && is_intact(notes, name) && !is_held_by(notes, Holder::kOther) &&
         !any(notes, is_written_again) && !files_.is_database(name) &&
         !any(notes, [](const Author&, const Note& note) { return note.is_database; });
}

// For the way back: whether the change would destroy what supersteps before the save have written,
// or merely make a file anew that others may be reading.
bool ReplayPolicy::is_saved(const std::string& name, Kind kind) const {
  const Notes& notes = notebook_.notes_on(name);
  const auto is_held = [&](const std::string& one) {
    return is_held_by(notebook_.notes_on(one), Holder::kWorker);
  };
  const auto is_held_under_new_name = [&](const Author&, const Note& note) {
    return note.first_removal && !note.renamed_with.empty() &&
           (is_held(name) || std::ranges::any_of(note.renamed_with, is_held));
  };
  if (!files_.at(name)) return any(notes, is_held_under_new_name);
  if (kind == Kind::kEdit) return keeps_from_edit(name);
  if (!replaces(kind) || !is_intact(notes, name) || is_held_by(notes, Holder::kOther)) return false;

  const Stretch start = worker_.start.stretch;
  const bool is_replaced_again = any(notes, [&](const Author& author, const Note& note) {
    return is_mate(author.rank) && note.replaced && note.replaced->stretch >= start;
  });
  // Pod-mates may read what each outer superstep writes for its inner ones.
  if (is_replaced_again && worker_.is_in_loop && kind == Kind::kReplace) return false;
  const auto has_versions = [](const Author&, const Note& note) { return note.has_versions; };
  return is_filled(name) || !(is_replaced_again || run_.may_differ || any(notes, has_versions));
}

// For a replay: whether this was the file's last change, so that all readers find it right as it
// is. A removal counts if it made way for a folder's rename.
bool ReplayPolicy::is_still_shown(const std::string& name, Kind kind) const {
  const Notes& notes = notebook_.notes_on(name);
  const auto found = notes.find({run_.id, worker_.rank});
  const std::optional<Found> file = files_.at(name);
  if (found == notes.end() || !file || !replaces(kind)) return false;
  const Note& own = found->second;
  if (kind == Kind::kRemove && (!file->is_folder || own.renamed_with.empty())) return false;
  // A pod-mate that has moved to this disk writes its earlier versions here for the first time.
  const auto is_later = [&](const Author& author, const Note& note) {
    return author.run == run_.id && is_mate(author.rank) &&
           (note.last.stretch > moment_.stretch || note.made_in > own.made_in);
  };
  return own.size_left && (file->is_folder || file->size == own.size_left) &&
         own.holder == Holder::kNobody && !own.has_versions && !own.rests_on_observation &&
         !any_on_or_within(notebook_, name, is_later);
}

// For a name of which the worker has no note, because another was the first to make it, or because
// it is random, or came with a renamed folder.
bool ReplayPolicy::shares_fate_of_folder(const std::string& name, Kind kind) const {
  if (kind == Kind::kMake && !files_.at(name) && is_ahead(name, false))
    return is_overtaken(name, kind);
  const std::vector<std::string> folders = folders_above(name);
  if (folders.empty() || !has_ended_stretch()) return false;
  if (!files_.leads_anywhere(folders.front())) return is_overtaken(name, kind);
  return kind == Kind::kRemove && std::ranges::any_of(folders, [&](const std::string& folder) {
           const auto has_come_by_rename = [](const Author&, const Note& note) {
             return note.size_left && !note.renamed_with.empty();
           };
           return any(notebook_.notes_on(folder), has_come_by_rename) && is_repeat(folder) &&
                  verdict_on(folder, kind) == Verdict::kOvertaken;
         });
}

// Whether a replay has changed the file itself, at or before this moment, since this rank's last
// change reached it.
bool ReplayPolicy::is_taken_back(const Notes& notes) const {
  const auto own = notes.find({run_.id, worker_.rank});
  if (own == notes.end()) return false;
  return any(notes, [&](const Author& author, const Note& note) {
    return author.run == run_.id && is_mate(author.rank) &&
           std::any_of(note.repeated_from.upper_bound(own->second.made_in),
                       note.repeated_from.end(),
                       [&](const auto& from) { return from.second <= moment_.stretch; });
  });
}

Verdict ReplayPolicy::verdict_on(const std::string& name, Kind kind) const {
  using enum Verdict;
  const Notes& notes = notebook_.notes_on(name);
  if (!is_repeat(name) && shares_fate_of_folder(name, kind)) return kOvertaken;
  if (notes.empty() || was_removed_from_outside(notebook_, files_, name)) return kMakeIt;
  if (kind == Kind::kAppend && is_held_by(notes, Holder::kOther)) return kMakeIt;
  if (!is_repeat(name)) return is_outdone(name, kind) ? kOvertaken : kMakeIt;
  if (worker_.is_on_way_back && is_saved(name, kind)) return kOvertaken;
  if (!is_taken_back(notes)) {
    const bool is_shown = !worker_.is_on_way_back && is_still_shown(name, kind);
    return is_shown || is_overtaken(name, kind) ? kOvertaken : kMakeIt;
  }
  const auto has_taken_old_version = [&](const Author& author, const Note& note) {
    return !note.has_written && !note.renamed_with.empty() &&
           stands_after(worker_.now, author, note.replaced);
  };
  if (replaces(kind) && any(notes, has_taken_old_version)) return kSpoilt;
  if (is_outdone(name, Kind::kEdit)) return kOvertaken;
  const bool was_emptied = any(notes, [&](const Author& author, const Note& note) {
    return is_mate(author.rank) && note.replaced && !note.repeated_from.empty() &&
           note.replaced->stretch >= note.repeated_from.rbegin()->second;
  });
  const bool needs_order = replaces(kind) || (kind == Kind::kAppend && was_emptied);
  return needs_order && is_followed(notes) ? kSpoilt : kMakeIt;
}

bool ReplayPolicy::is_made_again(const Author& author, const std::optional<Moment>& change) const {
  const Moment* const end = end_of_standing(author);
  return change && end != nullptr && change->boundaries >= end->boundaries;
}

bool ReplayPolicy::is_emptied_again_by(const Author& author, const Note& note) const {
  return is_made_again(author, note.replaced) || is_made_again(author, note.last_cut) ||
         note.was_emptied_on_way_back;
}

bool ReplayPolicy::is_emptied_again(const std::string& name) const {
  return any(notebook_.notes_on(name), std::bind_front(&ReplayPolicy::is_emptied_again_by, this));
}

bool ReplayPolicy::cannot_have_shrunk(const std::string& name) const {
  const auto may_have_cut = [&](const Author& author, const Note& note) {
    const auto is_since = [&](const std::optional<Moment>& change) {
      return change && !precedes(run_.shape, author.rank, *change, worker_.rank, worker_.start);
    };
    return is_since(note.replaced) || is_since(note.last_cut) || note.was_emptied_on_way_back;
  };
  return is_filled(name) && !any(notebook_.notes_on(name), may_have_cut) && !is_ahead(name, false);
}

bool ReplayPolicy::is_emptied_later(const std::string& name) const {
  return any(notebook_.notes_on(name), [&](const Author& author, const Note& note) {
    return !is_mate(author.rank) && note.renamed_with.empty() && !note.first_removal &&
           stands_after(worker_.now, author, note.replaced);
  });
}

// Whether this execution would append what that one has, and the file has lost none of it.
bool ReplayPolicy::is_trusted(const Author& author, const Notes& notes, std::uint64_t size_left,
                              std::uint64_t size) const {
  // As by a power cut. What has been appended since may hide that.
  const auto has_found_it_cut = [&](const Author& other, const Note& theirs) {
    return other.run > author.run && theirs.least_size_found.value_or(size) < size_left;
  };
  return author.rank == worker_.rank && !worker_.has_observed &&
         (author.run == run_.id || !run_.may_differ) && size_left <= size &&
         !any(notes, has_found_it_cut) && !is_held_by(notes, Holder::kOther);
}

bool ReplayPolicy::holds_append(const std::string& name, Kind kind, std::uint64_t number,
                                std::uint64_t size) const {
  const Notes& notes = notebook_.notes_on(name);
  if (worker_.is_on_way_back) {
    return kind == Kind::kAppend && is_repeat(name) && is_intact(notes, name) &&
           !is_held_by(notes, Holder::kOther) && !any(notes, [&](const Author&, const Note& note) {
             return note.repeated_from.contains(worker_.view);
           });
  }
  const auto edits_again = [&](const Author& author, const Note& note) {
    return kind == Kind::kEdit &&
           (is_made_again(author, note.last_edit) || files_.is_database(name));
  };
  const auto holds = [&](const Author& author, const Note& note) {
    return note.holder == Holder::kNobody && note.first.stretch <= moment_.stretch &&
           note.last_append >= Append{moment_.stretch, number} &&
           is_trusted(author, notes, note.last_append.size_left, size);
  };
  const auto empties_again = [&](const Author& author, const Note& note) {
    const bool was_left_out = author.run == run_.id && note.noted_in < worker_.view &&
                              note.replaced && note.replaced->stretch < moment_.stretch;
    return is_emptied_again_by(author, note) &&
           (!was_left_out || note.last_cut || note.was_emptied_on_way_back);
  };
  return any(notes, holds) && !any(notes, edits_again) && !any(notes, empties_again);
}

bool ReplayPolicy::is_replaced_ahead(const std::string& name) const {
  return any(notebook_.notes_on(name), [&](const Author& author, const Note& note) {
    const bool may_have_moved_it = note.first_removal && !note.renamed_with.empty();
    return author.run == run_.id && author.rank != worker_.rank && note.has_written &&
           !may_have_moved_it && (!is_mate(author.rank) || note.made_in == worker_.view) &&
           is_before(worker_.now, author.rank, note.replaced);
  });
}

bool ReplayPolicy::is_changed_behind(const std::string& name) const {
  return any(notebook_.notes_on(name), [&](const Author& author, const Note& note) {
    return author.run == run_.id && author.rank != worker_.rank && note.has_written &&
           precedes(run_.shape, author.rank, note.last, worker_.rank, worker_.now) &&
           !notebook_.has_ended(author, note.last.stretch);
  });
}

bool ReplayPolicy::is_ahead(const std::string& name, bool counts_edits) const {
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

bool ReplayPolicy::is_only_in_shadows(const std::string& name) const {
  const auto has_changed = [&](const Author& author, const Note& note) {
    if (author.run != run_.id) return false;
    if (is_mate(author.rank)) return note.noted_in == worker_.view;
    return precedes(run_.shape, author.rank, note.first, worker_.rank, worker_.now) &&
           !precedes(run_.shape, author.rank, note.last, worker_.rank, worker_.start);
  };
  const auto has_moved = [&](const std::string& folder) {
    return any(notebook_.notes_on(folder), [&](const Author& author, const Note& note) {
      return note.replaced &&
             (is_mate(author.rank) ? note.replaced->stretch >= worker_.start.stretch
                                   : has_changed(author, note));
    });
  };
  return !any(notebook_.notes_on(name), has_changed) &&
         std::ranges::none_of(folders_above(name), has_moved);
}

// Only a name that was used once tells which bytes are meant.
bool ReplayPolicy::is_to_be_undone(const Rename& rename, const Author& author) const {
  const Notes& sources = notebook_.notes_on(rename.from);
  const Notes& targets = notebook_.notes_on(rename.to);
  if (!sources.contains(author) || !targets.contains(author)) return false;
  const Note& source = sources.at(author);
  const Moment& when = source.last;
  if (source.first_removal != when.stretch || targets.at(author).last.stretch != when.stretch)
    return false;
  const auto is_beyond = [&](const Moment& origin) {
    return when.boundaries.front() < origin.boundaries.front();
  };
  const bool is_made_again = author.run == run_.id
                                 ? is_mate(author.rank) && source.noted_in < worker_.view &&
                                       !notebook_.has_ended(author, when.stretch)
                                 : when.boundaries >= end_of_standing(author)->boundaries &&
                                       std::ranges::none_of(run_.origins, is_beyond);
  const auto is_later = [&](const Author& other, const Note& note) {
    return other != author && note.replaced &&
           (precedes(run_.shape, author.rank, when, other.rank, *note.replaced) ||
            (other.run > author.run && note.replaced->boundaries == when.boundaries));
  };
  const auto stands = [&](const Author& other, const Note& note) {
    return note.has_written && begins_with_standing_change(other, note);
  };
  return is_made_again && !any(sources, is_later) && !any(targets, is_later) &&
         any_on_or_within(notebook_, rename.from, stands) && !files_.at(rename.from) &&
         files_.at(rename.to);
}

std::vector<ReplayPolicy::Rename> ReplayPolicy::renames_to_undo() const {
  std::vector<Rename> renames;
  for (const auto& [name, notes] : notebook_.all()) {
    for (const auto& [author, note] : notes) {
      for (const std::string& other : note.renamed_to) {
        if (is_to_be_undone({name, other}, author)) renames.push_back({name, other});
      }
    }
  }
  return renames;
}

std::vector<std::string> ReplayPolicy::later_names(const std::string& name) const {
  std::vector<std::string> found;
  std::set<std::string> passed;
  for (std::vector unvisited{name}; !unvisited.empty();) {
    const std::string next = std::move(unvisited.back());
    unvisited.pop_back();
    if (files_.at(next)) {
      if (std::ranges::find(found, next) == found.end()) found.push_back(next);
      continue;
    }
    for (const std::string& moved : folders_above(next + '/')) {
      if (files_.at(moved) || !passed.insert(moved).second) continue;
      for (const auto& [author, note] : notebook_.notes_on(moved)) {
        for (const std::string& other : note.renamed_with)
          unvisited.push_back(other + next.substr(moved.size()));
      }
    }
  }
  return found;
}

std::optional<std::string> ReplayPolicy::consumed_file_in(const std::string& folder) const {
  const auto has_consumed = [&](const Author& author, const Note& note) {
    return author.rank == worker_.rank && note.has_consumed &&
           note.first_removal == worker_.now.stretch &&
           (author.run != run_.id || note.noted_in < worker_.view);
  };
  const auto stands = [&](const Author& author, const Note& note) {
    return note.has_written && begins_with_standing_change(author, note);
  };
  const std::string prefix = folder + '/';
  for (auto at = notebook_.all().lower_bound(prefix);
       at != notebook_.all().end() && at->first.starts_with(prefix); ++at) {
    const auto& [name, notes] = *at;
    if (name.find('/', prefix.size()) == name.npos && any(notes, has_consumed) &&
        any(notes, stands) && !files_.at(name))
      return name;
  }
  return std::nullopt;
}

bool ReplayPolicy::was_published_here(const std::string& name) const {
  return files_.at(name) &&
         any(notebook_.notes_on(name), [&](const Author& author, const Note& note) {
           return author.rank == worker_.rank && note.has_written && !note.renamed_with.empty() &&
                  note.last.stretch == worker_.now.stretch;
         });
}

bool ReplayPolicy::was_removed_for_good(const std::string& name) const {
  const auto is_past = [&](const Author& author, const Note& note) {
    return precedes(run_.shape, author.rank, note.last, worker_.rank, worker_.start);
  };
  return std::ranges::any_of(folders_above(name + '/'), [&](const std::string& one) {
    const Notes& notes = notebook_.notes_on(one);
    return !any(notes, std::not_fn(is_past)) && any(notes, [](const Author&, const Note& note) {
      return note.first_removal && !note.size_left;
    });
  });
}

bool ReplayPolicy::has_other_change_since(const std::string& name, const Moment& earlier) const {
  return any(notebook_.notes_on(name), [&](const Author& author, const Note& note) {
    return author.rank != worker_.rank &&
           !precedes(run_.shape, author.rank, note.last, worker_.rank, earlier) &&
           precedes(run_.shape, author.rank, note.first, worker_.rank, worker_.now);
  });
}

}  // namespace polder::changes
