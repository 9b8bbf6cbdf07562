// The files that a rank has written, for the day when it goes on with them on another disk.
#pragma once

#include <optional>
#include <set>

#include "image/files/undo_log.hpp"
#include "image/machine/image_buffer.hpp"

namespace polder::image {

// What becomes of a path when a file or folder is renamed.
std::string renamed(const std::string& path, const std::string& from, const std::string& to);

class WrittenFiles {
 public:
  WrittenFiles(AddressSpace& memory, Notebooks& books, UndoLog& undo)
      : memory_(memory), books_(books), undo_(undo) {}

  bool has(const std::string& path) const { return files_.contains(path); }
  void note(const Change& change, const Outcome& outcome);
  void note_size(const std::string& path, std::uint64_t size);  // which may show other writers
  void note_closed(const std::string& path);

  // In a new process: makes the folders that the rank had written in, if this is another disk.
  void bring_folders();
  // Before a file is used: puts the image's copy in its place, if this disk lacks what the rank has
  // written. False if there is no copy either.
  bool bring(const std::string& path);
  // The same for a file or all in a folder. Those that stay away are noted under their new names.
  void bring_to_rename(const std::string& from, const std::string& to);
  void note_here(const std::string& path) { files_[path].is_here = true; }
  FileStatus last_status(const std::string& path) const { return files_.at(path).last.after; }

  // Throws UsageError.
  [[noreturn]] void refuse_lost(const std::string& path) const;

  POLDER_FIELDS(files_, folders_, names_, closed_bytes_)

 private:
  struct File {
    Outcome last;
    std::optional<ImageBuffer> copy;
    bool is_open = false;
    int closings = 0;                 // since it was emptied
    std::uint64_t counted_bytes = 0;  // in closed_bytes_
    bool is_here = false;             // as this process has made sure
    POLDER_FIELDS(last, copy, is_open, closings, counted_bytes)
  };

  void note_content(File& file, const Change& change, const Outcome& outcome);
  void drop_copy(File& file);
  void forget(const std::string& path);
  void rename(const std::string& from, const std::string& to, const Stamp& stamp);
  bool is_as_the_job_left_it(const std::string& path, const File& file);
  bool is_users_copy(const Place& place, const File& file) const;
  void put_copy(const std::string& path, const File& file);

  AddressSpace& memory_;
  Notebooks& books_;
  UndoLog& undo_;
  std::map<std::string, File> files_;
  std::map<std::string, Stamp> folders_;        // with that of the last change in each
  std::map<std::uint64_t, std::string> names_;  // by which each real file was last written
  std::uint64_t closed_bytes_ = 0;
};

}  // namespace polder::image
