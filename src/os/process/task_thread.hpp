// A thread that runs tasks in order. Unlike Asio's pool, it finishes them when it is destroyed, so
// declare it after all that they use.
#pragma once

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

namespace polder {

class TaskThread {
 public:
  ~TaskThread() { finish(); }

  void add(auto task) { asio::post(pool_, std::move(task)); }

  // Blocks until all have run. None may follow.
  void finish() { pool_.join(); }

 private:
  asio::thread_pool pool_{1};
};

}  // namespace polder
