#include "protocol/saves/copy_window.hpp"

#include <gtest/gtest.h>

namespace polder {
namespace {

using namespace std::chrono_literals;

// The window after a while on a link that takes so long for a round trip, and for each piece.
std::size_t settled_window(Urgency urgency, Duration round_trip, Duration each,
                           bool has_stencil = false) {
  CopyWindow copy_window(urgency, has_stencil);
  for (int piece = 0; piece < 200; ++piece) {
    copy_window.observe(std::max<Duration>(round_trip + each, each * copy_window.window()));
    EXPECT_LE(copy_window.reply(), copy_window.window());
  }
  return copy_window.window();
}

TEST(CopyWindow, KeepsASaveOutOfTheQueuesOfASlowLink) {
  EXPECT_LE(settled_window(Urgency::kBackground, 1ms, 3ms), 4);
}

TEST(CopyWindow, LetsMoreQueueInAStencil) {
  EXPECT_GE(settled_window(Urgency::kBackground, 1ms, 3ms, true), 12);
  EXPECT_LE(settled_window(Urgency::kBackground, 1ms, 30ms, true), 4);
}

TEST(CopyWindow, FillsALinkThatIsFastOrLong) {
  EXPECT_EQ(settled_window(Urgency::kBackground, 200us, 100us), 24);
  EXPECT_EQ(settled_window(Urgency::kBackground, 50ms, 1ms), 24);
}

TEST(CopyWindow, NeverHoldsBackWhatWorkersWaitFor) {
  EXPECT_EQ(settled_window(Urgency::kAwaited, 1ms, 3ms), CopyWindow(Urgency::kAwaited).window());
}

}  // namespace
}  // namespace polder
