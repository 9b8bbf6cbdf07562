// The threads with which one worker steps its cells.
#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace polder::stencil {

class Threads {
 public:
  // So many work at once. If the caller `may_leave` a job to the others, there is one in its place.
  Threads(int count, bool may_leave);
  ~Threads();

  int count() const { return count_; }

  // Runs `job` on the caller's thread, after `errand`, and on all others that wake in time. Returns
  // when all have ended, and throws what any of them threw.
  void run(const std::function<void()>& job, const std::function<void()>& errand = {});

  void for_each(std::size_t count, const std::function<void(std::size_t)>& task);

  // The two halves of run(), without the caller's own part.
  void leave(std::function<void()> job) { post(std::move(job), count_); }
  void join();

 private:
  void post(std::function<void()> job, int places);
  void serve();
  void attempt(const std::function<void()>& job);

  int count_;
  std::mutex mutex_;
  std::condition_variable posted_;
  std::condition_variable ended_;
  std::function<void()> job_;
  int places_ = 0;  // for helpers that may yet begin it
  int busy_ = 0;
  bool closing_ = false;
  std::exception_ptr failure_;
  std::vector<std::jthread> helpers_;
};

}  // namespace polder::stencil
