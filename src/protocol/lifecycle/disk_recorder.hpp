// Keeps the record on this machine's disk. A seat counts toward a resume's majority on the disk
// that lists it, and no write can take it off one disk and put it on another. So before a seat
// leaves the record, a bequest names the machine that it goes to.
#pragma once

#include "protocol/context.hpp"

namespace polder {

class DiskRecorder {
 public:
  DiskRecorder(Context& context, const Volunteer& self)
      : context_(context), record_(self.record), bequest_(self.bequest) {}

  // The last that was written, also by an earlier agent or for another job.
  const std::optional<DiskRecord>& record() const { return record_; }

  // A record of this run and its newest job save, with no seats.
  DiskRecord draft() const;
  void write(DiskRecord record);
  void note_written(DiskRecord record) { synced_ = std::move(record); }
  bool has_synced() const { return synced_.has_value(); }  // any record of this run

  // The job save that a resume would find on this disk, for all the seats that it has now.
  Superstep recorded() const;

 private:
  bool bequeath_all_but(const std::set<Seat>& kept);

  Context& context_;
  std::optional<DiskRecord> record_;
  std::optional<DiskRecord> synced_;
  Bequest bequest_;
};

}  // namespace polder
