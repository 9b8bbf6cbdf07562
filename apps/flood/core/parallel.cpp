#include "core/parallel.hpp"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <atomic>
#include <latch>
#include <map>
#include <mutex>

namespace flood {
namespace {

std::atomic<std::size_t> helper_count = 0;
thread_local bool is_in_task = false;

// Threads stay, since each has to set up GDAL and PROJ for itself.
asio::thread_pool& pool_of(std::size_t count) {
  static std::mutex mutex;
  static auto& pools = *new std::map<std::size_t, asio::thread_pool>();
  const std::scoped_lock lock(mutex);
  return pools.try_emplace(count, count).first->second;
}

// It outlives its call if a helper wakes too late to get a task.
struct Tasks {
  Tasks(std::size_t count, const std::function<void(std::size_t)>& task)
      : task(task), failures(count), done(static_cast<std::ptrdiff_t>(count)) {}

  void work() {
    is_in_task = true;
    for (std::size_t number = next++; number < failures.size(); number = next++) {
      try {
        if (number < failed) task(number);
      } catch (...) {
        failures[number] = std::current_exception();
        failed = number;
      }
      done.count_down();
    }
    is_in_task = false;
  }

  const std::function<void(std::size_t)>& task;
  std::vector<std::exception_ptr> failures;
  std::atomic<std::size_t> next = 0;
  std::atomic<std::size_t> failed = failures.size();
  std::latch done;
};

}  // namespace

void use_threads(int count) { helper_count = std::max(count, 1) - 1; }

void in_parallel(std::size_t count, const std::function<void(std::size_t)>& task) {
  const std::size_t helpers = helper_count;
  if (count <= 1 || helpers == 0 || is_in_task) {
    for (std::size_t number = 0; number < count; ++number) task(number);
    return;
  }
  const auto tasks = std::make_shared<Tasks>(count, task);
  for (std::size_t helper = 0; helper < std::min(helpers, count - 1); ++helper)
    asio::post(pool_of(helpers), [tasks] { tasks->work(); });
  tasks->work();
  tasks->done.wait();
  for (const std::exception_ptr& failure : tasks->failures) {
    if (failure) std::rethrow_exception(failure);
  }
}

std::vector<Window> parts_of(const Window& window) {
  constexpr Index kRows = 512;  // as in the chunks of a large hot start
  constexpr Index kPartsForEachThread = 3;
  constexpr Index kColumns = 8192;  // a file of strips is decoded once for each part across
  std::vector<Window> parts = tiles_of(window, kRows, kColumns);
  if (parts.size() >= kPartsForEachThread * (helper_count + 1)) return parts;
  return tiles_of(window, kRows / 2, kColumns);
}

void for_each_part(const Window& window, const std::function<void(const Window&)>& task) {
  const std::vector<Window> parts = parts_of(window);
  in_parallel(parts.size(), [&](std::size_t number) { task(parts[number]); });
}

std::vector<Window> tiles_of(const Window& window, Index rows, Index columns) {
  std::vector<Window> tiles;
  if (window.empty()) return tiles;
  for (Index top = window.top / rows * rows; top < window.bottom; top += rows) {
    for (Index left = window.left / columns * columns; left < window.right; left += columns)
      tiles.push_back(window & Window{top, left, top + rows, left + columns});
  }
  return tiles;
}

}  // namespace flood
