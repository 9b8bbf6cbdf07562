// A file that one rank alone goes on writing is part of that rank's state. A save holds it, and a
// replay goes on from there as a first run would, so no write need be heard. While the file is
// merely ahead of the replay, that writes to a draft, and no reader sees the file go back. See
// journal/own-files.md. All calls block, and throw std::runtime_error to fail the job.
#pragma once

#include "agent/changes/judge.hpp"
#include "agent/changes/saved_files.hpp"
#include "agent/changes/shadows.hpp"

namespace polder::changes {

class OwnFiles {
 public:
  struct Hooks {
    std::function<Notebook&(const std::string& name)> notebook_for;
    std::function<void(const std::string& name, Kind kind)> note;  // of a change made here
    std::function<bool(const std::string& name)> is_held;
  };

  OwnFiles(const Run& run, const Execution& worker, Shadows& shadows, SavedFiles saved,
           Hooks hooks);

  // What the worker does. The first returns whether another has added to the file meanwhile.
  bool note_change(const std::string& name, Kind kind, const std::string& renamed_with);
  void note_append_by_seek(const std::string& name);
  void note_left(const std::string& name, std::optional<std::uint64_t> size);  // and closed
  // Empty if there is nothing to hold.
  Chain save(const std::set<std::string>& held, const std::set<std::string>& databases);

  // The rest is for a worker that has started again. Before it looks at a name or changes it:
  enum class Use : std::uint8_t { kLook, kRead, kContinue, kOverwrite };
  void visit(const std::string& name, Use use);
  void visit_files_in(const std::string& folder);

  bool had(const std::string& name) const;  // at the save, and the replay has not come to it yet
  bool has_removed(const std::string& name) const;  // before the save

  // On the way back: whether a change to this file or folder must go to a shadow. That gets
  // the saved version of such a file, and the second call returns whether that is all of it.
  bool is_protected(const std::string& name) const;
  bool fill_shadow(const std::string& name);
  std::string later_name(const std::string& name) const;  // by the save, if this one was free

  // The file is as a first run would have it, so no change is to be left out.
  bool is_taken_over(const std::string& name) const;
  bool has_draft(const std::string& name) const { return drafts_.contains(name); }
  bool has_edits_in_draft(const std::string& name) const {
    return has_draft(name) && drafts_.at(name).edits;
  }
  bool has_drafts() const { return !drafts_.empty(); }
  bool needs_boundary() const { return !drafts_.empty() || !awaited_.empty(); }

  // For a rename or a removal, which only the file itself can have. The worker may hold the draft.
  void give_up_draft(const std::string& name);
  void go_on_in_draft(const std::string& from, const std::string& to);

  // Before and after the worker opens anew each file of which it holds a shadow.
  void end_stretch(const std::set<std::string>& held);
  void begin_stretch();
  bool passes_on_shadow(const std::string& name) const { return published_.contains(name); }
  void finish() { has_finished_ = true; }  // then the next stretch's end is that of all drafts

 private:
  enum class Fate : std::uint8_t {
    kLeft,     // to the Judge
    kAsSaved,  // and goes on from there
    kAhead,    // it has only grown
    kEdited,   // in place, and closed each time
    kPutBack,
    kLost,
  };

  struct Draft {
    std::uint64_t begin = 0;  // the saved size
    std::uint64_t end = 0;    // of the file, as it was found
    Stretch last = 0;         // in which an earlier execution has opened it
    bool appends = false;
    bool edits = false;
  };

  const Notes& notes_on(const std::string& name) const;
  Judge judge_of(const std::string& name) const;
  bool is_alone_with(const std::string& name) const;
  bool is_in_moved_folder(const std::string& name) const;
  bool is_as_this_rank_left_it(const std::string& name) const;
  std::optional<SavedFile> saved_version(const std::string& name) const;
  std::optional<std::string> find_bytes(const std::string& name, const SavedFile& saved) const;
  std::set<std::string> rotated_with(const std::string& name) const;
  bool is_log(const std::string& name) const;
  bool can_others_be_ahead() const;
  std::optional<Stretch> last_change_of(const std::string& name) const;
  bool is_written_in_place(const std::string& name) const;
  Fate fate_of(const std::string& name, const SavedFile& saved, Use use) const;

  void visit_on_way_back(const std::string& name, Use use);
  void take_over(const std::string& name, Use use);
  void put_back(const std::string& name, const SavedFile& saved);
  void begin_draft(const std::string& name, Draft draft);
  void publish(const std::string& name);
  void make_like(const std::string& name, const std::string& source, std::uint64_t size,
                 mode_t mode, std::optional<std::uint64_t> displaced_from);

  const Run& run_;
  const Execution& worker_;
  Shadows& shadows_;
  Hooks hooks_;
  SavedFiles files_;
  std::map<std::string, std::uint64_t> sizes_left_;  // of those that are closed
  std::set<std::string> pending_;  // listed as the save had them, whatever the disk has now
  std::set<std::string> decided_;
  std::set<std::string> awaited_;  // protected, until the worker is back
  std::set<std::string> taken_over_;
  std::map<std::string, Draft> drafts_;
  std::map<std::string, std::uint64_t> published_;  // logs, with their drafts' sizes
  bool has_finished_ = false;
};

}  // namespace polder::changes
