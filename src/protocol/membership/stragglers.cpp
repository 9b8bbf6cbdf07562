#include "protocol/membership/stragglers.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/membership/ring.hpp"

namespace polder {
namespace {

// Slowness may follow the work, as where busy threads share cores. Then no swap helps, so each one
// that comes soon after the last makes the pod wait four times as long for the next.
constexpr std::uint32_t kMostInARow = 8;
constexpr int kPatiencesToForget = 8;

// A leader that was paused for longer does not know what has happened meanwhile.
constexpr Duration kLongestLook = 1s;

}  // namespace

void Stragglers::note(MachineId from, const MachineFigures& figures) {
  const auto found = std::ranges::find(machines_, from, &Member::id);
  if (found != machines_.end()) figures_[found - machines_.begin()] = figures;
}

void Stragglers::think(Duration move) {
  const Settings& settings = context_.settings;
  const Duration passed = context_.now_with_pauses() - looked_;
  if (passed < std::min(kHeartbeat, settings.slow_after.value_or(kHeartbeat))) return;
  looked_ += passed;
  move_ = move;
  awaited_.reset();
  if (std::optional<Holdup> holdup = find_holdup(figures_))
    awaited_ = {machines_[holdup->machine], std::move(*holdup)};
  if (settings.slow_after && !settings.lone) weigh(std::min(passed, kLongestLook));
}

// A leader's office is work too, and in a ring it can pass that on.
bool Stragglers::would_a_swap_help() const {
  if (!awaited_) return false;
  const auto& [member, holdup] = *awaited_;
  return holdup.is_slow ||
         (holdup.cause == Cause::kLink && has_ring(view_) && member == leader_of(view_));
}

void Stragglers::weigh(Duration passed) {
  const bool helps = would_a_swap_help();
  if (helps && (!suspect_ || suspect_->member == awaited_->member)) {
    score_ += suspect_ ? passed : Duration();
    suspect_ = awaited_;
    is_due_ = is_due_ || score_ >= patience();
    score_ = std::min(score_, patience());
    return;
  }
  // A pod that stands still for the move waits for nobody.
  if (!suspect_ || (is_due_ && !helps && is_slower(figures_, suspect_->holdup.machine))) return;
  score_ -= passed;
  is_due_ = is_due_ && score_ > patience() / 2;
  if (score_ > 0s) return;
  suspect_.reset();
  score_ = {};
}

// By then the pod has lost as much time as the move will take.
Duration Stragglers::patience() const {
  const Holdup& holdup = suspect_.value().holdup;
  const auto break_even = std::chrono::duration_cast<Duration>(move_ / double{holdup.share});
  return std::max(*context_.settings.slow_after + std::clamp<Duration>(holdup.lingers, 0s, 1h),
                  break_even) *
         (1 << 2 * view_.swap.in_a_row);
}

Swap Stragglers::swap() const {
  const auto& [member, holdup] = suspect_.value();
  const std::uint32_t before = view_.swap.in_a_row;
  const bool is_soon = context_.now_with_pauses() - began_ < kPatiencesToForget * patience();
  return {.in_a_row = is_soon ? std::min(before + 1, kMostInARow) : before / 2,
          .reason = fmt::format("{} held up its pod: {}", member.name, holdup.what),
          .is_for_its_link = holdup.cause == Cause::kLink};
}

}  // namespace polder
