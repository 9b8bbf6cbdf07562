// Tells a disk that hangs from one that is slow, by the progress of the thread that serves it.
#pragma once

#include <algorithm>
#include <utility>

#include "model/ids.hpp"
#include "os/files/files.hpp"

namespace polder {

class DiskWatch {
 public:
  // On that thread, around each task.
  void begin() {
    count_progress_in(progress_);
    ++progress_;
    is_in_archive_ = false;
    is_busy_ = true;
  }
  void turn_to_archive() { is_in_archive_ = true; }  // for the rest of the task
  void end() { is_busy_ = false; }

  bool is_in_archive() const { return is_busy_ && is_in_archive_; }

  // For how long a task has got no further. Ask at least once a second, from one other thread.
  Duration standstill(Time now) {
    // A longer gap is a pause of this machine, and no fault of the disk.
    const auto gap = std::min<Duration>(now - std::exchange(asked_, now), std::chrono::seconds(1));
    const std::uint64_t progress = progress_;
    const bool stands = std::exchange(seen_, progress) == progress && is_busy_;
    return standstill_ = stands ? standstill_ + gap : Duration();
  }

 private:
  std::atomic<std::uint64_t> progress_ = 0;
  std::atomic<bool> is_busy_ = false;
  std::atomic<bool> is_in_archive_ = false;
  std::uint64_t seen_ = 0;
  Time asked_;
  Duration standstill_{};
};

}  // namespace polder
