// A file that one rank alone goes on writing is part of that rank's state. A save holds it, and a
// replay goes on from there as a first run would, so no write need be heard. See
// journal/own-files.md. All calls block, and throw std::runtime_error to fail the job.
#pragma once

#include "files/changes/drafts.hpp"
#include "files/changes/fate.hpp"
#include "files/changes/notebook.hpp"
#include "files/changes/replay_policy.hpp"

namespace polder::changes {

class OwnFiles {
 public:
  struct Hooks {
    std::function<Notebook&(const std::string& name)> notebook_for;
    std::function<void(const std::string& name, bool appends)> note;  // of a change made here
    std::function<bool(const std::string& name)> is_held;
    std::function<void(const std::string& name)> tell;  // `--collect` alone
  };

  OwnFiles(const Run& run, const Execution& worker, Shadows& shadows, SavedFiles saved,
           Hooks hooks);

  // What the worker does. The first returns whether another has added to the file meanwhile.
  bool note_change(const std::string& name, Kind kind, const std::string& renamed_with);
  void note_append_by_seek(const std::string& name);
  void note_left(const std::string& name, std::optional<std::uint64_t> size);  // and closed
  void keep_original(const std::string& name);  // before its bytes may be overwritten
  // Empty if there is nothing to hold.
  Chain save(const std::set<std::string>& held, const std::set<std::string>& databases);

  // The rest is for a worker that has started again. Before it looks at a name or changes it:
  void visit(const std::string& name, Use use);
  void visit_files_in(const std::string& folder);

  // A file loses bytes only once the replay takes it up, which it may never do. Until then a look
  // is shown the saved version, at the shadow's path. These are the names, and whether that is
  // whole.
  const std::map<std::string, bool>& shown() const { return shown_; }

  // What the save says of a name to which the worker has not come yet.
  const SavedFile* pending(const std::string& name) const;
  std::string later_name(const std::string& name) const;  // if this one was free

  // On the way back: whether a change to this file or folder must go to a shadow. That gets the
  // saved version of such a file, and the second call returns whether that is all of it.
  bool is_protected(const std::string& name) const;
  bool fill_shadow(const std::string& name) { return fill_shadow(name, files_.at(name)); }

  // The file is as a first run would have it, so no change is to be left out.
  bool is_taken_over(const std::string& name) const;

  Drafts& drafts() { return drafts_; }
  bool needs_boundary() const { return !drafts_.all().empty() || !awaited_.empty(); }
  void end_stretch(const std::set<std::string>& held) { drafts_.end_stretch(held, has_finished_); }
  void begin_stretch();
  void finish() { has_finished_ = true; }  // then the next stretch's end is that of all drafts

 private:
  const Notes& notes_on(const std::string& name) const;
  ReplayPolicy policy_for(const std::string& name) const;
  bool is_alone_with(const std::string& name) const;
  bool is_log(const std::string& name) const;
  std::set<std::string> rotated_with(const std::string& name) const;
  void capture(const std::string& name, SavedFile& file, std::uint64_t room);

  // own_files_originals.cpp
  std::filesystem::path folder_of_originals(const std::string& name) const;
  void fill_from_original(const std::string& name, SavedFile& file) const;

  // own_files_restart.cpp
  std::optional<SavedFile> saved_version(const std::string& name) const;
  std::optional<Stretch> last_change_of(const std::string& name) const;  // since the save
  std::optional<std::string> find_bytes(const std::string& name, const SavedFile& saved) const;
  bool is_another_ranks_business(const std::string& name) const;
  bool has_foreign_bytes(const std::string& name) const;
  Fate fate_of(const std::string& name, const SavedFile& saved, Use use) const;
  void visit_on_way_back(const std::string& name, Use use);
  bool fill_shadow(const std::string& name, const SavedFile& saved);
  void take_over(const std::string& name, Use use, bool is_taken_up);
  bool has_later_bytes(const std::string& name, const SavedFile& saved, Fate fate) const;
  void show(const std::string& name, const SavedFile& saved);
  void restore(const std::string& name, const SavedFile& saved, Fate fate);

  const Run& run_;
  const Execution& worker_;
  Shadows& shadows_;
  Hooks hooks_;
  Drafts drafts_;
  SavedFiles files_;
  std::map<std::string, std::uint64_t> sizes_left_;  // of those that are closed
  std::set<std::string> changed_;                    // since the last save
  std::set<std::string> pending_;  // listed as the save had them, whatever the disk has now
  std::map<std::string, std::uint64_t> unkept_;  // sizes of those that no save holds
  std::set<std::string> decided_;
  std::set<std::string> awaited_;  // protected, until the worker is back
  std::set<std::string> taken_over_;
  std::map<std::string, bool> shown_;
  bool has_finished_ = false;
};

}  // namespace polder::changes
