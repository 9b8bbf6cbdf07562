// Gives each stretch of a superstep's time to one account of `--summary`.
#pragma once

#include <mutex>
#include <utility>

#include "os/process/thread_time.hpp"
#include "polder/core.hpp"

namespace polder::stencil {

class Timekeeper {
 public:
  Timekeeper(core::Effort& effort, int threads) : effort_(effort), threads_(threads) {}

  // The time since the last booking, less what the threads have stepped behind the caller. They
  // must have ended.
  void book(Duration& account) {
    const Duration behind = std::exchange(cores_behind_, {});
    effort_.stepping += behind / threads_;
    effort_.stepping_cores += behind;
    effort_.stepping_cpu += std::exchange(cpu_behind_, {});
    const Clock::time_point now = Clock::now();
    account += now - std::exchange(last_, now) - behind / threads_;
  }

  // The same, for time that the runtime accounts for.
  void skip() {
    Duration others{};
    book(others);
  }

  // Runs `work`, which keeps all threads at the kernel.
  void step(auto work) {
    const Duration cpu_before = process_cpu_time();
    work();
    effort_.stepping_cpu += process_cpu_time() - cpu_before;
    Duration stretch{};
    book(stretch);
    effort_.stepping += stretch;
    effort_.stepping_cores += stretch * threads_;
  }

  // Runs `work` on one thread in the midst of step(), and moves that thread's share to `account`.
  void step_aside(Duration& account, auto work) {
    const Duration before = thread_cpu_time();
    work();
    const Duration cpu = thread_cpu_time() - before;
    effort_.stepping_cpu -= cpu;
    effort_.stepping_cores -= cpu;
    effort_.stepping -= cpu / threads_;
    account += cpu / threads_;
  }

  // Runs `work`, which is one thread's at the kernel while the caller does something else.
  void step_behind(auto work) {
    const Clock::time_point began = Clock::now();
    const Duration cpu_before = thread_cpu_time();
    work();
    const std::scoped_lock lock(mutex_);
    cores_behind_ += Clock::now() - began;
    cpu_behind_ += thread_cpu_time() - cpu_before;
  }

 private:
  using Clock = std::chrono::steady_clock;

  core::Effort& effort_;
  int threads_;
  Clock::time_point last_ = Clock::now();
  std::mutex mutex_;
  Duration cores_behind_{};
  Duration cpu_behind_{};
};

}  // namespace polder::stencil
