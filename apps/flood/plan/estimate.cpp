#include "plan/estimate.hpp"

#include <algorithm>

#include "core/water.hpp"

namespace flood {
namespace {

// Sending a cell to another machine takes about as long as stepping this many.
constexpr double kSendingWork = 10;

}  // namespace

Estimate::Estimate(const Problem& problem, int workers, const Rhythm& rhythm)
    : grid_(problem.grid()), work_(problem), workers_(workers), rhythm_(rhythm) {}

PodPlan Estimate::cut_into_strips(const Window& owned) const {
  const Territory territory(grid_, owned);
  PodPlan plan{territory, territory.with_ring(rhythm_.exchange_every - 1)};
  const Window half_ring = territory.with_ring(rhythm_.exchange_every / 2);
  const auto rows = [&](Index top, Index bottom) {
    return plan.extent & Window{top, grid_.left, bottom, grid_.right};
  };
  const auto work_above = [&](Index row) {
    const Window above = rows(grid_.top, row);
    return work_.of(above) + work_.of(above & half_ring);
  };
  Index top = plan.extent.top;
  for (int worker = 1; worker <= workers_; ++worker) {
    const double share = work_above(grid_.bottom) * worker / workers_;
    const Index bottom = first_where(top, plan.extent.bottom, [&](Index row) {
      return worker < workers_ && work_above(row) >= share;
    });
    plan.blocks.push_back(rows(top, bottom));
    top = bottom;
  }
  return plan;
}

// Workers wait for each other at every step, but those who wait leave their cores and memory
// bandwidth to the others. So a step lasts between the mean and the longest of their parts.
Estimate::EpochTime Estimate::epoch_time(const Window& owned) const {
  const PodPlan plan = cut_into_strips(owned);
  const std::vector<Stage> stages = plan.territory.stages(rhythm_.exchange_every, rhythm_.slack);
  const std::size_t stride = stages.size() / 32 + 1;
  const auto halo = static_cast<double>((kReachBefore + kReachAfter) * plan.extent.columns());
  EpochTime time{kSendingWork * static_cast<double>(plan.extent.size() - owned.size()) / workers_};
  for (std::size_t stage = stride / 2; stage < stages.size(); stage += stride) {
    double total = 0;
    double longest = 0;
    for (const Window& block : plan.blocks) {
      const Region region = stages[stage].region & block;
      const double work = work_.of(region.window) - work_.of(region.window & region.hole);
      total += work;
      longest = std::max(longest, work);
    }
    const double step = (longest + total / workers_) / 2;
    time.total += static_cast<double>(stride) * (step + 2 * halo);
    time.stepping += static_cast<double>(stride) * step;
  }
  return time;
}

double Estimate::mean_work(const Window& owned) const {
  const Territory territory(grid_, owned);
  const Index steps = rhythm_.exchange_every;
  return (work_.of(owned) + 4 * work_.of(territory.with_ring(steps / 2)) +
          work_.of(territory.with_ring(steps - 1))) /
         6;
}

double Estimate::work_to_north_and_south(const Window& owned) const {
  const Window half_ring = Territory(grid_, owned).with_ring(rhythm_.exchange_every / 2);
  return work_.of(half_ring) - work_.of(half_ring.rows_between(owned.top, owned.bottom));
}

}  // namespace flood
