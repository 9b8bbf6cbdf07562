#include "agent/gauges/machine_gauge.hpp"

#include "protocol/timer.hpp"

namespace polder {
namespace {

constexpr Duration kReadingGap = 500ms;

// Machines that hardly stall at all are not told apart.
constexpr float kLeastStalls = 0.01F;

}  // namespace

// An agent that is late for its own work only has much to do.
void MachineGauge::note_turn(Duration late, Duration cpu) {
  stalled_ += std::max(Duration(), late - (cpu - std::exchange(cpu_, cpu)));
}

bool MachineGauge::is_due(Time now) const {
  return readings_.empty() || now - readings_.back().time >= kReadingGap;
}

void MachineGauge::complete(MachineFigures& figures, Time now, const DiskGauge::Use& disk,
                            std::uint64_t bytes) {
  readings_.push_back({now, stalled_, disk.busy, bytes});
  while (readings_.size() > 2 && now - readings_[1].time >= kFiguresSpan) readings_.pop_front();
  const Reading& first = readings_.front();
  const auto rate = [span = seconds(std::max(now - first.time, kFiguresSpan))](double amount) {
    return static_cast<float>(amount / span);
  };
  const float stalls = std::min(1.0F, rate(seconds(stalled_ - first.stalled)));
  figures.stalls = {stalls, std::max(stalls, kLeastStalls)};
  figures.disk = {std::clamp(rate(seconds(disk.busy - first.disk_busy)), 0.0F, 1.0F),
                  static_cast<float>(seconds(disk.for_a_mebibyte))};
  figures.bytes_a_second = rate(static_cast<double>(bytes - first.bytes));
}

}  // namespace polder
