// What a run does not replay, it takes back: a resume that observes afresh first puts the program's
// files back as they were at its save.
//
// No save can tell what was changed after it. So before a rank first changes a file after any save,
// it syncs a note of how the file was, in a folder of the job's where the program starts. The first
// rank of such a resume goes by the notes of all ranks, while the others wait for its lock.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "image/files/change.hpp"
#include "image/files/undo_note.hpp"
#include "polder/job.hpp"

namespace polder::image {

// Of the folders with notes, and with what was taken back. The program is not shown them.
inline constexpr std::string_view kUndoPrefix = ".polder-undo-";

class UndoLog {
 public:
  UndoLog(Job& job, std::function<Moment()> now);

  // In a new process, before it looks at any file. `grown` lists the files that are longer than
  // this rank had left them. Throws UsageError if something cannot be taken back.
  void settle(const std::function<std::vector<std::string>()>& grown);

  void note_before(const Change& change);
  void note_save() { unkept_bytes_.clear(); }

  // Makes the file of this rank's notes if need be, and gives its identity. 0 if it can have none.
  std::uint64_t open_notes();
  const std::string& own_path() const { return own_path_; }
  // Keeps other ranks waiting for it while it lives. It is none if this rank has no notes.
  Descriptor lock() const { return own_.identity != 0 ? lock_folder() : Descriptor(); }
  // Equal for the processes of one rank that start in one folder, on any host and after any boot.
  std::optional<std::uint64_t> identity() const;

  POLDER_FIELDS(settled_run_)

 private:
  void note_size(const std::string& path);
  void note_overwriting(const std::string& path, std::uint64_t offset);
  void note_content(const std::string& path);
  void note_renaming(const std::string& from, const std::string& to);
  void add(UndoNote note);
  void forget_before(Index superstep);

  Descriptor lock_folder() const;
  bool is_abandoned(const UndoNote& note) const;
  void take_back_for_all();
  void require_known(const std::vector<UndoNote>& states) const;

  core::Worker& worker_;
  std::function<Moment()> now_;
  std::string folder_;
  std::string own_path_;
  UndoNotes own_;
  std::uint64_t settled_run_ = 0;
  bool may_differ_ = false;
  std::optional<Index> job_save_;  // as of the last note
  // For each path with a note since the last save, how much of it only the file itself holds.
  std::map<std::string, std::uint64_t> unkept_bytes_;
};

}  // namespace polder::image
