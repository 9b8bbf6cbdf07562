// The threads with which one worker steps its cells.
#pragma once

#include <cfenv>
#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace polder::stencil {

class Threads {
 public:
  explicit Threads(int count);  // the caller's own included
  ~Threads();

  int count() const { return static_cast<int>(helpers_.size()) + 1; }

  // Runs `job` on the caller's thread, after `errand`, and on all others that wake in time. Returns
  // when all have ended, and throws what any of them threw.
  void run(const std::function<void()>& job, const std::function<void()>& errand = {});

  void for_each(std::size_t count, const std::function<void(std::size_t)>& task);

 private:
  void serve();
  void attempt(const std::function<void()>& job);

  std::mutex mutex_;
  std::condition_variable posted_;
  std::condition_variable ended_;
  const std::function<void()>* job_ = nullptr;  // null once it is too late to join
  std::fenv_t arithmetic_{};  // the caller's, so that no result depends on the thread
  std::uint64_t jobs_ = 0;
  int busy_ = 0;
  bool closing_ = false;
  std::exception_ptr failure_;
  std::vector<std::jthread> helpers_;
};

}  // namespace polder::stencil
