// Makes each change of the program's files once on each disk, however often it is replayed.
//
// A batch of changes is made only when all that the program has observed is safe from a resume. So
// every replay comes to the very same batch. Its receipt is an observed value too, and is safe
// before any other rank can hear of the batch. A replay then finds one of three cases:
//
// - The receipt fits this disk. Nothing is done, since later changes may lie on top.
// - It does not. The changes are made again, at the offsets that the receipt gives.
// - There is none, and batch_mark.hpp does not tell. The batch is then *in doubt*: any part of it
//   may have been made. No rank has built on it, so it is made again, except for appends that are
//   found in the file.
#pragma once

#include "image/files/written_files.hpp"

namespace polder::image {

using Landings = std::set<std::pair<std::uint64_t, std::uint64_t>>;  // of appends: inode and offset
// Empty unless a batch is in doubt. It then tells which of the appends so far are other ranks'.
using Doubt = std::function<Landings()>;

struct Receipt {
  std::uint64_t run = 0;
  std::vector<Outcome> outcomes;
  Landings landings;
  POLDER_FIELDS(run, outcomes, landings)
};

class ChangeMaker {
 public:
  ChangeMaker(WrittenFiles& written, UndoLog& undo, std::uint64_t run)
      : written_(written), undo_(undo), run_(run) {}

  // These throw if a file cannot be written.
  Receipt make(std::span<const Change> changes, const Doubt& doubt);
  void replay(std::span<const Change> changes, const Receipt& receipt);
  void require_none_lost();

  POLDER_FIELDS(lost_)

 private:
  long make_one(const Change& change);
  long make_in_doubt(const Change& change, const Doubt& doubt);
  void make_again(Change change, const Outcome& first);
  bool is_on_this_disk(const Change& change, const Outcome& first, std::uint64_t run) const;
  long change_content(const Change& change);
  void note(const Change& change, const Outcome& outcome);

  WrittenFiles& written_;
  UndoLog& undo_;
  std::uint64_t run_;
  std::set<std::string> remade_;  // by this process, which must then make all later changes too
  // Changes of these could not be replayed. That is harmless if they have been renamed or removed.
  std::set<std::string> lost_;
  std::string open_path_;
  Descriptor open_file_;
};

}  // namespace polder::image
