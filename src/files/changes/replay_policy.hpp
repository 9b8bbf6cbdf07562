// The rule for a worker that has started again: it does not repeat a change to a file that a change
// which stands has followed, or that the file still shows. A change stands unless a rollback or a
// resume has its rank make it again. Each answer depends only on what the policy is given, and it
// does no I/O. See journal/replayed-changes.md.
#pragma once

#include "files/changes/job_facts.hpp"
#include "files/changes/note.hpp"
#include "os/files/time_stamps.hpp"

namespace polder::changes {

enum class Kind : std::uint8_t {
  kMake,  // only where nothing is
  kEdit,  // in place
  kAppend,
  kReplace,
  kRemove,
};

constexpr bool replaces(Kind kind) { return kind >= Kind::kReplace; }

struct Found {
  std::uint64_t size = 0;
  bool is_file = false;
  bool is_folder = false;
};

// All that the policy knows of the files themselves.
class FileFacts {
 public:
  virtual ~FileFacts() = default;
  virtual std::optional<Found> at(const std::string& name) const = 0;  // a link is not followed
  virtual bool leads_anywhere(const std::string& name) const = 0;
  virtual bool is_database(const std::string& name) const = 0;
};

struct Run {
  std::uint64_t id = 0;
  std::uint64_t job = 0;
  Shape shape;
  std::vector<Moment> origins;  // by pod
  bool may_differ = false;      // from the earlier runs, in its program or inputs
  bool accepts_incomplete_save = false;
  bool resumes_a_halt = false;  // as in Plan
  bool is_protected = true;
  std::vector<std::string> unprotected;  // as for is_unprotected()
  // The run before, if a stop has ended it. After any other end, rows may have outlived their
  // notes.
  std::optional<std::uint64_t> stopped;
  FileTime joined;  // by this agent, so its host has had no power cut since
  JobFacts job_facts;
};

// A worker's process, and how far it has come.
struct Execution {
  Rank rank{};
  ViewNumber view{};
  Moment start;
  Moment now;
  bool is_on_way_back = false;  // to `start`, which `now` then equals
  bool is_in_loop = false;
  bool has_observed = false;  // afresh, so that it may differ from every earlier one
};

enum class Verdict : std::uint8_t {
  kMakeIt,
  kOvertaken,  // the file stays as it is
  kSpoilt,     // a change that stands was made on top of a replay that had not caught up
};

class ReplayPolicy {
 public:
  ReplayPolicy(const Run& run, const Execution& worker, const NoteIndex& notebook,
               const FileFacts& files);

  Verdict verdict_on(const std::string& name, Kind kind) const;

  // Whether an earlier execution has ended this stretch, and changed this file there or later.
  bool has_ended_stretch() const;
  bool is_repeat(const std::string& name) const;

  bool is_taken_back(const Notes& notes) const;

  // Whether a later change stands, and would be lost if this one were made after it.
  bool is_outdone(const std::string& name, Kind kind) const;

  // Whether writes through an opening of that moment may land on another pod's later bytes, where
  // nobody hears one of the two.
  bool may_undo_unheard(const std::string& name, const Moment& opened) const;

  // For a worker that observes afresh, after so many appends in this stretch. Whether its pod, or
  // any pod of an earlier run, has been beyond that, and has then added to a file of several ranks.
  bool rests_on_lost_value(const std::string& name, std::uint64_t appends) const;

  // Whether a log, which now has this size, still holds what an earlier execution has appended by
  // this stretch's opening of that number.
  bool holds_append(const std::string& name, Kind kind, std::uint64_t number,
                    std::uint64_t size) const;

  bool is_made_again(const Author& author, const std::optional<Moment>& change) const;

  // Whether the file loses bytes by a change that is made again, or by a later one of another pod.
  bool is_emptied_again(const std::string& name) const;
  bool is_emptied_later(const std::string& name) const;

  // Whether the notes know the file, and no change since `start` that could have shortened it.
  bool cannot_have_shrunk(const std::string& name) const;

  // For the way back: whether an edit could destroy what supersteps before the save have written.
  bool keeps_from_edit(const std::string& name) const;

  // A closed boundary lets ranks run ahead. Whether one has replaced the file at a later position,
  // and whether one that lags may just be changing it.
  bool is_replaced_ahead(const std::string& name) const;
  bool is_changed_behind(const std::string& name) const;

  // For reads. Whether the file has any change from after this moment, or one that is no edit, and
  // whether another rank may have changed it since an earlier moment.
  bool is_ahead(const std::string& name, bool counts_edits) const;
  bool has_other_change_since(const std::string& name, const Moment& earlier) const;

  // Whether every change from `start` to now was this pod's, and has gone to a shadow.
  bool is_only_in_shadows(const std::string& name) const;

  // Whether this pod's supersteps before `start` may have written to it.
  bool is_filled(const std::string& name) const;

  // The renames that are to be made again, and have carried off bytes that nothing writes again.
  struct Rename {
    std::string from;
    std::string to;
  };
  std::vector<Rename> renames_to_undo() const;

  // Where renames have taken what had this name, which is now free. Several, if that is unclear.
  std::vector<std::string> later_names(const std::string& name) const;

  // A file of this folder that an earlier execution of this stretch has read and removed, and that
  // nobody writes again. And whether such an execution has put this file in place by a rename.
  std::optional<std::string> consumed_file_in(const std::string& folder) const;
  bool was_published_here(const std::string& name) const;

  // Whether the name's last change, or that of a folder above, was a removal before `start`.
  bool was_removed_for_good(const std::string& name) const;

  // A worker on its way back repeats code from anywhere before its save, so that counts as first.
  const Moment& moment_of_changes() const { return moment_; }

 private:
  bool is_mate(Rank rank) const;
  bool is_before(const Moment& own, Rank other, const std::optional<Moment>& theirs) const;
  const Moment* end_of_standing(const Author& author) const;
  bool stands_after(const Moment& own, const Author& author,
                    const std::optional<Moment>& theirs) const;
  bool is_trusted(const Author& author, const Notes& notes, std::uint64_t size_left,
                  std::uint64_t size) const;
  bool is_emptied_again_by(const Author& author, const Note& note) const;
  bool is_followed(const Notes& notes) const;
  bool begins_with_standing_change(const Author& author, const Note& note) const;
  bool is_overtaken(const std::string& name, Kind kind) const;
  bool is_intact(const Notes& notes, const std::string& name) const;
  bool is_saved(const std::string& name, Kind kind) const;
  bool is_still_shown(const std::string& name, Kind kind) const;
  bool shares_fate_of_folder(const std::string& name, Kind kind) const;
  bool is_to_be_undone(const Rename& rename, const Author& author) const;

  const Run& run_;
  const Execution& worker_;
  const NoteIndex& notebook_;
  const FileFacts& files_;
  Moment moment_;
};

}  // namespace polder::changes
