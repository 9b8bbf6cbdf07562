#include "model/bytes.hpp"

#include <cpuid.h>
#include <gtest/gtest.h>

namespace polder {
namespace {

TEST(Digest, LeavesTheVectorRegistersClean) {
  constexpr unsigned kTellsWhatIsInUse = 1U << 2;
  constexpr unsigned kUpperHalves = 1U << 2 | 1U << 6;
  std::array<unsigned, 4> leaf{};
  __get_cpuid_count(0xd, 1, leaf.data(), &leaf[1], &leaf[2], &leaf[3]);
  if ((leaf[0] & kTellsWhatIsInUse) == 0) GTEST_SKIP() << "this processor cannot tell";

  digest_of(std::vector<std::byte>(kMaxPieceBytes));
  unsigned in_use = 0;
  asm volatile("xgetbv" : "=a"(in_use) : "c"(1) : "edx", "memory");
  EXPECT_EQ(in_use & kUpperHalves, 0);
}

}  // namespace
}  // namespace polder
