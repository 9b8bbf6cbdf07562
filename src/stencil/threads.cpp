#include "stencil/threads.hpp"

#include <utility>

#include "os/process/thread_time.hpp"

namespace polder::stencil {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Task::Priority kAtOnce = -1;

// To fall asleep and be woken takes about so long in a virtual machine.
constexpr std::chrono::microseconds kLongestSpin{50};

bool comes_soon(auto has_come) {
  if (has_come()) return true;
  for (const Clock::time_point end = Clock::now() + kLongestSpin; Clock::now() < end;) {
    if (has_come()) return true;
  }
  return false;
}

class Errand : public Task {
 public:
  explicit Errand(std::function<void()> work) : Task(kAtOnce), work_(std::move(work)) {}

 private:
  bool do_a_portion() override {
    work_();
    return false;
  }

  std::function<void()> work_;
};

}  // namespace

Threads::Threads(int count) : helpers_(count) {
  for (Helper& helper : helpers_) {
    idle_.push_back(&helper);
    helper.thread = std::jthread([&] { serve(helper); });
  }
}

Threads::~Threads() {
  pause();
  for (Helper& helper : helpers_) call(helper);
}

Threads::Lock Threads::enter() {
  Lock lock(mutex_, std::defer_lock);
  if (!comes_soon([&] { return lock.try_lock(); })) lock.lock();
  return lock;
}

// Hands what is ready to those who are idle, and wakes them once others can have the lock.
void Threads::leave(Lock lock) {
  std::vector<Helper*> called;
  while (!idle_.empty() && (idle_.back()->task = take()) != nullptr) {
    called.push_back(idle_.back());
    idle_.pop_back();
  }
  const Task::Priority bar = is_paused_ || failure_ ? kAtOnce
                             : ready_.empty()       ? std::numeric_limits<Task::Priority>::max()
                                                    : (*ready_.begin())->priority_;
  bar_.store(bar, std::memory_order_relaxed);
  lock.unlock();
  for (Helper* helper : called) call(*helper);
}

void Threads::call(Helper& helper) {
  {
    const std::scoped_lock lock(helper.mutex);
    helper.is_called = true;
  }
  helper.called.notify_one();
}

void Threads::serve(Helper& helper) {
  const auto is_called = [&] { return helper.is_called.load(); };
  while (true) {
    if (count() == 1 || !comes_soon(is_called)) {
      Lock lock(helper.mutex);
      helper.called.wait(lock, is_called);
    }
    helper.is_called = false;
    Task* task = std::exchange(helper.task, nullptr);
    if (task == nullptr) return;
    while (task != nullptr) task = run(*task, helper);
  }
}

// Returns the next task, or else the helper is idle.
Task* Threads::run(Task& task, Helper& helper) {
  const Duration cpu_before = thread_cpu_time();
  if (task.priority_ != kAtOnce) std::fesetenv(&arithmetic_);
  bool is_left = false;
  std::exception_ptr failure;
  try {
    do {
      is_left = task.do_a_portion();
    } while (is_left && !task.is_withdrawn_ &&
             task.priority_ <= bar_.load(std::memory_order_relaxed));
  } catch (...) {
    failure = std::current_exception();
  }
  const Duration cpu = thread_cpu_time() - cpu_before;

  Lock lock = enter();
  if (task.priority_ != kAtOnce) usage_.cpu += cpu;
  if (failure && !failure_) {
    failure_ = std::move(failure);
    changed_.notify_one();
  }
  count_running(task, -1);
  put_down(task, is_left && !task.is_withdrawn_);
  Task* const next = take();
  if (next == nullptr) idle_.push_back(&helper);
  leave(std::move(lock));
  return next;
}

Task* Threads::take() {
  if (ready_.empty()) return nullptr;
  Task* const task = *ready_.begin();
  if ((is_paused_ || failure_) && task->priority_ != kAtOnce) return nullptr;
  ready_.erase(ready_.begin());
  count_running(*task, 1);
  return task;
}

