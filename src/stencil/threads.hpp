// The threads with which one worker steps its cells, and the graph of tasks that they work through.
// The program's own thread only adds tasks, and is free to wait for other machines meanwhile.
#pragma once

#include <atomic>
#include <cfenv>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <set>
#include <span>
#include <thread>
#include <vector>

namespace polder::stencil {

// Work in small portions, between which it gives way to any task of a lower priority.
class Task {
 public:
  using Priority = std::int64_t;  // from 0

  explicit Task(Priority priority) : priority_(priority) {}
  Task(const Task&) = delete;
  Task& operator=(const Task&) = delete;
  virtual ~Task() = default;

  // Before it is added. The other is added earlier, and must live until this one has been added.
  void follow(Task& other) { leaders_.push_back(&other); }

 private:
  friend class Threads;

  // Returns whether more is left.
  virtual bool do_a_portion() = 0;

  Priority priority_;
  std::uint64_t number_ = 0;  // among equals, the earlier goes first
  std::vector<Task*> leaders_;
  std::vector<Task*> followers_;
  int unfinished_leaders_ = 0;
  bool is_done_ = false;
  bool is_awaited_ = false;
  std::atomic<bool> is_withdrawn_ = false;
};

// A task may call add(). All else is for the program's thread.
class Threads {
 public:
  // Summed over all threads, for the tasks that were added.
  struct Usage {
    std::chrono::nanoseconds busy{};
    std::chrono::nanoseconds cpu{};
  };

  explicit Threads(int count);
  ~Threads();

  int count() const { return static_cast<int>(helpers_.size()); }

  void add(std::span<Task* const> tasks);
  // Throws what any task has thrown, after which none is begun.
  void wait_for(std::span<Task* const> tasks);
  // Ends a task that follows none, after the portion under way.
  void withdraw(Task& task);

  // Tasks run only between these two. pause() waits for the portions under way.
  void resume();
  void pause();
  // While paused. The first does all tasks on the caller's thread, and the second forgets them.
  void work_alone();
  void drop_all();

  // At once, also while paused. The caller's thread takes part.
  void for_each(std::size_t count, const std::function<void(std::size_t)>& work);

  Usage usage();

 private:
  using Lock = std::unique_lock<std::mutex>;

  struct Helper {
    std::mutex mutex;
    std::condition_variable called;
    std::atomic<bool> is_called = false;
    Task* task = nullptr;  // none if it is to end
    std::jthread thread;
  };

  struct GoesFirst {
    bool operator()(const Task* a, const Task* b) const {
      return std::pair(a->priority_, a->number_) < std::pair(b->priority_, b->number_);
    }
  };

  Lock enter();
  void leave(Lock lock);
  void serve(Helper& helper);
  Task* run(Task& task, Helper& helper);
  Task* take();
  void put_down(Task& task, bool is_left);
  void count_running(const Task& task, int change);
  void await(Lock& lock, std::span<Task* const> tasks, bool gives_up);
  static void call(Helper& helper);

  std::mutex mutex_;
  std::condition_variable changed_;
  std::set<Task*, GoesFirst> ready_;
  std::vector<Helper*> idle_;
  std::uint64_t added_ = 0;
  int running_ = 0;  // but for those of for_each()
  int awaited_ = 0;
  bool is_paused_ = true;
  std::exception_ptr failure_;
  Usage usage_;
  std::chrono::steady_clock::time_point counted_until_;
  std::fenv_t arithmetic_{};  // the program's, so that no result depends on the thread
  alignas(64) std::atomic<Task::Priority> bar_ = 0;  // a task above it gives way
  alignas(64) std::deque<Helper> helpers_;
};

}  // namespace polder::stencil
