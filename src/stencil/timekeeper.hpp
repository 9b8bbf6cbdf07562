// Gives each stretch of a superstep's time to one account of `--summary`.
#pragma once

#include <utility>

#include "os/process/thread_time.hpp"
#include "polder/core.hpp"

namespace polder::stencil {

class Timekeeper {
 public:
  Timekeeper(core::Effort& effort, int threads) : effort_(effort), threads_(threads) {}

  // The time since the last booking.
  void book(Duration& account) {
    const Clock::time_point now = Clock::now();
    account += now - std::exchange(last_, now);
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

 private:
  using Clock = std::chrono::steady_clock;

  core::Effort& effort_;
  int threads_;
  Clock::time_point last_ = Clock::now();
};

}  // namespace polder::stencil
