#include "os/ipc/arena.hpp"

#include <sys/stat.h>

#include <thread>

#include "support.hpp"

namespace polder {
namespace {

std::uint64_t resident_bytes(const Arena& arena) {
  struct stat status {};
  ::fstat(arena.descriptor(), &status);
  return static_cast<std::uint64_t>(status.st_blocks) * 512;
}

TEST(Arena, RoundsSizesUpAndLeavesSmallOnesToTheHeap) {
  Arena arena;
  EXPECT_FALSE(arena.offset_of(*arena.allocate(kMinAttachedBytes - 1)));
  const Piece piece = arena.allocate(40'000);
  EXPECT_EQ(piece->size(), 40'000);
  EXPECT_EQ(arena.bytes_in_use(), 65'536);
}

TEST(Arena, ReusesTheSlotThatWasFreedLast) {
  Arena arena;
  Piece first = arena.allocate(5000);
  Piece second = arena.allocate(5000);
  const auto offset = arena.offset_of(*first);
  second.reset();
  first.reset();
  EXPECT_EQ(arena.offset_of(*arena.allocate(8000)), offset);
}

TEST(Arena, KeepsSlotsReadyUntilItIsToldNotTo) {
  constexpr std::uint64_t kBytes = 10 * kMaxPieceBytes;
  asio::io_context loop;
  Arena arena;
  arena.keep_ready(kBytes);
  EXPECT_TRUE(run_until(loop, [&] { return arena.bytes_free() == kBytes; }));
  for (int period = 0; period < 2; ++period) arena.trim();
  EXPECT_EQ(arena.bytes_free(), kBytes);
  to_blob(std::vector<std::byte>(kBytes), arena);
  EXPECT_EQ(resident_bytes(arena), kBytes);
  arena.keep_ready(0);
  for (int period = 0; period < 2; ++period) arena.trim();
  EXPECT_TRUE(run_until(loop, [&] { return resident_bytes(arena) == 0; }));
}

TEST(Arena, TrimFreesOnlyWhatLayUnusedForAWholePeriod) {
  Arena arena;
  const Piece held = random_piece(kMaxPieceBytes, 1, arena);
  to_blob(std::vector<std::byte>(10 * kMaxPieceBytes), arena);
  arena.trim();
  EXPECT_EQ(arena.bytes_free(), 10 * kMaxPieceBytes);
  to_blob(std::vector<std::byte>(3 * kMaxPieceBytes), arena);
  arena.trim();
  EXPECT_EQ(arena.bytes_free(), 3 * kMaxPieceBytes);
  arena.trim();
  asio::io_context loop;
  EXPECT_TRUE(run_until(loop, [&] { return resident_bytes(arena) == kMaxPieceBytes; }));
  EXPECT_EQ(held->digest(), random_piece(kMaxPieceBytes, 1)->digest());
}

TEST(Arena, ThreadsNeverShareASlot) {
  Arena arena;
  const auto churn = [&](std::byte mark) {
    const std::vector<std::byte> bytes(5000, mark);
    for (int count = 0; count < 5000; ++count) {
      const Blob blob = to_blob(bytes, arena);
      if (mark == std::byte{1} && count % 16 == 0) arena.trim();
      ASSERT_EQ(to_bytes(blob), bytes);
    }
  };
  std::thread other(churn, std::byte{1});
  churn(std::byte{2});
  other.join();
  EXPECT_EQ(arena.bytes_in_use(), 0);
}

}  // namespace
}  // namespace polder
