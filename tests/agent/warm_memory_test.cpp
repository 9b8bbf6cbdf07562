#include "agent/watches/warm_memory.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include "agent/host.hpp"

namespace polder {
namespace {

bool comes_true(const auto& condition) {
  using namespace std::chrono_literals;
  for (int tries = 0; tries < 3000 && !condition(); ++tries) std::this_thread::sleep_for(10ms);
  return condition();
}

TEST(WarmMemory, IsResidentUntilItIsReleased) {
  constexpr std::uint64_t kBytes = std::uint64_t{64} << 20;
  const std::uint64_t before = private_memory_bytes(::getpid());
  const auto is_held = [&] { return private_memory_bytes(::getpid()) > before + kBytes * 3 / 4; };
  WarmMemory memory;
  for (int round = 0; round < 2; ++round) {
    memory.hold_at_least(kBytes);
    EXPECT_TRUE(comes_true(is_held));
    memory.release();
    EXPECT_TRUE(comes_true([&] { return !is_held(); }));
  }
}

}  // namespace
}  // namespace polder
