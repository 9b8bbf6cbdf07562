// Writes one of an agent's streams on the launching machine. It has a thread of its own, so that a
// slow reader holds up neither the other streams nor the agent's reports.
#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "cli/remote/lines/line_messages.hpp"
#include "os/process/task_thread.hpp"

namespace polder::remote {

class StreamWriter {
 public:
  StreamWriter(std::uint64_t handled_bytes, std::function<void(const Lines&)> write)
      : write_(std::move(write)), handled_bytes_(handled_bytes) {}

  void add(Lines lines) {
    thread_.add([this, lines = std::move(lines)] {
      write_(lines);
      handled_bytes_ += lines.skipped + lines.text.size();
    });
  }

  std::uint64_t handled_bytes() const { return handled_bytes_; }

 private:
  std::function<void(const Lines&)> write_;
  std::atomic<std::uint64_t> handled_bytes_;
  TaskThread thread_;
};

}  // namespace polder::remote
