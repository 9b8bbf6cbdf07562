// One more copy of each job save, in a folder that all machines share. Each machine writes its own
// seats' files, and the one in the first seat keeps the record and deletes old saves. All calls
// block, and throw std::system_error if the folder fails.
#pragma once

#include "agent/disk/save_folder.hpp"

namespace polder {

class Archive {
 public:
  // Unless it `may_discard` another job's save, one that it finds there is an error.
  Archive(const std::filesystem::path& directory, bool may_discard = false);

  // Adds the newest whole save to what `self` offers. No file is verified until it is read.
  void offer_to(Volunteer& self) const;

  // Does nothing unless the seat is this machine's, as of its last record.
  void keep(const SaveFile& file, const Frame& image) const;

  // Takes note of this machine's new record, and copies from `disk` what its new seats lack.
  void follow(const DiskRecord& record, const SaveFolder& disk);

  // None if it is missing. A corrupt file is set aside and throws, and an unreadable one only
  // throws.
  std::optional<Frame> read(const SaveFile& file, Allocator& allocator) const;

 private:
  void require_no_other_job(JobId job) const;
  void delete_old_saves(const DiskRecord& record);

  std::filesystem::path directory_;
  SaveFolder saves_;
  bool may_discard_;
  bool keeps_record_ = false;
  std::set<Seat> own_seats_;
  Superstep tidied_for_{};
};

}  // namespace polder
