#pragma once

#include <deque>
#include <future>

namespace flood {

// Files that are being synced. They wait for a disk rather than a core, and share its commits.
inline constexpr int kWritesAtOnce = 8;

// Runs tasks on other threads while the caller prepares the next, and throws what they throw.
class TaskQueue {
 public:
  explicit TaskQueue(int at_once) : at_once_(at_once) {}

  template <class Task>
  void add(Task task) {
    wait_until_at_most(at_once_ - 1);
    running_.push_back(std::async(std::launch::async, std::move(task)));
  }

  void finish() { wait_until_at_most(0); }

 private:
  void wait_until_at_most(int count) {
    for (; std::ssize(running_) > count; running_.pop_front()) running_.front().get();
  }

  int at_once_;
  std::deque<std::future<void>> running_;
};

}  // namespace flood
