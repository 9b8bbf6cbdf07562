#include "protocol/pace.hpp"

#include <algorithm>

#include "model/bytes.hpp"
#include "model/lane.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;

// A reply of this many pieces takes one link, and so one core. Three of them fill that link.
constexpr std::size_t kUnstripedPieces = kMaxUnstripedBytes / kMaxPieceBytes;
constexpr std::size_t kRepliesInWindow = 3;

constexpr std::size_t kLeastWindow = 2;
constexpr std::size_t kAwaitedWindow = 96;
constexpr Duration kMostQueueing = 4ms;

}  // namespace

Pace::Pace(Urgency urgency)
    : urgency_(urgency), window_(urgency == Urgency::kAwaited ? kAwaitedWindow : kLeastWindow) {}

std::size_t Pace::reply() const {
  if (urgency_ == Urgency::kAwaited) return 2 * kUnstripedPieces;
  return std::max<std::size_t>(window_ / kRepliesInWindow, 1);
}

void Pace::observe(Duration latency) {
  if (urgency_ == Urgency::kAwaited) return;
  least_latency_ = std::min(least_latency_, latency);
  const bool queues = latency - least_latency_ > kMostQueueing;
  window_ = std::clamp(queues ? window_ - 1 : window_ + 1, kLeastWindow,
                       kRepliesInWindow * kUnstripedPieces);
}

}  // namespace polder
