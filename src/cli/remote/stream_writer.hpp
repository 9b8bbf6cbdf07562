// Writes one of an agent's streams on the launching machine. It has a thread of its own, so that a
// slow reader holds up neither the other streams nor the agent's reports.
#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "os/process/task_thread.hpp"

namespace polder::remote {

class StreamWriter {
 public:
  StreamWriter(std::uint64_t handled_bytes, std::function<void(std::string_view)> write)
      : write_(std::move(write)), handled_bytes_(handled_bytes) {}

  void add(std::string text) {
    thread_.add([this, text = std::move(text)] {
      write_(text);
      handled_bytes_ += text.size();
    });
  }

  std::uint64_t handled_bytes() const { return handled_bytes_; }

 private:
  std::function<void(std::string_view)> write_;
  std::atomic<std::uint64_t> handled_bytes_;
  TaskThread thread_;
};

}  // namespace polder::remote