void Threads::put_down(Task& task, bool is_left) {
  if (is_left) {
    ready_.insert(&task);
    return;
  }
  task.is_done_ = true;
  for (Task* follower : task.followers_) {
    if (--follower->unfinished_leaders_ == 0) ready_.insert(follower);
  }
  if (task.is_awaited_ && --awaited_ == 0) changed_.notify_one();
}

void Threads::count_running(const Task& task, int change) {
  if (task.priority_ == kAtOnce) return;
  const Clock::time_point now = Clock::now();
  usage_.busy += running_ * (now - std::exchange(counted_until_, now));
  running_ += change;
  if (running_ == 0 && is_paused_) changed_.notify_one();
}

void Threads::add(std::span<Task* const> tasks) {
  Lock lock = enter();
  for (Task* task : tasks) {
    task->number_ = ++added_;
    for (Task* leader : task->leaders_) {
      if (leader->is_done_) continue;
      leader->followers_.push_back(task);
      ++task->unfinished_leaders_;
    }
    if (task->unfinished_leaders_ == 0) ready_.insert(task);
  }
  leave(std::move(lock));
}

void Threads::await(Lock& lock, std::span<Task* const> tasks, bool gives_up) {
  for (Task* task : tasks) awaited_ += !task->is_done_ && !std::exchange(task->is_awaited_, true);
  changed_.wait(lock, [&] { return awaited_ == 0 || (gives_up && failure_); });
  for (Task* task : tasks) task->is_awaited_ = false;
  awaited_ = 0;
}

void Threads::wait_for(std::span<Task* const> tasks) {
  Lock lock = enter();
  await(lock, tasks, true);
  if (failure_) std::rethrow_exception(failure_);
}

void Threads::withdraw(Task& task) {
  Lock lock = enter();
  task.is_withdrawn_ = true;
  if (ready_.erase(&task) == 0) await(lock, std::array{&task}, false);
  leave(std::move(lock));
}

void Threads::resume() {
  Lock lock = enter();
  if (std::exchange(is_paused_, false)) std::fegetenv(&arithmetic_);
  leave(std::move(lock));
}

void Threads::pause() {
  Lock lock = enter();
  is_paused_ = true;
  bar_ = kAtOnce;
  changed_.wait(lock, [&] { return running_ == 0; });
}

void Threads::work_alone() {
  for (Lock lock = enter(); !ready_.empty();) {
    Task* const task = ready_.extract(ready_.begin()).value();
    count_running(*task, 1);
    const Duration cpu_before = thread_cpu_time();
    lock.unlock();
    try {
      while (task->do_a_portion()) continue;
    } catch (...) {
      lock.lock();
      count_running(*task, -1);
      throw;
    }
    lock.lock();
    usage_.cpu += thread_cpu_time() - cpu_before;
    count_running(*task, -1);
    put_down(*task, false);
  }
}

void Threads::drop_all() {
  const Lock lock = enter();
  ready_.clear();
}

void Threads::for_each(std::size_t count, const std::function<void(std::size_t)>& work) {
  std::fenv_t arithmetic{};
  std::fegetenv(&arithmetic);
  std::atomic<std::size_t> next = 0;
  std::once_flag first_failure;
  std::exception_ptr failure;
  const auto take_part = [&] {
    std::fesetenv(&arithmetic);
    try {
      for (std::size_t taken = next++; taken < count; taken = next++) work(taken);
    } catch (...) {
      std::call_once(first_failure, [&] { failure = std::current_exception(); });
    }
  };
  std::deque<Errand> errands;
  std::vector<Task*> tasks;
  while (tasks.size() + 1 < std::min(count, helpers_.size())) {
    tasks.push_back(&errands.emplace_back(std::ref(take_part)));
  }
  add(tasks);
  take_part();
  for (Errand& errand : errands) withdraw(errand);
  if (failure) std::rethrow_exception(failure);
}

Threads::Usage Threads::usage() {
  const Lock lock = enter();
  return {usage_.busy + running_ * (Clock::now() - counted_until_), usage_.cpu};
}

}  // namespace polder::stencil
