#include "protocol/pace.hpp"

#include <gtest/gtest.h>

namespace polder {
namespace {

using namespace std::chrono_literals;

// The window after a while on a link that takes so long for a round trip, and for each piece.
std::size_t settled_window(Urgency urgency, Duration round_trip, Duration each) {
  Pace pace(urgency);
  for (int piece = 0; piece < 200; ++piece) {
    pace.observe(std::max<Duration>(round_trip + each, each * pace.window()));
    EXPECT_LE(pace.reply(), pace.window());
  }
  return pace.window();
}

TEST(Pace, KeepsASaveOutOfTheQueuesOfASlowLink) {
  EXPECT_LE(settled_window(Urgency::kBackground, 1ms, 3ms), 4);
}

TEST(Pace, FillsALinkThatIsFastOrLong) {
  EXPECT_EQ(settled_window(Urgency::kBackground, 200us, 100us), 24);
  EXPECT_EQ(settled_window(Urgency::kBackground, 50ms, 1ms), 24);
}

TEST(Pace, NeverHoldsBackWhatWorkersWaitFor) {
  EXPECT_EQ(settled_window(Urgency::kAwaited, 1ms, 3ms), Pace(Urgency::kAwaited).window());
}

}  // namespace
}  // namespace polder
