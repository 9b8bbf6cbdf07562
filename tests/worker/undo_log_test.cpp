#include "worker/arrays/undo_log.hpp"

#include <gtest/gtest.h>
#include <malloc.h>

namespace polder::worker {
namespace {

std::size_t heap_bytes() { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; }

TEST(UndoLog, CopiesOnlyWhatTheSnapshotLacksAndNoMore) {
  constexpr std::size_t kPages = 2100;
  std::vector<std::byte> tile(kPages * kPageBytes, std::byte{1});
  std::vector<PageRef> pages;
  for (std::size_t page = 0; page < kPages; ++page)
    pages.push_back({page, &tile[page * kPageBytes]});
  Chain snapshot;
  update_chain(snapshot, pages, heap(), Purpose::kSave);
  std::fill_n(tile.begin(), tile.size() / 2, std::byte{2});
  const std::vector<std::byte> before = tile;

  UndoLog log;
  const std::size_t heap_before = heap_bytes();
  log.add(snapshot, tile.data(), 0, tile.size());
  EXPECT_LE(heap_bytes(), heap_before + tile.size() * 6 / 10);

  snapshot.clear();
  std::ranges::fill(tile, std::byte{3});
  log.undo(0, [&](std::uint64_t page) { return &tile[page * kPageBytes]; });
  EXPECT_TRUE(tile == before);
}

}  // namespace
}  // namespace polder::worker
