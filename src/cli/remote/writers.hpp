// The threads on which a stand-in writes, for all its machines. Each kind of writing has its own,
// so that a slow reader or disk holds up neither the other kinds nor the machines' reports.
#pragma once

#include <asio/post.hpp>
#include <asio/strand.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <memory>

namespace polder::remote {

struct Writers {
  // A new root waits on its thread for the lines of earlier ones, which need others.
  static constexpr std::size_t kForOutput = 3;
  static constexpr std::size_t kForResults = 3;

  static std::size_t threads_for(std::size_t machines) {
    return std::min(machines, kForOutput) + std::min(machines, kForResults) + 2;
  }

  explicit Writers(std::size_t machines)
      : output(std::min(machines, kForOutput)), results(std::min(machines, kForResults)) {}

  asio::thread_pool output;
  asio::thread_pool results;
  asio::thread_pool messages{1};
  asio::thread_pool events{1};
};

// Runs one machine's tasks in order. It waits for them when it is destroyed, so declare it after
// all that they use.
class TaskQueue {
 public:
  explicit TaskQueue(asio::thread_pool& pool) : strand_(pool.get_executor()) {}
  TaskQueue(const TaskQueue&) = delete;
  TaskQueue& operator=(const TaskQueue&) = delete;
  ~TaskQueue() {
    for (std::size_t left = 0; (left = *unfinished_) > 0;) unfinished_->wait(left);
  }

  void add(auto task) {
    ++*unfinished_;
    asio::post(strand_, [task = std::move(task), unfinished = unfinished_] {
      task();
      if (--*unfinished == 0) unfinished->notify_one();
    });
  }

  bool is_idle() const { return *unfinished_ == 0; }

 private:
  asio::strand<asio::thread_pool::executor_type> strand_;
  std::shared_ptr<std::atomic<std::size_t>> unfinished_ =
      std::make_shared<std::atomic<std::size_t>>(0);
};

}  // namespace polder::remote
