// A machine's record and job saves.
#pragma once

#include <asio/io_context.hpp>
#include <filesystem>
#include <functional>
#include <mutex>

#include "agent/disk/archive.hpp"
#include "agent/disk/disk_watch.hpp"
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
  void offer_archive_to(Volunteer& self) const;

  void perform(effect::WriteFile effect);
  void perform(effect::ReadFile effect);
  void perform(effect::DeleteFile effect);
  // `first` runs on the disk's thread, and must succeed for the record to be written.
  void perform(effect::WriteRecord effect, std::function<void(const DiskRecord&)> first = {});
  void perform(effect::Spill effect);

  // Moves the mark of what is printed in the record, ahead of all effects. It blocks.
  void note_printed(Round round);

  Duration standstill(Time now) { return watch_.standstill(now); }

  // Blocks until all effects are carried out. None may follow.
  void finish();

 private:
  void write_record(DiskRecord record);
  void enqueue(std::function<void()> task);
  void answer(Input input);

  asio::io_context& loop_;
  std::filesystem::path directory_;
  SaveFolder saves_;
  Allocator& allocator_;
  std::function<void(Input)> on_input_;
  std::vector<SaveFile> set_aside_;
  std::optional<Archive> archive_;
  std::mutex recording_;
  std::optional<DiskRecord> record_;  // the last that it has written
  DiskWatch watch_;
  TaskThread thread_;
};

}  // namespace polder
