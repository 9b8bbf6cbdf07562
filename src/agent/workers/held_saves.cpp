#include "agent/workers/held_saves.hpp"

#include <algorithm>

namespace polder {
namespace {

using namespace std::chrono_literals;

// A save waits for twice the worker's longest superstep since the last, within these bounds. The
// next one may hang, or last an hour.
constexpr Duration kShortestWait = 1s;
constexpr Duration kLongestWait = 10s;

// A stop for a drain has 10 s, in which its save must also be copied. After this, a save waits only
// for a superstep that is short.
constexpr Duration kLongestHurry = 8s;
constexpr Duration kWaitAfterHurry = 250ms;

}  // namespace

void HeldSaves::hold(Rank rank, from_worker::Saved saved, Time now) {
  held_.insert_or_assign(rank, Held{std::move(saved), now});
}

std::optional<from_worker::Saved> HeldSaves::release(Rank rank, from_worker::Addendum addendum) {
  auto held = held_.extract(rank);
  if (!held) return std::nullopt;
  held.mapped().saved.state.merge(addendum.spaces);
  return std::move(held.mapped().saved);
}

void HeldSaves::set_hurried(bool is_hurried, Time now) {
  hurried_since_ = is_hurried ? std::optional(hurried_since_.value_or(now)) : std::nullopt;
}

std::optional<Rank> HeldSaves::find_overdue(Time now) const {
  const bool is_late = hurried_since_ && now - *hurried_since_ >= kLongestHurry;
  for (const auto& [rank, held] : held_) {
    const Duration wait = std::clamp(2 * held.saved.pace.value(), kShortestWait, kLongestWait);
    if (now - held.since >= (is_late ? kWaitAfterHurry : wait)) return rank;
  }
  return std::nullopt;
}

}  // namespace polder
