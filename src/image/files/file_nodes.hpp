// The one rule for open files: **after `open`, a descriptor means a file, and never a name.**
//
// Each has a real descriptor, and its present name is looked up only for the notes. A new process
// finds it by its identity. Only where no file has that, as on another disk, does its last name
// count. A file that loses its last name while it is open gets one among the notes, its *pin*.
#pragma once

#include "image/files/open_file.hpp"
#include "image/files/written_files.hpp"

namespace polder::image {

bool is_at(const FileNode& node, const std::string& path, bool follows_links = true);

class FileNodes {
 public:
  FileNodes(AddressSpace& memory, Notebooks& books, WrittenFiles& written)
      : memory_(memory), books_(books), written_(written) {}

  // Every replay does the same with these.
  std::map<std::uint64_t, FileNode>& all() { return nodes_; }
  FileNode& use(std::uint64_t number, const std::string& path);  // which may be a new one
  void release(FileNode& node);
  FileNode* named(const std::string& path);
  std::uint64_t unused_number(std::uint64_t wish) const;
  void note_renaming(const std::string& from, const std::string& to);
  void note_staying();  // no name has gone after all
  void note_made(std::span<const Change> changes, const Receipt& receipt);

  // These look at the disk, so the program may learn of them only by observed values.
  std::uint64_t number_at(const std::string& path, bool follows_links);
  void attach(FileNode& node, const std::string& path);
  bool attach_if_at(FileNode& node, const std::string& path);
  bool find_again(FileNode& node);
  // Before a file that has not been found is written by its last name. Throws UsageError.
  void require_own_name(const FileNode& node);
  // Not in a replay, where a name may belong to a later file. False if this disk lacks the file.
  bool bring(FileNode& node);
  void bring_all();
  void require_not_gone(const FileNode& node);  // throws UsageError
  // Whether it was attached by its name, to a file that need not be a copy of it.
  bool has_stand_in(const FileNode& node) const;
  void disown_stand_in(const FileNode& node);
  void restore(bool is_replaying);
  std::string present_name(const FileNode& node);  // a real path, or empty if it can have none
  void pin_if_open(const std::string& path);       // by any process, before that name goes
  void prepare_save();

  POLDER_FIELDS(nodes_)

 private:
  void end_if_unused(FileNode& node);
  void note_loss_of_name(const std::string& path);
  enum class Taking : std::uint8_t { kNone, kPossible, kCertain };
  bool is_ordered(const Note& note, const FileNode& node) const;  // against its last sight
  Taking taking_of_name(const FileNode& node);  // by the job, since the node was seen
  bool is_gone(const FileNode& node);           // with its last name, which a command has taken
  bool attach_blank(FileNode& node);
  std::string search(const FileNode& node, bool in_notes_too);
  std::string pin_of(const Notebook& book, std::uint64_t identity) const;
  std::string pin(const Descriptor& file, const std::string& last_name);
  void pin_copy(FileNode& node);
  void remove_old_pins();

  AddressSpace& memory_;
  Notebooks& books_;
  WrittenFiles& written_;
  std::map<std::uint64_t, FileNode> nodes_;         // by number
  std::map<std::uint64_t, std::uint64_t> numbers_;  // of files that got one before this disk's
  bool has_brought_all_ = false;
  Index job_save_ = 0;
  std::map<std::string, int> idle_pins_;  // for how many job saves
};

}  // namespace polder::image
