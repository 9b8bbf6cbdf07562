// The notes that go before and after one batch of changes.
#pragma once

#include "image/files/undo_log.hpp"

namespace polder::image {

class Batch {
 public:
  Batch(Notebooks& books, UndoLog& undo, std::span<const Change> changes);

  const Place& place_of(const std::string& path) const { return places_.at(path); }
  Stamp stamp_of(const Change& change) const;

  // How far an earlier process of this rank has come with the batch, on the disk of this change.
  bool was_begun(const Change& change) const;
  const Receipt* earlier_receipt(const Change& change) const;
  // For a change of names that is in doubt: ranks that race for a lock must not both get it.
  bool is_won_by_another(const Change& change) const;
  // A replay without a receipt: a file that is here without its notes may have had the batch.
  void doubt_given_files();
  // Ends this process if the disks tell of more than it can know of. Throws UsageError.
  void require_no_later_batch(bool is_replaying) const;

  void begin(std::span<const Change> changes);  // those that are going to be made
  void die_if_replaced() const;  // as after a pause in which a file server has ended its locks
  void note_landing(const Change& append, std::uint64_t offset);
  std::vector<Note> appends_beside(const Change& append) const;  // for find_landing
  void note_changes_made() { changing_.clear(); }
  void end(const Receipt& receipt);  // once the disks have the changes

 private:
  void add_place(const std::string& path, Place place);
  void read_earlier_notes(Notebook& book);
  void note_before(const Change& change);
  void note_gone(std::uint64_t notebook);
  void watch_notebooks(const Change& change);

  Notebooks& books_;
  UndoLog& undo_;
  std::map<std::string, Place> places_;  // by the program's path
  NotebookSet written_;
  NotebookSet all_;
  std::set<std::uint64_t> begun_;  // by notebook
  std::map<std::uint64_t, Receipt> receipts_;
  std::optional<std::pair<Note, std::string>> furthest_;  // and its notebook's folder
  std::optional<NotebookLocks> doubt_;                    // lest two ranks claim one change
  std::vector<Descriptor> at_work_;
  std::vector<Descriptor> changing_;
  std::vector<Note> landings_;
  std::vector<std::pair<std::shared_ptr<Notebook>, Descriptor>> watched_;  // that may be moved
};

}  // namespace polder::image
