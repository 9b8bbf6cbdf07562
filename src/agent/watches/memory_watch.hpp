// Looks after this machine's memory. A seated machine tells how much its workers use, and a spare
// keeps that much warm, and room for the copies that it will fetch.
#pragma once

#include "agent/watches/warm_memory.hpp"
#include "agent/workers/workers.hpp"
#include "protocol/machine.hpp"

namespace polder {

class MemoryWatch {
 public:
  MemoryWatch(Arena& arena, Workers& workers, const Reporter& reporter, std::string machine_name)
      : arena_(arena), workers_(workers), reporter_(reporter), name_(std::move(machine_name)) {}

  // In each turn.
  std::optional<input::ShortOfMemory> tend(Time now);
  // The same, once there is a run. Returns what a seat needs, if that is more than the job knows.
  std::optional<std::uint64_t> weigh(const Machine& machine, Time now);

  void make_room_for_workers() { warm_memory_.release(); }

 private:
  Arena& arena_;
  Workers& workers_;
  const Reporter& reporter_;
  std::string name_;
  WarmMemory warm_memory_;
  std::uint64_t save_bytes_ = 0;  // for which a spare has its arena ready
  Time trim_due_;
  Time weighing_due_;
};

}  // namespace polder
