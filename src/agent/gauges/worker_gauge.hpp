// Turns what a machine's workers tell of their time into its figures.
#pragma once

#include <sys/types.h>

#include <deque>
#include <map>

#include "model/worker_messages.hpp"
#include "os/process/cores.hpp"
#include "protocol/messages/figures.hpp"

namespace polder {

class WorkerGauge {
 public:
  void note(Rank rank, pid_t process, const TimeSpent& spent);
  void forget(Rank rank) { readings_.erase(rank); }

  // Without the cost of `work`, and without what is not about workers.
  MachineFigures figures() const;

 private:
  // Since the worker started.
  struct Reading {
    Duration total{};
    Duration waiting{};
    core::Effort effort;
    Duration cpu{};      // of all its threads
    Duration running{};  // these two of its first thread
    Duration queued{};
  };

  std::map<Rank, std::deque<Reading>> readings_;
  std::size_t cores_ = usable_cores();
};

}  // namespace polder
