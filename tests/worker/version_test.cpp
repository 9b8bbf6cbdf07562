#include "model/version.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "worker/saves/chain_builder.hpp"

namespace polder {
namespace {

class PatchedSpace : public testing::Test {
 protected:
  PatchedSpace() {
    for (std::byte& byte : space_) byte = static_cast<std::byte>(random_());
    store_pages(0, space_.size() / kPageBytes);
  }

  void store_pages(std::uint64_t first, std::uint64_t end) {
    std::vector<PageRef> pages;
    for (auto page = first; page < end; ++page) {
      space_[page * kPageBytes] ^= std::byte{1};
      pages.push_back({page, &space_[page * kPageBytes]});
    }
    update_chain(version_.chain, pages, heap(), Purpose::kPublication);
  }

  void patch(const std::set<std::uint64_t>& numbers) {
    std::vector<Word> words;
    for (const std::uint64_t number : numbers) {
      words.push_back({number, std::bit_cast<std::array<std::byte, kWordBytes>>(random_())});
      std::ranges::copy(words.back().bytes, &space_[number * kWordBytes]);
    }
    add_patch(version_.patches, words, heap());
  }

  Blob read_and_check(const std::vector<ByteSpan>& spans) {
    std::vector<std::byte> expected;
    for (const ByteSpan& span : spans) {
      std::copy_n(&space_[span.offset], span.size, std::back_inserter(expected));
    }
    Blob blob = read_spans(version_, spans, heap());
    EXPECT_TRUE(to_bytes(blob) == expected);
    return blob;
  }

  std::mt19937_64 random_{1};
  std::vector<std::byte> space_ = std::vector<std::byte>(6 * kMaxPieceBytes);
  Version version_;
};

TEST_F(PatchedSpace, ShowsTheNewestWordThroughFewPatches) {
  for (int round = 0; round < 60; ++round) {
    std::set<std::uint64_t> numbers;
    const std::uint64_t range = space_.size() / kWordBytes >> random_() % 8;
    for (auto count = 1U << random_() % 15; count > 0; --count) numbers.insert(random_() % range);
    patch(numbers);
    std::vector<ByteSpan> spans{{0, space_.size()}};
    for (int i = 0; i < 200; ++i) spans.push_back({random_() % range * 7, 1 + random_() % 20});
    read_and_check(spans);
    ASSERT_LE(version_.patches.size(), 6);
  }
  EXPECT_GT(version_.patches.front().words.size(), 1);
}

TEST_F(PatchedSpace, SharesOnlyPiecesThatNothingNewerCovers) {
  const Blob stored = version_.chain.front().pages;
  store_pages(2 * kMaxPieceBytes / kPageBytes + 5, 2 * kMaxPieceBytes / kPageBytes + 6);
  patch({4 * kMaxPieceBytes / kWordBytes - 1});
  const Blob blob = read_and_check({{64, space_.size() - 64}});
  ASSERT_EQ(blob.size(), stored.size());
  for (std::size_t i = 0; i < blob.size(); ++i) {
    EXPECT_EQ(blob[i] == stored[i], i == 1 || i >= 4) << i;
  }
}

}  // namespace
}  // namespace polder
