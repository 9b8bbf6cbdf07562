#include "protocol/saves/save_point_picker.hpp"

#include <gtest/gtest.h>

namespace polder {
namespace {

constexpr Duration kLead = 500ms;

// Of a program that sends early in each superstep, so its agent hears of the end only with the
// next.
class Aiming : public testing::Test {
 protected:
  void step(int count, Duration each) {
    for (int made = 0; made < count; ++made) {
      const Progress progress{Round{done_ + 1}, Round{done_}, Superstep{done_}};
      for (const Time end = now_ + each; now_ < end; now_ += 10ms)
        save_point_picker_.observe(now_, {{progress}});
      ++done_;
    }
  }
  // As a stencil does. It may stop within a superstep.
  void take_legs(int count, std::uint64_t in_superstep, Duration each) {
    for (int made = 0; made < count; ++made, ++legs_) {
      done_ = legs_ / in_superstep;
      const Progress progress{Round{legs_ + 1}, Round{legs_}, Superstep{done_}};
      for (const Time end = now_ + each; now_ < end; now_ += 10ms)
        save_point_picker_.observe(now_, {{progress}});
    }
  }
  std::uint64_t ahead() const {
    return index(save_point_picker_.ahead(kJobLevel, false).superstep) - done_;
  }

  SavePointPicker save_point_picker_{kLead};
  Time now_;
  std::uint64_t done_ = 0;
  std::uint64_t legs_ = 0;
};

TEST_F(Aiming, LeadsByWhatAnOrderTakesAndLittleMore) {
  for (const Duration each : {10ms, 150ms, 800ms, 5000ms}) {
    step(static_cast<int>(5s / each) + 3, each);
    EXPECT_GT(ahead(), kLead / each);
    EXPECT_LE(ahead(), 2 * kLead / each + 2);
  }
}

TEST_F(Aiming, TakesTheEndOfThisSuperstepWhileEnoughLegsAreLeft) {
  take_legs(18, 6, 150ms);
  for (const std::uint64_t supersteps : {1, 1, 1, 1, 2, 2}) {
    take_legs(1, 6, 150ms);
    EXPECT_EQ(ahead(), supersteps);
  }
}

TEST_F(Aiming, ForgetsABurstOfShortSupersteps) {
  step(4, 30ms);
  step(2, 1s);
  EXPECT_LE(ahead(), 3);
}

}  // namespace
}  // namespace polder
