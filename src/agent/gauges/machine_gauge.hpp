// The figures that the agent takes of itself, its disk and its traffic.
#pragma once

#include <deque>

#include "agent/gauges/disk_gauge.hpp"
#include "protocol/messages/figures.hpp"

namespace polder {

class MachineGauge {
 public:
  // A turn begins that much later than it was due. `cpu` is the thread's so far.
  void note_turn(Duration late, Duration cpu);

  bool is_due(Time now) const;

  // Adds its own to the figures. `bytes` have passed the network so far.
  void complete(MachineFigures& figures, Time now, const DiskGauge::Use& disk, std::uint64_t bytes);

 private:
  struct Reading {
    Time time;
    Duration stalled{};
    Duration disk_busy{};
    std::uint64_t bytes = 0;
  };

  Duration cpu_{};
  Duration stalled_{};
  std::deque<Reading> readings_;
};

}  // namespace polder
