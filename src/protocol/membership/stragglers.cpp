#include "protocol/membership/stragglers.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace polder {
namespace {

// Among dozens of virtual machines, a few are always a third slower than the median.
constexpr double kMuchSlower = 1.5;

// Slowness may follow the work, as where busy threads share cores. Then no swap helps, so each one
// that comes soon after the last makes the pod wait four times as long for the next.
constexpr std::uint32_t kMostInARow = 8;
constexpr int kPatiencesToForget = 8;

}  // namespace

bool is_much_slower(ProbeTime probe_time, ProbeTime than) {
  return than > ProbeTime::zero() && probe_time > than * kMuchSlower;
}

std::optional<Laggard> Stragglers::slowest_processor() const {
  const auto probe_time_of = [&](const Member& member) {
    return context_.post.probe_time_of(member.id);
  };
  std::vector<Member> machines = machines_;
  std::ranges::sort(machines, {}, probe_time_of);
  const ProbeTime usual = probe_time_of(machines[(machines.size() - 1) / 2]);
  if (!is_much_slower(probe_time_of(machines.back()), usual)) return std::nullopt;

  // While a keeper hands the store over, the store may not outlive a crash.
  const std::vector<Member> keepers = context_.roster->keepers();
  std::erase_if(machines, [&](const Member& member) { return includes(keepers, member.id); });
  if (machines.empty() || !is_much_slower(probe_time_of(machines.back()), usual))
    return std::nullopt;

  return Laggard{machines.back(),
                 fmt::format("{} was {:.1f} times as slow as the rest of its pod",
                             machines.back().name, 1.0 * probe_time_of(machines.back()) / usual)};
}

std::optional<Member> Stragglers::look() {
  std::optional<Laggard> found = lag_meter_.look();
  is_for_its_processor_ = !found;
  if (!found) found = slowest_processor();
  if (found && (!slowest_ || slowest_->member != found->member))
    slow_since_ = context_.now_with_pauses();
  slowest_ = std::move(found);
  return slowest_ ? std::optional(slowest_->member) : std::nullopt;
}

Duration Stragglers::patience(Duration move) const {
  return (*context_.settings.slow_after + 2 * move) * (1 << 2 * view_.swap.in_a_row);
}

bool Stragglers::is_due(Duration move) const {
  return slowest_ && context_.now_with_pauses() - slow_since_ >= patience(move);
}

Swap Stragglers::swap(Duration move) const {
  const std::uint32_t before = view_.swap.in_a_row;
  const bool is_soon = context_.now_with_pauses() - began_ < kPatiencesToForget * patience(move);
  return {is_soon ? std::min(before + 1, kMostInARow) : before / 2, slowest_->reason};
}

}  // namespace polder
