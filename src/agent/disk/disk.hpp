// A machine's record and job saves.
#pragma once

#include <asio/io_context.hpp>
#include <filesystem>
#include <functional>
#include <mutex>

#include "agent/disk/archive.hpp"
#include "agent/disk/archive_claim.hpp"
#include "agent/disk/record_guard.hpp"
#include "agent/gauges/disk_gauge.hpp"
#include "os/files/disk_watch.hpp"
#include "os/files/reserve.hpp"
#include "os/process/task_thread.hpp"
#include "protocol/io.hpp"

namespace polder {

// Carries out disk effects in order, on a thread of its own.
class Disk {
 public:
  // Answers reach `on_input` on the loop.
  Disk(asio::io_context& loop, std::filesystem::path directory, Allocator& allocator,
       std::function<void(Input)> on_input, std::optional<Archive> archive = {});

  // Call one of these before any effect. The first blocks while it verifies every file. The second
  // keeps the files out of the run, and deletes them once the job has a newer save.
  void offer_to(Volunteer& self) const;
  void set_files_aside();

  // Also before any effect, and only on a founder. It may block for seconds.
  void offer_archive_to(Volunteer& self);
  // After that, before each proposal of a plan. The answer comes on the loop.
  void claim_archive(std::function<void(bool is_taken)> on_answer);

  void perform(effect::WriteFile effect);
  void perform(effect::ReadFile effect);
  void perform(effect::DeleteFile effect);
  void perform(effect::WriteRecord effect, RecordGuard guard = {});
  void perform(effect::Spill effect);
  void perform(effect::TryDisk effect);

  // Writes the last record with that mark of what is printed, ahead of all effects, which may hang
  // in the archive, and even if the disk is full. It blocks. No effect may follow.
  void note_printed(Round round);

  Duration standstill(Time now) { return watch_.standstill(now); }
  bool is_in_archive() const { return watch_.is_in_archive(); }
  DiskGauge::Use use() const { return gauge_.use(); }

  // Blocks until all effects are carried out. None may follow.
  void finish();
  // After that: why a file of a save is not on this disk, for the last such.
  const std::optional<std::string>& failure_to_save() const { return failure_to_save_; }

 private:
  void write_record(const DiskRecord& record);
  DiskRecord last_record(Round printed);
  Archive& watched_archive();  // on the disk's thread
  void enqueue(std::function<void()> task);
  void answer(Input input);

  asio::io_context& loop_;
  std::filesystem::path directory_;
  SaveFolder saves_;
  Allocator& allocator_;
  std::function<void(Input)> on_input_;
  std::vector<SaveFile> set_aside_;
  std::optional<Archive> archive_;
  std::optional<ArchiveClaim> claim_;
  // A machine that was replaced for its disk returns all the same, to be kept out.
  std::exception_ptr failure_to_open_;
  std::optional<std::string> failure_to_save_;
  std::optional<DiskRecord> wanted_;  // the last that it was asked to write
  RecordGuard guard_;                 // of that one
  std::mutex recording_;              // for the next three
  std::optional<DiskRecord> record_;  // the last that it has written
  bool is_closed_ = false;            // and that is the last of all
  Reserve reserve_;
  DiskWatch watch_;
  DiskGauge gauge_;
  TaskThread thread_;
};

}  // namespace polder
