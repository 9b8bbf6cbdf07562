// Writes one of an agent's streams on the launching machine. It has a thread of its own, so that a
// slow reader holds up neither the other streams nor the agent's reports.
#pragma once

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <functional>
#include <string>

namespace polder::remote {

class StreamWriter {
 public:
  explicit StreamWriter(std::function<void(std::string_view)> write) : write_(std::move(write)) {}
  ~StreamWriter() { thread_.join(); }

  void add(std::string text) {
    asio::post(thread_, [this, text = std::move(text)] {
      write_(text);
      handled_bytes_ += text.size();
    });
  }

  std::uint64_t handled_bytes() const { return handled_bytes_; }

 private:
  std::function<void(std::string_view)> write_;
  std::atomic<std::uint64_t> handled_bytes_ = 0;
  asio::thread_pool thread_{1};
};

}  // namespace polder::remote
