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
  std::uint64_t ahead() const {
    return index(save_point_picker_.ahead(kJobLevel, false).superstep) - done_;
  }

  SavePointPicker save_point_picker_{kLead};
  Time now_;
  std::uint64_t done_ = 0;
};

TEST_F(Aiming, LeadsByWhatAnOrderTakesAndLittleMore) {
  for (const Duration each : {10ms, 150ms, 800ms, 5000ms}) {
    step(static_cast<int>(5s / each) + 3, each);
    EXPECT_GT(ahead(), kLead / each);
    EXPECT_LE(ahead(), 2 * kLead / each + 2);
  }
}

TEST_F(Aiming, ForgetsABurstOfShortSupersteps) {
  step(4, 30ms);
  step(2, 1s);
  EXPECT_LE(ahead(), 3);
}

}  // namespace
}  // namespace polder
