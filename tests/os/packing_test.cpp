#include "os/packing.hpp"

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
  const Digest digest = piece->digest();
  const Frame packed = pack({"header", {rows(1, 0, 1), piece}});
  EXPECT_LT(size_of(packed.attachments), piece->size() * 6 / 10);

  const Frame frame = unpack(packed, heap()).value();
  EXPECT_EQ(frame.header, "header");
  EXPECT_TRUE(std::ranges::equal(frame.attachments.at(1)->bytes(), piece->bytes()));
  EXPECT_EQ(frame.attachments[1]->known_digest(), digest);
}

TEST(Packing, PassesOnOtherPiecesWithNoCopy) {
  const Blob pieces{rows(4000, 0), rows(4000, 100), rows(1, 0, 1)};
  EXPECT_EQ(unpack(pack({"header", pieces}), heap()).value().attachments, pieces);
}

TEST(Packing, RefusesWhatIsMalformed) {
  const Frame packed = pack({"", {rows(4000, 4000, 100'000)}});
  EXPECT_FALSE(unpack({"", packed.attachments}, heap()));
  EXPECT_FALSE(unpack({packed.header, {rows(4000, 0, 50'000)}}, heap()));
  for (const std::size_t size : {1, 99'999, 100'001}) {
    EXPECT_FALSE(unpack({pack({"", {rows(1, 0, size)}}).header, packed.attachments}, heap()));
  }
}

}  // namespace
}  // namespace polder
