// The files that a rank has written, for the day when it goes on with them on another disk.
#pragma once

#include <optional>
#include <set>

#include "image/files/findings.hpp"
#include "image/files/undo_log.hpp"
#include "image/machine/image_buffer.hpp"

namespace polder::image {

// A log that is opened for each line is small when it is first closed. A frame of results is not,
// and is seldom opened again.
inline constexpr std::uint64_t kMostBytesAtFirstClosing = std::uint64_t{1} << 20;
inline constexpr std::uint64_t kMostClosedBytes = std::uint64_t{16} << 20;

// What becomes of a path when a file or folder is renamed.
std::string renamed(const std::string& path, const std::string& from, const std::string& to);

class WrittenFiles {
 public:
  WrittenFiles(AddressSpace& memory, Notebooks& books, UndoLog& undo)
      : memory_(memory), books_(books), undo_(undo) {}

  bool has(const std::string& path) const { return files_.contains(path); }
  bool has_folder(const std::string& path) const { return folders_.contains(path); }
  bool has_removed(const std::string& path) const {
    return removed_.contains(from_start(real_path(path, false)));
  }
  void note(const Change& change, const Outcome& outcome);
  void adopt(const Finding& finding);
  void note_size(const std::string& path, std::uint64_t size);  // which may show other writers
  void note_closed(const std::string& path);
  void forget(const std::string& path);  // which is no longer the name of what the rank wrote
  // For a save: finds out what others have made of the files.
  void survey();
  std::vector<std::string> find_vanished() const;  // from this disk

  // In a new process. Another disk gets the rank's folders, and loses what the rank has removed.
  // One that has gone back to a snapshot gets its files.
  void restore();
  // Files that have gone back without their notes. A replay leaves out what those call done, so
  // they are put back only after it.
  bool has_older_versions() const { return !older_versions_.empty(); }
  void replace_older_versions();
  // Before a file is used: puts the image's copy in its place, if this disk lacks what the rank has
  // written. False if there is no copy either.
  bool bring(const std::string& path, bool follows_link = true);
  // The same for a file or all in a folder. Those that stay away are noted under their new names.
  void bring_to_rename(const std::string& from, const std::string& to);
  // For a command, which may use any of them. Returns those that this disk lacks even so.
  std::vector<std::string> bring_all();
  // Throws UsageError if it may use one of those, unless the user has said that none does.
  void require_none_needed(const Change& command, std::vector<std::string> lacking);
  std::vector<std::string> away_from(const std::string& folder);  // their names
  void note_here(const std::string& path) { files_[path].is_here = true; }
  bool was_written_on_this_disk(const std::string& path, std::uint64_t identity);
  FileStatus last_status(const std::string& path) const;

  // Throws UsageError.
  [[noreturn]] void refuse_lost(const std::string& path) const;

  POLDER_FIELDS(files_, folders_, names_, closed_bytes_)
  void fields_since_0_4(auto& archive) {
    archive(removed_, links_);
    for (auto& [path, file] : files_)
      archive(file.surveyed, file.is_partial, file.others_version, file.as_found, file.is_prefix);
  }

 private:
  struct File {
    Outcome last;
    std::optional<ImageBuffer> copy;
    bool is_open = false;
    int closings = 0;                 // since it was emptied
    std::uint64_t counted_bytes = 0;  // in closed_bytes_
    bool is_here = false;             // as this process has made sure
    bool was_written_here = false;    // as it has found at its start
    POLDER_FIELDS(last, copy, is_open, closings, counted_bytes)

    // What a save found. Replays differ in that, so it must not move the image's memory.
    std::optional<FileStatus> surveyed;         // since the rank's last change
    bool is_partial = false;                    // `copy` lacks what others have written
    std::optional<std::string> others_version;  // in its place, if that is small

    std::optional<Digest> as_found;  // its beginning, if the rank has not written it
    bool is_prefix = false;          // `copy` has yet to reach the file's end
  };

  void note_content(File& file, const Change& change, const Outcome& outcome);
  std::string known_name(const std::string& path, bool follows_link = true) const;
  void end_adoption(const std::string& path, bool follows_link);
  void drop_copy(File& file);
  void bring_folder(const std::string& folder, Stamp stamp);
  void bring_link(const Finding& link);
  bool has_missed(const std::string& path, const Stamp& stamp);  // this disk, that change
  bool is_away(const std::string& path, const Stamp& stamp);
  bool is_away(const std::string& path, const File& file);
  void repeat_removals();
  void mend_snapshot(const std::string& path, File& file);
  void rename(const std::string& from, const std::string& to, const Outcome& outcome);
  bool is_commands_doing(const Place& place, const File& file) const;  // or throws Obstacle
  bool is_older_version(const std::string& path, const File& file);
  bool is_as_the_job_left_it(const std::string& path, const File& file);
  bool is_users_copy(const Place& place, const File& file, bool has_copy) const;
  std::optional<std::string_view> whole_copy(const Place& place, const File& file) const;
  void put_copy(const std::string& path, const File& file, std::string_view bytes);

  AddressSpace& memory_;
  Notebooks& books_;
  UndoLog& undo_;
  std::map<std::string, File> files_;
  std::map<std::string, Stamp> folders_;  // with that of the last change in each
  std::map<std::string, Finding> links_;
  std::map<std::string, Outcome> removed_;      // or renamed, and not made again
  std::map<std::uint64_t, std::string> names_;  // by which each real file was last written
  std::vector<std::string> older_versions_;
  std::uint64_t closed_bytes_ = 0;
  bool has_moved_ = false;  // so some files were away when this process began
};

}  // namespace polder::image
