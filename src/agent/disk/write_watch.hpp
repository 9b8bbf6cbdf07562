// Tells a disk that hangs from one that is slow, by the writes of the thread that serves it.
#pragma once

#include <algorithm>
#include <utility>

#include "model/ids.hpp"
#include "os/files/files.hpp"

namespace polder {

class WriteWatch {
 public:
  // On that thread, before each task that writes, and after every task.
  void begin() {
    count_writes_in(writes_);
    ++writes_;
    is_writing_ = true;
  }
  void end() { is_writing_ = false; }

  // For how long a write has got no further. Ask at least once a second, from one other thread.
  Duration standstill(Time now) {
    // A longer gap is a pause of this machine, and no fault of the disk.
    const auto gap = std::min<Duration>(now - std::exchange(asked_, now), std::chrono::seconds(1));
    const std::uint64_t writes = writes_;
    const bool stands = std::exchange(seen_, writes) == writes && is_writing_;
    return standstill_ = stands ? standstill_ + gap : Duration();
  }

 private:
  std::atomic<std::uint64_t> writes_ = 0;
  std::atomic<bool> is_writing_ = false;
  std::uint64_t seen_ = 0;
  Time asked_;
  Duration standstill_{};
};

}  // namespace polder
