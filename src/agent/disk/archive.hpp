// One more copy of each job save, in a folder that all machines share. Each machine writes its own
// seats' files. The one in the first seat keeps the record and deletes old saves, as long as no
// other run has taken the record. All calls block, and throw std::system_error if the folder fails.
#pragma once

#include "agent/disk/archive_lease.hpp"
#include "agent/disk/save_folder.hpp"

namespace polder {

class Archive {
 public:
  explicit Archive(const std::filesystem::path& directory);
  const std::filesystem::path& directory() const { return directory_; }

  // Adds its record and its newest saves to what `self` offers. No file is verified until it is
  // read.
  void offer_to(Volunteer& self) const;
  bool is_in_use() const { return ArchiveLease::is_held(directory_); }

  // Does nothing unless the seat is this machine's, as of its last record.
  void keep(const SaveFile& file, const Frame& image) const;

  // Takes note of this machine's new record, and copies from `disk` what its new seats lack.
  // `on_loss` is called, on another thread, if some other run then takes the archive. The archive's
  // record names a job save only once all its files are here. Until then, this returns why not.
  std::string follow(const DiskRecord& record, const SaveFolder& disk,
                     const std::function<void(std::string)>& on_loss);
  void release() { lease_.reset(); }

  // None if it is missing. A corrupt file is set aside and throws, and an unreadable one only
  // throws.
  std::optional<Frame> read(const SaveFile& file, Allocator& allocator) const;

 private:
  bool is_wanted(const SaveFile& file) const;
  bool try_to_keep_record(DiskRecord record, bool is_whole);
  void delete_torn_saves(const DiskRecord& record) const;
  std::string find_shortfall(const DiskRecord& record);
  void hold_lease(const DiskRecord& record, const std::function<void(std::string)>& on_loss);
  void delete_old_saves(const DiskRecord& record);

  std::filesystem::path directory_;
  SaveFolder saves_;
  bool keeps_record_ = false;
  std::optional<JobId> unsaved_job_;  // whose record this run has replaced
  DiskRecord own_;                    // the last of this machine
  Superstep whole_{};  // the newest job save of this run that is known to be whole here
  Superstep tidied_for_{};
  std::optional<ArchiveLease> lease_;
};

}  // namespace polder
