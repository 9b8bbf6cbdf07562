#include "stencil/threads.hpp"

#include <atomic>
#include <utility>

namespace polder::stencil {

Threads::Threads(int count, bool may_leave) : count_(count) {
  for (int helper = may_leave ? 0 : 1; helper < count; ++helper) {
    helpers_.emplace_back([this] { serve(); });
  }
}

Threads::~Threads() {
  const std::scoped_lock lock(mutex_);
  closing_ = true;
  posted_.notify_all();
}

void Threads::serve() {
  std::unique_lock lock(mutex_);
  while (true) {
    posted_.wait(lock, [&] { return closing_ || places_ > 0; });
    if (closing_) return;
    --places_;
    ++busy_;
    lock.unlock();
    attempt(job_);
    lock.lock();
    places_ = 0;  // a job returns only when it has nothing more to give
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

void Threads::post(std::function<void()> job, int places) {
  std::unique_lock lock(mutex_);
  job_ = std::move(job);
  places_ = places;
  lock.unlock();
  while (places-- > 0) posted_.notify_one();
}

void Threads::join() {
  std::unique_lock lock(mutex_);
  places_ = 0;
  ended_.wait(lock, [&] { return busy_ == 0; });
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void Threads::run(const std::function<void()>& job, const std::function<void()>& errand) {
  post(job, count_ - 1);
  if (errand) attempt(errand);
  attempt(job);
  join();
}

void Threads::for_each(std::size_t count, const std::function<void(std::size_t)>& task) {
  std::atomic<std::size_t> next = 0;
  const auto job = [&] {
    for (std::size_t taken = next++; taken < count; taken = next++) task(taken);
  };
  count > 1 ? run(job) : job();
}

}  // namespace polder::stencil
