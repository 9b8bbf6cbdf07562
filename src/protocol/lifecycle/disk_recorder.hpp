// Keeps the record on this machine's disk.
#pragma once

#include "protocol/context.hpp"

namespace polder {

class DiskRecorder {
 public:
  DiskRecorder(Context& context, std::optional<DiskRecord> found)
      : context_(context), record_(std::move(found)) {}

  // The last that was written, also by an earlier agent or for another job.
  const std::optional<DiskRecord>& record() const { return record_; }
  // Adds what a resume would find on this disk, for all the seats that it has now.
  void report(Condition& condition) const;

  // Of the voters that it knows, those that ran on this disk before this machine did.
  Heirs inheritance() const;

  // Of all that this machine knows now, with no seats.
  DiskRecord draft() const;
  bool is_behind()
      const;  // the record lacks this run, a job save, or anything else that must not wait
  bool is_writing_a_mark() const;  // of printed lines, or of their causes
  bool lacks_mark_of_causes() const;

  void write(DiskRecord record);
  void note_written(input::RecordWritten written);
  // Call it on every turn. Writes the record again until the archive has all that it names.
  void await_archive();

 private:
  bool is_of_this_job() const { return record_ && record_->job == context_.plan->job; }

  Context& context_;
  std::optional<DiskRecord> record_;
  std::optional<DiskRecord> synced_;
  std::string shortfall_;  // of that one
  bool is_writing_ = false;
  Throttle asking_;
  ConditionTimer falling_short_;
};

}  // namespace polder
