// The cause log on a machine's disk and in the archive. docs/formats.md gives the layout.
#pragma once

#include <asio/io_context.hpp>
#include <filesystem>
#include <functional>

#include "os/files/disk_watch.hpp"
#include "os/process/task_thread.hpp"
#include "protocol/io.hpp"

namespace polder {

// Adds the logs in that machine's or archive's folder. Each goes as far as its files are sound.
void read_causes(const std::filesystem::path& directory, std::vector<CauseLog>& logs);

// Blocks, and throws std::system_error. Roots share the archive, so there each gives pod 0's view.
void write_causes(const std::filesystem::path& directory, MachineId writer,
                  const effect::WriteCauses& effect, std::optional<ViewNumber> view = {});

// Carries out WriteCauses on a thread of its own, so that no line waits behind a job save.
class CauseFiles {
 public:
  // `archive` may be empty. Answers reach `on_input` on the loop.
  CauseFiles(asio::io_context& loop, std::filesystem::path directory, std::filesystem::path archive,
             MachineId self, std::function<void(Input)> on_input);

  void perform(effect::WriteCauses effect);
  void note_root_view(ViewNumber view) { view_ = view; }  // before a new file in the archive
  Duration standstill(Time now) { return watch_.standstill(now); }
  bool is_in_archive() const { return watch_.is_in_archive(); }
  void finish() { thread_.finish(); }

 private:
  asio::io_context& loop_;
  std::filesystem::path directory_;
  std::filesystem::path archive_;
  MachineId self_;
  ViewNumber view_{};
  std::function<void(Input)> on_input_;
  bool has_failed_ = false;
  DiskWatch watch_;
  TaskThread thread_;
};

}  // namespace polder
