// Writes one of an agent's streams on the launching machine.
#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "cli/remote/lines/line_messages.hpp"
#include "cli/remote/writers.hpp"

namespace polder::remote {

class StreamWriter {
 public:
  StreamWriter(asio::thread_pool& pool, std::uint64_t handled_bytes,
               std::function<void(const Lines&)> write)
      : write_(std::move(write)), handled_bytes_(handled_bytes), queue_(pool) {}

  void add(Lines lines) {
    queue_.add([this, lines = std::move(lines)] {
      write_(lines);
      handled_bytes_ += lines.skipped + lines.text.size();
    });
  }

  std::uint64_t handled_bytes() const { return handled_bytes_; }
  bool is_idle() const { return queue_.is_idle(); }

 private:
  std::function<void(const Lines&)> write_;
  std::atomic<std::uint64_t> handled_bytes_;
  TaskQueue queue_;
};

}  // namespace polder::remote
