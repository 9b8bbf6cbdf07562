#include "agent/gauges/worker_gauge.hpp"

#include <fmt/core.h>

#include <fstream>
#include <numeric>

#include "os/process/thread_time.hpp"
#include "protocol/timer.hpp"

namespace polder {
namespace {

constexpr Duration kReadingGap = 400ms;

// With less, the wait for a core says nothing, and is not compared.
constexpr float kLeastCrowding = 0.01F;

float ratio(Duration part, Duration whole) {
  return static_cast<float>(seconds(part) / seconds(std::max<Duration>(whole, 1us)));
}

Duration busy_time(const core::Effort& effort) {
  return effort.stepping + effort.packing + effort.planning;
}

std::int64_t cells_of(const core::Effort& effort) {
  return effort.useful_cells + effort.repeated_cells;
}

}  // namespace

void WorkerGauge::note(Rank rank, pid_t process, const TimeSpent& spent) {
  std::deque<Reading>& readings = readings_[rank];
  if (!readings.empty() && spent.total - readings.back().total < kReadingGap) return;
  std::int64_t running = 0;
  std::int64_t queued = 0;
  std::ifstream(fmt::format("/proc/{}/schedstat", process)) >> running >> queued;
  clockid_t clock{};
  const Duration cpu = ::clock_getcpuclockid(process, &clock) == 0 ? read_clock(clock) : Duration();
  readings.push_back({spent.total,
                      std::reduce(spent.waiting.begin(), spent.waiting.end(), spent.reading),
                      spent.effort, cpu, Duration(running), Duration(queued)});
  while (readings.size() > 2 && spent.total - readings[1].total >= kFiguresSpan)
    readings.pop_front();
}

MachineFigures WorkerGauge::figures() const {
  MachineFigures figures;
  float cores_used = 0;
  for (const auto& [rank, readings] : readings_) {
    const Reading& first = readings.front();
    const Reading& last = readings.back();
    const Duration span = last.total - first.total;
    if (span < kFiguresSpan / 2) continue;
    cores_used += ratio(last.cpu - first.cpu, span);
    // A stencil's threads step on while the program's own waits.
    const Duration busy = std::max(span - (last.waiting - first.waiting),
                                   busy_time(last.effort) - busy_time(first.effort));
    const float share = std::clamp(ratio(busy, span), 0.0F, 1.0F);
    if (share < figures.work.share) continue;
    const Duration queued = last.queued - first.queued;
    figures = {.waiting = 1 - share,
               .work = {share},
               .crowding = {ratio(queued, span),
                            std::max(kLeastCrowding, ratio(queued, last.running - first.running))},
               .span = span};
    const Duration stepping = last.effort.stepping - first.effort.stepping;
    if (const std::int64_t cells = cells_of(last.effort) - cells_of(first.effort); cells > 0)
      figures.cells = {ratio(stepping, span), ratio(stepping, 1s) / static_cast<float>(cells)};
  }
  // Workers that only wait for each other's cores have much work, and no slow machine.
  const float left_to_others = figures.work.share - cores_used / static_cast<float>(cores_);
  figures.crowding.share = std::max(0.0F, std::min(figures.crowding.share, left_to_others));
  return figures;
}

}  // namespace polder
