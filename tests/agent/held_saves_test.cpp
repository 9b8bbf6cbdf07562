#include "agent/workers/held_saves.hpp"

#include <gtest/gtest.h>

namespace polder {
namespace {

using namespace std::chrono_literals;

constexpr Rank kRank{3};

// For how long a save is held that comes `hurried_for` after a drain has begun to wait.
Duration longest_hold(Duration pace, std::optional<Duration> hurried_for = {}) {
  HeldSaves saves;
  const Time start = Time() + 1h;
  if (hurried_for) saves.set_hurried(true, start - *hurried_for);
  saves.hold(kRank, {.pace = pace}, start);
  Time now = start;
  for (; !saves.find_overdue(now); now += 10ms) saves.set_hurried(hurried_for.has_value(), now);
  return now - start;
}

TEST(HeldSaves, WaitForTwoSuperstepsWithinBounds) {
  EXPECT_EQ(longest_hold(1ms), 1s);
  EXPECT_EQ(longest_hold(3s), 6s);
  EXPECT_EQ(longest_hold(1h), 10s);
}

TEST(HeldSaves, LeaveADrainTimeToCopyThem) {
  EXPECT_EQ(longest_hold(3s, 1s), 6s);
  EXPECT_EQ(longest_hold(7s, 6s), 2s);
  EXPECT_EQ(longest_hold(7s, 9s), 250ms);
}

TEST(HeldSaves, TakeAnAddendumOnlyInTime) {
  HeldSaves saves;
  saves.hold(kRank, {.state = {{SpaceId{1}, {}}}, .pace = 1s}, Time());
  const from_worker::Addendum addendum{{{SpaceId{2}, {}}}};
  EXPECT_FALSE(saves.release(Rank{4}, addendum));
  EXPECT_EQ(saves.release(kRank, addendum).value().state.size(), 2);
  EXPECT_FALSE(saves.release(kRank, addendum));
}

}  // namespace
}  // namespace polder
