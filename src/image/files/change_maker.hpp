// Makes each change of the program's files once on each disk, however often it is replayed.
//
// A batch of changes is made only when all that the program has observed is safe from a resume. So
// every replay comes to the very same batch. Its receipt is an observed value too, and is safe
// before any other rank can hear of the batch. For each change, a replay asks the notes beside the
// file (notebooks.hpp):
//
// - They say that the batch is done. Nothing is made, since later changes may lie on top.
// - They do not, and there is a receipt. The change is made again, at the offset that it gives.
// - There is none, and they say that the batch has begun. It is then *in doubt*: any part of it may
//   have been made. No rank has built on it, so it is made again, except for appends that are found
//   in the file.
#pragma once

#include "image/files/batch.hpp"
#include "image/files/file_nodes.hpp"

namespace polder::image {

[[noreturn]] void refuse_other_changes();  // than the first execution made

class ChangeMaker {
 public:
  ChangeMaker(WrittenFiles& written, FileNodes& nodes, Notebooks& books, UndoLog& undo)
      : written_(written), nodes_(nodes), books_(books), undo_(undo) {}

  // These throw if a file cannot be written.
  Receipt make(std::span<Change> changes, bool is_replaying);
  void replay(std::span<const Change> changes, const Receipt& receipt);
  void require_none_lost();
  std::set<std::string> names_made_by(const Change& change);  // real paths, if it writes no content

  POLDER_FIELDS(lost_)

 private:
  bool bring_for(const Change& change);
  long make_one(const Change& change);
  long make_in_doubt(const Change& change, std::uint64_t start, const Batch& batch);
  void make_again(std::span<const Change> changes, const Receipt& receipt);
  void tell_again(const Change& change);
  void find_names(std::span<Change> changes);
  std::string ticket();
  Descriptor open_for(const Change& change);
  long change_content(const Change& change);
  void end(Batch& batch, std::span<const Change> made, const Receipt& receipt);
  void note(const Change& change, const Outcome& outcome);

  WrittenFiles& written_;
  FileNodes& nodes_;
  Notebooks& books_;
  UndoLog& undo_;
  // Changes of these could not be replayed. That is harmless if they have been renamed or removed.
  std::set<std::string> lost_;
  std::string open_path_;  // which is that of one file throughout a batch
  Descriptor open_file_;
};

}  // namespace polder::image
