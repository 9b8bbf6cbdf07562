#include "protocol/saves/crash_rate.hpp"

#include <algorithm>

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

// A storm shows in its second crash, however long the calm before it was.
Duration CrashRate::gap(Time now) const {
  const auto count = std::ssize(replays_);
  Duration least = (now - replays_.front()) / count;
  for (std::ptrdiff_t since = 1; since + 1 < count; ++since)
    least = std::min(least, (now - replays_[count - 1 - since]) / since);
  return least;
}

}  // namespace polder
