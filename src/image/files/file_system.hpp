// The file system as the program in an image sees it, by paths. What it finds there is observed,
// and what it changes is held back until the end of the superstep (change_maker.hpp).
#pragma once

#include "image/files/change_maker.hpp"
#include "image/job/observed_log.hpp"

namespace polder::image {

// A system call throws this to be made again after a boundary.
struct NeedsBoundary {};

class FileSystem {
 public:
  FileSystem(ObservedLog& log, AddressSpace& memory, Notebooks& books)
      : log_(log),
        books_(books),
        undo_(books),
        written_(memory, books, undo_),
        maker_(written_, books, undo_) {}

  FileStatus status(const std::string& path, bool follows_links = true);
  long access(const std::string& path, int mode);
  bool has_written(const std::string& path) const {
    return written_.has(path) || held_status_.contains(path);
  }
  bool may_have_written(const std::string& path) {
    return books_.is_newer_than_notes(path);
  }  // any rank

  // What `look` finds out about `path`, once the disk has all that the program has written there.
  template <std::invocable Look>
  auto look_at(const std::string& path, Look look) {
    if (held_status_.contains(path)) throw NeedsBoundary{};
    return look_at_disk(path, look, ObservedLog::Topic::kFileStatus);
  }
  // The same, without the changes that are held.
  template <std::invocable Look>
  auto look_at_disk(const std::string& path, Look look, ObservedLog::Topic topic) {
    return log_.get(topic, [&] {
      if (!written_.bring(path)) written_.refuse_lost(path);
      return look();
    });
  }
  void require_none_held() const;
  // Lays the held changes over what `read_disk` puts into the room.
  long read(const std::string& path, std::uint64_t offset, std::span<char> room,
            const std::function<long(std::span<char>)>& read_disk);

  void hold(Change change);          // of a file's content
  long await(const Change& change);  // any other
  void note_closed(const std::string& path);

  bool holds_changes() const { return !held_.empty(); }
  void leave_traces(core::StepId step) { books_.leave_traces(held_, step); }
  // Once the superstep's observed values are safe.
  Receipt release(std::optional<Receipt> earlier, bool is_replaying);

  void restore() { written_.bring_folders(); }
  void note_save() { undo_.note_save(); }
  void finish() { maker_.require_none_lost(); }

  // A save comes after a release, so nothing is held.
  POLDER_FIELDS(written_, maker_, awaited_result_)

 private:
  ObservedLog& log_;
  Notebooks& books_;
  UndoLog undo_;
  WrittenFiles written_;
  ChangeMaker maker_;
  std::vector<Change> held_;
  std::size_t held_bytes_ = 0;
  std::map<std::string, FileStatus> held_status_;  // that files will have
  std::set<std::uint64_t> held_keys_;              // of the same files
  std::set<std::string> apart_;                    // paths that are known to name none of them
  std::vector<std::string> closed_;
  std::optional<std::int64_t> awaited_result_;
};

}  // namespace polder::image
