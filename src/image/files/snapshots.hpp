// Notices that a folder has gone back to a snapshot from before the save. Each rank then puts back
// its own files there, and none may read them before that.
#pragma once

#include "image/files/notebooks.hpp"

namespace polder::image {

class SnapshotWatch {
 public:
  explicit SnapshotWatch(Notebooks& books) : books_(books) {}

  void prepare_save();
  // In a new process. Where the notes are behind the save, it waits until all ranks have mended.
  void restore(const std::function<void()>& mend);

  POLDER_FIELDS(saved_)

 private:
  struct State {
    std::uint64_t turn = 0;
    std::vector<int> ranks;  // that have notes there
    POLDER_FIELDS(turn, ranks)
  };

  Notebooks& books_;
  std::map<std::uint64_t, State> saved_;  // by notebook
};

}  // namespace polder::image
