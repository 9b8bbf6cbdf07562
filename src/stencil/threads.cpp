#include "stencil/threads.hpp"

#include <atomic>
#include <utility>

namespace polder::stencil {

Threads::Threads(int count) {
  while (std::ssize(helpers_) + 1 < count) helpers_.emplace_back([this] { serve(); });
}

Threads::~Threads() {
  const std::scoped_lock lock(mutex_);
  closing_ = true;
  posted_.notify_all();
}

void Threads::serve() {
  std::unique_lock lock(mutex_);
  for (std::uint64_t seen = 0;; seen = jobs_) {
    posted_.wait(lock, [&] { return closing_ || (job_ != nullptr && jobs_ != seen); });
    if (closing_) return;
    const std::function<void()>& job = *job_;
    ++busy_;
    std::fesetenv(&arithmetic_);
    lock.unlock();
    attempt(job);
    lock.lock();
    if (--busy_ == 0) ended_.notify_one();
  }
}

void Threads::attempt(const std::function<void()>& job) {
  try {
    job();
  } catch (...) {
    const std::scoped_lock lock(mutex_);
    if (!failure_) failure_ = std::current_exception();
  }
}

void Threads::run(const std::function<void()>& job, const std::function<void()>& errand) {
  std::unique_lock lock(mutex_);
  job_ = &job;
  ++jobs_;
  std::fegetenv(&arithmetic_);
  lock.unlock();
  posted_.notify_all();
  if (errand) attempt(errand);
  attempt(job);
  lock.lock();
  job_ = nullptr;
  ended_.wait(lock, [&] { return busy_ == 0; });
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void Threads::for_each(std::size_t count, const std::function<void(std::size_t)>& task) {
  std::atomic<std::size_t> next = 0;
  const auto job = [&] {
    for (std::size_t taken = next++; taken < count; taken = next++) task(taken);
  };
  count > 1 ? run(job) : job();
}

}  // namespace polder::stencil
