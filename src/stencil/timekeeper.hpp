// Gives each stretch of a superstep's time to the accounts of `--summary`.
#pragma once

#include <utility>

#include "os/process/thread_time.hpp"
#include "polder/core.hpp"
#include "stencil/threads.hpp"

namespace polder::stencil {

class Timekeeper {
 public:
  Timekeeper(core::Effort& effort, Threads& threads) : effort_(effort), threads_(threads) {}

  // The program's thread has spent the time since the last booking on `account`. That gets the
  // share in which the threads were idle, or else the share of their cores that it took.
  void book(Duration& account) {
    const int threads = threads_.count();
    const Clock::time_point now = Clock::now();
    const Duration cpu = thread_cpu_time();
    const Threads::Usage before = std::exchange(usage_, threads_.usage());
    const Duration stretch = now - std::exchange(last_, now);
    const Duration idle = stretch - (usage_.busy - before.busy) / threads;
    const Duration taken = (cpu - std::exchange(own_cpu_, cpu)) / threads;
    const Duration share =
        &account == &effort_.stepping ? Duration{} : std::min(stretch, std::max(idle, taken));
    account += share;
    effort_.stepping += stretch - share;
    effort_.stepping_cores += (stretch - share) * threads;
    effort_.stepping_cpu += usage_.cpu - before.cpu;
  }

 private:
  using Clock = std::chrono::steady_clock;

  core::Effort& effort_;
  Threads& threads_;
  Threads::Usage usage_ = threads_.usage();
  Duration own_cpu_ = thread_cpu_time();
  Clock::time_point last_ = Clock::now();
};

}  // namespace polder::stencil
