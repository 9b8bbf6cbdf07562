// A file beside a rank's notes, which tells how far it came with its last batch of changes.
//
// Nothing else shows whether a command has run, or whose line an append is that several ranks make
// alike. A rank mostly dies while it waits, before such a batch or after it.
#pragma once

#include "image/files/change_maker.hpp"
#include "image/job/observed_log.hpp"

namespace polder::image {

class BatchMark {
 public:
  // In the superstep of the batch, while it may still observe.
  BatchMark(ObservedLog& log, UndoLog& undo);

  // What earlier processes have left. They may have begun if their folder was another.
  bool may_have_begun() const;
  std::optional<Receipt> receipt() const;
  Landings landings_of_others() const;  // in their last batches. It waits for those at work

  [[nodiscard]] Descriptor note_beginning() const;  // the rank is at work while that lives
  void note_end(const Receipt& receipt) const;

 private:
  std::string path_;  // empty if the mark is not in this folder
  std::string name_;  // of the batch, and of no other
};

}  // namespace polder::image
