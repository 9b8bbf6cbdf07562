// What a rank has done to one name of the file system. See journal/replayed-changes.md.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "model/shape.hpp"

namespace polder::changes {

// A stretch is what a worker does between two of its positions, and has the first one's ordinal.
using Stretch = std::uint64_t;

struct Moment {
  Stretch stretch = 0;
  std::vector<std::uint64_t> boundaries;  // that the worker has passed, by level
  POLDER_FIELDS(stretch, boundaries)
};

// Whether a boundary of a group that holds both ranks lies between the two.
bool precedes(const Shape& shape, Rank one, const Moment& earlier, Rank other, const Moment& later);

struct Author {
  std::uint64_t run = 0;
  Rank rank{};

  auto operator<=>(const Author&) const = default;
  POLDER_FIELDS(run, rank)
};

// Who still had the file open for writing, or mapped, at a boundary.
enum class Holder : std::uint8_t {
  kNobody,
  kWorker,
  kOther,  // another process, or an inherited stream. Neither could be led from a shadow to the
           // file
};

// An opening to append, of which all bytes are in the file.
struct Append {
  Stretch stretch = 0;
  std::uint64_t number = 0;  // among the rank's for that file in that stretch
  std::uint64_t size_left = 0;

  auto operator<=>(const Append&) const = default;
  POLDER_FIELDS(stretch, number, size_left)
};

// Only in notes of format 3, which counted appends: the last ones with no others between them.
struct Streamed {
  ViewNumber view{};
  std::uint64_t number = 0;  // of this note, from 1 in each view
  Stretch stretch = 0;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
  std::uint64_t tally = 0;  // of all that it has appended since the job began
  POLDER_FIELDS(view, number, stretch, begin, end, tally)
};

struct Note {
  Moment first;
  Moment last;
  std::optional<Moment> replaced;   // the last change that left nothing of what was there
  std::optional<Moment> last_edit;  // by an opening that did not only add to the file's end
  std::optional<Moment> last_cut;
  std::optional<Stretch> first_in_loop;
  std::optional<Stretch> first_removal;
  std::optional<std::uint64_t>
      size_left;  // at the end of the stretch `last`, if the file was there
  Append last_append;
  std::optional<std::uint64_t> least_size_found;
  std::map<Stretch, std::uint64_t> sizes_found;  // by the first opening after each save
  Streamed streamed;
  std::map<std::pair<ViewNumber, Stretch>, std::uint64_t> tallies_at_saves;
  Holder holder{};
  bool was_emptied_on_way_back = false;
  bool is_database = false;  // it stayed open with a lock, or mapped to be read
  bool has_written = false;  // and not only removed
  bool has_altered = false;  // and not only opened it so that it could, as Fortran opens inputs
  bool has_appended = false;
  bool has_edited_within = false;  // in some stretch that did not make the file longer
  bool has_versions = false;       // it was replaced twice in one stretch
  bool has_consumed = false;       // it has read the file, and removed it in the same superstep
  bool has_read_back = false;      // after an edit that could only write
  bool rests_on_observation = false;
  bool has_foreign_bytes = false;  // it has grown while this rank had it closed
  bool has_overwritten = false;    // bytes that were there, as far as that is heard
  bool was_found_empty = false;    // and not absent
  bool has_unheard_edits = false;  // through a mapping or a stream of C
  std::set<std::string> renamed_with;
  std::set<std::string> renamed_to;  // those of them that have got what it held
  ViewNumber noted_in{};

  // The view in which the last change reached the file, and for each view whose replay has changed
  // the file itself, where that began.
  ViewNumber made_in{};
  std::map<ViewNumber, Stretch> repeated_from;

  void add(const Note& other);  // in any order, and any number of times

  // The file's size at the beginning of this stretch, if it has changed since, and when that was
  // seen.
  std::optional<std::pair<Stretch, std::uint64_t>> size_at(Stretch start) const;

  // Notes of format 3 end before these.
  void serialize_additions(auto& archive) {
    archive(has_foreign_bytes, has_overwritten, was_found_empty, has_unheard_edits);
  }
  POLDER_FIELDS(first, last, replaced, first_in_loop, first_removal, size_left, holder, has_written,
                has_appended, has_edited_within, has_versions, has_consumed, rests_on_observation,
                renamed_with, noted_in, made_in, repeated_from, last_append, least_size_found,
                has_read_back, last_edit, last_cut, sizes_found, streamed, tallies_at_saves,
                is_database, was_emptied_on_way_back, has_altered, renamed_to)
};

using Notes = std::map<Author, Note>;

bool has_any(const Notes& notes, bool Note::*flag);

// Notes by absolute name. Under the empty one, `last` is a stretch whose changes have all been
// made.
class NoteIndex {
 public:
  void enter(const std::string& name, const Author& author, const Note& note);

  const std::map<std::string, Notes>& all() const { return notes_; }
  const Notes& notes_on(const std::string& name) const;
  bool any_within(const std::string& folder, const std::function<bool(const Notes&)>& test) const;
  bool has_ended(const Author& author, Stretch stretch) const;

 private:
  std::map<std::string, Notes> notes_;
};

}  // namespace polder::changes
