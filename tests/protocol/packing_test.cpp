#include "protocol/packing.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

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
  const Packed packed = pack(piece);
  EXPECT_LT(packed.bytes->size(), piece->size() * 6 / 10);
  EXPECT_TRUE(std::ranges::equal(unpack(packed, heap())->bytes(), piece->bytes()));
}

TEST(Packing, PassesOnOtherPiecesWithNoCopy) {
  for (const Piece& piece : {rows(4000, 0), rows(4000, 100), rows(1, 0, 1)}) {
    EXPECT_EQ(unpack(pack(piece), heap()), piece);
  }
}

TEST(Packing, RefusesWhatIsMalformed) {
  const Packed packed = pack(rows(4000, 4000));
  EXPECT_EQ(unpack({packed.bytes, packed.unpacked_size - 1}, heap()), nullptr);
  EXPECT_EQ(unpack({packed.bytes, packed.unpacked_size + 1}, heap()), nullptr);
  EXPECT_EQ(unpack({rows(4000, 0), packed.unpacked_size}, heap()), nullptr);
}

}  // namespace
}  // namespace polder
