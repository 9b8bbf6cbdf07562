#include "protocol/saves/crash_rate.hpp"

namespace polder {
namespace {

// Pods that crash within this time replay side by side, so the job waits for them once.
constexpr Duration kOneReplay = 10s;

// The gap is then known to about a third, and the interval between saves to a sixth.
constexpr std::size_t kReplaysRemembered = 8;

}  // namespace

void CrashRate::note_crash(Time now) {
  if (!beginning_.allows(now, kOneReplay)) return;
  replays_.push_back(now);
  if (replays_.size() > kReplaysRemembered) replays_.pop_front();
}

Duration CrashRate::gap(Time now) const { return (now - replays_.front()) / std::ssize(replays_); }

}  // namespace polder
