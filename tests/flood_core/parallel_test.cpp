#include "core/parallel.hpp"

#include <gmock/gmock.h>

#include <atomic>

namespace flood {
namespace {

TEST(InParallel, RunsEachTaskOnceAndThrowsTheFailureOfTheLowest) {
  use_threads(4);
  for (int round = 0; round < 100; ++round) {
    std::atomic<std::size_t> sum = 0;
    in_parallel(20, [&](std::size_t tens) {
      in_parallel(10, [&](std::size_t ones) { sum += 10 * tens + ones; });
    });
    EXPECT_EQ(sum, 199 * 200 / 2);
    const auto task = [](std::size_t number) {
      if (number >= 7) throw std::runtime_error(std::to_string(number));
    };
    EXPECT_THAT([&] { in_parallel(50, task); },
                testing::ThrowsMessage<std::runtime_error>(testing::StrEq("7")));
  }
  use_threads(1);
}

}  // namespace
}  // namespace flood
