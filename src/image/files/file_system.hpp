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
  FileSystem(ObservedLog& log, AddressSpace& memory, UndoLog& undo, std::uint64_t run)
      : log_(log), written_(memory, undo), maker_(written_, undo, run) {}

  FileStatus status(const std::string& path, bool follows_links = true);
  long access(const std::string& path, int mode);
  bool has_written(const std::string& path) const {
    return written_.has(path) || held_status_.contains(path);
  }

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
      if (!written_.bring(path)) WrittenFiles::refuse_lost(path);
      return look();
    });
  }
  void require_none_held() const;
  // Lays the held changes over what `read_disk` puts into the room.
  long read(const std::string& path, std::uint64_t offset, std::span<char> room,
            const std::function<long(std::span<char>)>& read_disk) const;

  void hold(Change change);          // of a file's content
  long await(const Change& change);  // any other
  void note_closed(const std::string& path);

  // At the end of a superstep, once its observed values are safe.
  bool holds_changes() const { return !held_.empty(); }
  Receipt release(const std::optional<Receipt>& earlier, bool is_replaying);

  void restore() { written_.bring_folders(); }
  std::vector<std::string> grown() const { return written_.grown(); }
  void finish() { maker_.require_none_lost(); }

  // A save comes after a release, so nothing is held.
  POLDER_FIELDS(written_, maker_, awaited_result_)

 private:
  ObservedLog& log_;
  WrittenFiles written_;
  ChangeMaker maker_;
  std::vector<Change> held_;
  std::size_t held_bytes_ = 0;
  std::map<std::string, FileStatus> held_status_;  // that files will have
  std::vector<std::string> closed_;
  std::optional<std::int64_t> awaited_result_;
};

}  // namespace polder::image
