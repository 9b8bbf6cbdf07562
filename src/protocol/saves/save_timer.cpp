#include "protocol/saves/save_timer.hpp"

#include <algorithm>

namespace polder {
namespace {

// The median of these is the cost, so one pause of a machine does not stretch the interval.
constexpr std::size_t kCostsKept = 3;

// The dearest network that we have measured takes this much of a core, at both ends together. A
// copy that lasts longer has waited for round trips or given way to halos, which costs the steps
// nothing.
constexpr Duration kMostForAByte = 20ns;

// The news of a line takes this long, and pods that keep up may still be a few supersteps apart.
constexpr Duration kLeastPatience = 5 * kHeartbeat;
constexpr int kUsualSpread = 4;
// A pod waits this many times as long as it would take to copy its log.
constexpr int kPatienceForALog = 20;

// A report may show a pod's superstep a little before or after the job's that it belongs to.
constexpr std::uint64_t kFewInnerSupersteps = 2;

// Copying goes on behind the steps, and takes about this share of its duration away from them. With
// cores to spare, it takes only memory bandwidth. A stencil steps on while its halos are late, so
// it loses only the cores' time (journal/survivors-everywhere.md).
Duration cost_of_copying(Duration took, const Context& context) {
  if (!context.settings.crowded) return took / 10;
  return context.decisions.has_stencil ? took / 4 : took * 6 / 10;
}

}  // namespace

void SaveTimer::observe(const Spread& spread, bool waits) {
  const Time now = context_.now;
  // Inner supersteps may go on while a round above the pod is open.
  const std::uint64_t fastest = spread.fastest.ordinal();
  if (std::exchange(fastest_, fastest).value_or(fastest) != fastest) moved_ = now;
  if (!waits || (moved_ && now - *moved_ < 3 * kHeartbeat)) busy_ += now - observed_;
  observed_ = now;

  inner_ = index(spread.slowest.levels.back().superstep);
  const Superstep of_job = spread.slowest[kJobLevel].superstep;
  if (std::exchange(job_superstep_, of_job) == of_job) return;
  inner_in_last_ = inner_ - std::exchange(inner_at_job_superstep_, inner_);
  last_job_superstep_ = busy_ - std::exchange(busy_at_job_superstep_, busy_);
}

void SaveTimer::note_taken(SavePoint point) {
  copying_ = point;
  taken_ = context_.now;
  busy_at_save_ = busy_;
}

void SaveTimer::note_copied(const Burden& burden) {
  last_copy_ = context_.now - taken_;
  const Duration took = std::min<Duration>(last_copy_, kMostForAByte * burden.save_bytes);
  costs_.push_back(burden.stall + cost_of_copying(took, context_));
  if (costs_.size() > kCostsKept) costs_.pop_front();
  copying_.reset();
  copied_ = context_.now;
}

Duration SaveTimer::cost() const {
  if (costs_.empty()) return guess_;
  std::vector<Duration> sorted(costs_.begin(), costs_.end());
  std::ranges::sort(sorted);
  return sorted[(sorted.size() - 1) / 2];
}

bool SaveTimer::has_long_supersteps(Duration interval) const {
  return std::max(last_job_superstep_, busy_ - busy_at_job_superstep_) > interval;
}

// Lines are cheaper, so a pod saves alone only where they are too far apart. With one
// superstep of its own in each of the job's, as in a stencil, it has no more places to save than
// they.
bool SaveTimer::is_due(Duration interval, bool do_lines_come) const {
  const bool has_places =
      std::max(inner_in_last_, inner_ - inner_at_job_superstep_) > kFewInnerSupersteps;
  const bool can_wait = do_lines_come && !(has_places && has_long_supersteps(interval));
  return busy_ - busy_at_save_ > (can_wait ? 2 * interval + 1s : interval);
}

bool SaveTimer::is_tired_of_waiting(Duration interval, const Burden& burden) const {
  const Duration price = cost_of_copying(kMostForAByte * burden.log_bytes, context_);
  const Duration spread = std::min(kUsualSpread * last_job_superstep_, interval / 2);
  const Duration patience = std::max(spread, kPatienceForALog * price);
  return !copying_ && context_.now - copied_ > kLeastPatience + std::min(interval, patience);
}

}  // namespace polder
