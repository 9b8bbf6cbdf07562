// Notes how to take back a change, before it is made.
//
// A resume goes back only to a save. So a file's size, and each of its bytes, is noted only at its
// first change after one, and a file that is newer than the save needs nothing kept.
#pragma once

#include "image/files/notebooks.hpp"

namespace polder::image {

class UndoLog {
 public:
  explicit UndoLog(Notebooks& books) : books_(books) {}

  void note_before(const Change& change, const Place& place);
  void note_renaming(const Place& from, const Place& to);
  void sync(const NotebookSet& books);  // all that may hold notes on the same files
  void note_changes_made();
  void note_save() { files_.clear(); }

 private:
  struct File {
    std::map<std::uint64_t, std::uint64_t> unkept;  // ranges that only the file holds: end, start
    bool is_new = false;
  };

  void note_overwriting(const Change& change, const Place& place, std::uint64_t start,
                        std::uint64_t end);
  void keep_bytes(const std::string& file, const Place& place, std::uint64_t start,
                  std::uint64_t end);
  void note_loss_of_name(const Place& place);

  Notebooks& books_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, File> files_;  // by notebook and identity
  std::map<std::string, std::uint64_t> created_;     // in this batch, and its notebook
  std::map<std::uint64_t, std::string> kept_bytes_;  // the file of this batch, in each notebook
};

}  // namespace polder::image
