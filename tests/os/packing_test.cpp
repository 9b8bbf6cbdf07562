#include "os/compression/packing.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "os/ipc/arena.hpp"

namespace polder {
namespace {

// Rows of random bytes, each followed by a run of zeros.
Piece rows(std::size_t random_bytes, std::size_t zero_bytes, std::size_t size = kMaxPieceBytes) {
  std::mt19937 random(1);
  std::vector<std::byte> bytes(size);
  for (std::size_t at = 0; at < size; ++at) {
    if (at % (random_bytes + zero_bytes) < random_bytes)
      bytes[at] = static_cast<std::byte>(random());
  }
  return to_blob(bytes).front();
}

TEST(Packing, RemovesRunsOfZerosThatAreShorterThanAPage) {
  const Piece piece = rows(4000, 4000);
  const Digest digest = piece->digest();
  const Frame packed = pack({"header", {rows(1, 0, 1), piece}});
  EXPECT_LT(size_of(packed.attachments), piece->size() * 6 / 10);

  const Frame frame = unpack(packed, CellStore(heap())).value();
  EXPECT_EQ(frame.header, "header");
  EXPECT_TRUE(std::ranges::equal(frame.attachments.at(1)->bytes(), piece->bytes()));
  EXPECT_EQ(frame.attachments[1]->known_digest(), digest);
}

TEST(Packing, PassesOnOtherPiecesWithNoCopy) {
  const Blob pieces{rows(4000, 0), rows(4000, 100), rows(1, 0, 1)};
  EXPECT_EQ(unpack(pack({"header", pieces}), CellStore(heap())).value().attachments, pieces);
}

TEST(Packing, RefusesWhatIsMalformed) {
  const Frame packed = pack({"", {rows(4000, 4000, 100'000)}});
  EXPECT_FALSE(unpack({"", packed.attachments}, CellStore(heap())));
  EXPECT_FALSE(unpack({packed.header, {rows(4000, 0, 50'000)}}, CellStore(heap())));
  for (const std::size_t size : {1, 99'999, 100'001}) {
    EXPECT_FALSE(
        unpack({pack({"", {rows(1, 0, size)}}).header, packed.attachments}, CellStore(heap())));
  }
}

TEST(Packing, ADormantPieceTakesLittleMemoryUntilItIsRead) {
  Arena arena;
  const CellStore cell_store(arena);
  const Piece piece = rows(1000, 7000);
  const Frame packed = pack({"", Blob(40, piece), true});
  Blob held = unpack(packed, cell_store).value().attachments;
  const std::uint64_t dormant_bytes = arena.bytes_in_use();
  EXPECT_LT(dormant_bytes, size_of(held) / 5);

  std::vector<std::byte> scratch;
  EXPECT_TRUE(std::ranges::equal(peek(*held[0], scratch), piece->bytes()));
  const Frame passed_on = unpack(pack({"", held}), CellStore(heap())).value();
  EXPECT_EQ(to_bytes(passed_on.attachments), to_bytes(Blob(40, piece)));
  EXPECT_EQ(arena.bytes_in_use(), dormant_bytes);

  EXPECT_TRUE(std::ranges::equal(held[1]->bytes(), piece->bytes()));
  EXPECT_FALSE(held[1]->is_dormant());
  EXPECT_TRUE(arena.offset_of(*held[1]));
  held.clear();
  EXPECT_EQ(arena.bytes_in_use(), 0);
}

TEST(Packing, PiecesThatOutliveTheirNeighboursPinNoMemory) {
  Arena arena;
  const CellStore cell_store(arena);
  const Frame packed = pack({"", {rows(4000, 4000)}, true});
  Blob survivors;
  for (std::size_t save = 0; save < 10; ++save) {
    Blob pieces(50);
    for (Piece& piece : pieces) piece = unpack(packed, cell_store).value().attachments.at(0);
    for (std::size_t at = 0; at < pieces.size(); at += 5) survivors.push_back(pieces[at]);
  }
  EXPECT_LT(arena.bytes_in_use(), size_of(survivors) * 8 / 10);
  EXPECT_EQ(to_bytes(survivors), to_bytes(Blob(100, rows(4000, 4000))));
}

}  // namespace
}  // namespace polder
