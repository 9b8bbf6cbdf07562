#include "agent/output/echo_filter.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace polder {
namespace {

using namespace std::chrono_literals;

const Time kStart{1h};

TEST(EchoFilter, ShowsOneOfThousandsOfCopiesThroughTwoLevels) {
  EchoFilter launcher;
  int shown = 0;
  for (int pod = 0; pod < 64; ++pod) {
    EchoFilter machine;
    for (int rank = pod * 64; rank < (pod + 1) * 64; ++rank) {
      const std::string line = fmt::format("[pod {} rank {}] no such file", pod, rank);
      shown += machine.admits(line, kStart) && launcher.admits(line, kStart);
    }
  }
  EXPECT_EQ(shown, 1);
}

TEST(EchoFilter, LetsAWorkerRepeatItselfAndOthersSayOtherThings) {
  EchoFilter filter;
  EXPECT_TRUE(filter.admits("[pod 0 rank 0] tick", kStart));
  EXPECT_TRUE(filter.admits("[pod 0 rank 0] tick", kStart));
  EXPECT_TRUE(filter.admits("[pod 0 rank 1] tock", kStart));
}

TEST(EchoFilter, ShowsAMessageAgainMuchLater) {
  EchoFilter filter;
  EXPECT_TRUE(filter.admits("polder: waiting for a", kStart));
  EXPECT_FALSE(filter.admits("polder: waiting for a", kStart + 5s));
  EXPECT_TRUE(filter.admits("polder: waiting for a", kStart + 1min));
}

}  // namespace
}  // namespace polder
