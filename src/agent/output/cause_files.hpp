// The cause log on a machine's disk and in the archive. docs/formats.md gives the layout.
#pragma once

#include <asio/io_context.hpp>
#include <filesystem>
#include <functional>

#include "agent/disk/disk_watch.hpp"
#include "os/process/task_thread.hpp"
#include "protocol/io.hpp"

namespace polder {

// Adds the logs in that machine's or archive's folder. Each goes as far as its files are sound.
void read_causes(const std::filesystem::path& directory, std::vector<CauseLog>& logs);

// Blocks, and throws std::system_error.
void write_causes(const std::filesystem::path& directory, MachineId writer,
                  const effect::WriteCauses& effect);

// Carries out WriteCauses on a thread of its own, so that no line waits behind a job save.
class CauseFiles {
 public:
  // `archive` may be empty. Answers reach `on_input` on the loop.
  CauseFiles(asio::io_context& loop, std::filesystem::path directory, std::filesystem::path archive,
             MachineId self, std::function<void(Input)> on_input);

  void perform(effect::WriteCauses effect);
  Duration standstill(Time now) { return watch_.standstill(now); }
  bool is_in_archive() const { return watch_.is_in_archive(); }
  void finish() { thread_.finish(); }

 private:
  asio::io_context& loop_;
  std::filesystem::path directory_;
  std::filesystem::path archive_;
  MachineId self_;
  std::function<void(Input)> on_input_;
  bool has_failed_ = false;
  DiskWatch watch_;
  TaskThread thread_;
};

}  // namespace polder
