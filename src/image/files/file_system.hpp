// The file system as the program in an image sees it. What it finds there is observed, and what it
// changes is held back until the end of the superstep (change_maker.hpp).
#pragma once

#include "image/files/change_maker.hpp"
#include "image/files/reading.hpp"
#include "image/files/snapshots.hpp"

namespace polder::image {

// A system call throws this to be made again after a boundary.
struct NeedsBoundary {};

class FileSystem {
 public:
  FileSystem(ObservedLog& log, AddressSpace& memory, Notebooks& books)
      : log_(log),
        memory_(memory),
        books_(books),
        undo_(books),
        written_(memory, books, undo_),
        nodes_(memory, books, written_),
        reader_(log, memory, books, written_, nodes_),
        maker_(written_, nodes_, books, undo_) {}

  // By name. A status has the file's number for its inode.
  FileStatus status(const std::string& path, bool follows_links = true);
  mode_t type_of_entry(const std::string& path, bool follows_links = false);  // 0 if there is none
  long access(const std::string& path, int mode);
  long may_create(const std::string& path);  // which may be a link that leads nowhere
  // What `look` finds out about `path`, once the disk has all that the program has written there.
  template <std::invocable Look>
  auto look_at(const std::string& path, long system_call, Look look) {
    if (held_files_.contains(path)) throw NeedsBoundary{};
    return log_.get({ObservedLog::Topic::kFileStatus, path, system_call}, [&] {
      if (!written_.bring(path)) written_.refuse_lost(path);
      return look();
    });
  }
  // The entries of a folder, in order of name, as getdents64 gives them.
  std::string list_folder(const std::string& path);
  long await(const Change& change);  // any but one of a file's content
  void look_after_command();
  bool has_result() const {
    return awaited_result_.has_value();
  }  // for the call that is made again

  // By open file. `status` is that of the path, and the file is to be created if it does not exist.
  FileNode& open(const std::string& path, const FileStatus& status, bool reads, bool writes);
  WrittenFiles& written() { return written_; }
  FileNodes& nodes() { return nodes_; }
  FileStatus status(FileNode& file);
  void require_quick_reads(const FileNode& file) const;
  long read(FileNode& file, std::uint64_t offset, std::span<char> room);
  void change(FileNode& file, Change::Kind kind, std::uint64_t number, std::string_view text = {});
  long set_mode(FileNode& file, mode_t mode);
  bool follow(FileNode& file);  // gives it its present path. False if it has none
  void note_closed(const FileNode& file);
  bool is_replaced(FileNode& file);  // while no process held it. This is not observed

  bool holds_changes() const { return !held_.empty(); }
  void end_superstep();  // before its observed values are closed
  void leave_traces(core::StepId step) { books_.leave_traces(held_, step); }
  // Once the superstep's observed values are safe.
  Receipt release(std::optional<Receipt> earlier, bool is_replaying);

  void restore(bool is_replaying);
  void prepare_save(bool is_replaying);
  void finish();

  // A save comes after a release, so nothing is held.
  POLDER_FIELDS(written_, maker_, awaited_result_)
  void fields_since_0_4(auto& archive) {
    archive(nodes_, reader_, snapshots_, made_names_);
    written_.fields_since_0_4(archive);
  }

 private:
  void require_none_held() const;
  bool has_changed(const FileNode& file) const { return file.held || written_.has(file.path); }
  bool begin_holding(FileNode& file);
  void copy_into_image(FileNode& file, const FileStatus& status);
  void prepare_loss_of_name(const std::string& path, const std::string& successor);
  void take_in_nameless();
  // Threads may ask in any order, so each names its subject.
  void adopt_made_names(const std::string& subject = {}, Absence absence = Absence::kIsLeftOut);
  void adopt_folder(const std::string& path);  // unless the rank has made it
  long foresee_failure(const Change& change);

  ObservedLog& log_;
  AddressSpace& memory_;
  Notebooks& books_;
  UndoLog undo_;
  WrittenFiles written_;
  FileNodes nodes_;
  FileReader reader_;
  ChangeMaker maker_;
  SnapshotWatch snapshots_{books_};
  std::vector<Change> held_;
  std::size_t held_bytes_ = 0;
  std::map<std::string, FileNode*> held_files_;  // by path
  std::set<std::uint64_t> held_numbers_;         // that the disk gives for any path of those
  std::vector<std::string> closed_;
  std::optional<std::int64_t> awaited_result_;
  std::set<std::string> made_names_;  // by the call that has that result
  bool has_finished_ = false;
};

}  // namespace polder::image
