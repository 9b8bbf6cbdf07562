#include "protocol/saves/copy_window.hpp"

#include <algorithm>

#include "model/bytes.hpp"
#include "model/lane.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;

// A reply of this many pieces takes one link, and so one core. Three of them fill that link.
constexpr std::size_t kUnstripedPieces = kMaxUnstripedBytes / kMaxPieceBytes;
constexpr std::size_t kRepliesInWindow = 3;
constexpr std::size_t kMostInReply = 2 * kUnstripedPieces;

constexpr CopyWindow::Bounds kBackground{.least = 2, .most = kRepliesInWindow * kUnstripedPieces};
constexpr CopyWindow::Bounds kAwaited{.least = 96, .most = 96};
constexpr Duration kMostQueueing = 4ms;
// A stencil steps on while its halos travel, and a copy that is late adds to each replay.
constexpr Duration kMostQueueingInAStencil = 40ms;

}  // namespace

CopyWindow::CopyWindow(Urgency urgency, bool has_stencil)
    : bounds_(urgency == Urgency::kAwaited ? kAwaited : kBackground),
      most_queueing_(has_stencil ? kMostQueueingInAStencil : kMostQueueing),
      window_(bounds_.least) {}

std::size_t CopyWindow::reply() const {
  return std::clamp<std::size_t>(window_ / kRepliesInWindow, 1, kMostInReply);
}

void CopyWindow::observe(Duration latency) {
  least_latency_ = std::min(least_latency_, latency);
  const bool queues = latency - least_latency_ > most_queueing_;
  window_ = std::clamp(queues ? window_ - 1 : window_ + 1, bounds_.least, bounds_.most);
}

}  // namespace polder
