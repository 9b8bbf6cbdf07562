#include <gtest/gtest.h>

#include <random>
#include <set>

#include "worker/saves/chain_builder.hpp"

namespace polder {
namespace {

TEST(Chains, StayRightShortAndSmall) {
  constexpr std::size_t kPages = 300;
  std::mt19937 random(1);
  std::vector<std::byte> space(kPages * kPageBytes);
  Chain chain;
  for (int update = 0; update < 300; ++update) {
    std::set<std::uint64_t> dirty;
    for (auto count = 1U << random() % 8; count > 0; --count) dirty.insert(random() % kPages);
    std::vector<PageRef> pages;
    for (const std::uint64_t page : dirty) {
      space[page * kPageBytes + page] = static_cast<std::byte>(random() % 3);
      pages.push_back({page, &space[page * kPageBytes]});
    }
    update_chain(chain, pages, heap(), Purpose::kSave);

    std::vector<std::byte> read(space.size());
    read_chain(chain, 0, read);
    ASSERT_TRUE(read == space);
    std::size_t stored = 0;
    for (const Segment& segment : chain) stored += size_of(segment.pages);
    ASSERT_LE(stored, space.size() * 5 / 4);
    ASSERT_LE(chain.size(), 9);
  }
}

TEST(Chains, GiveALargeSaveItsBytesAndDigests) {
  std::string text(33 << 20, '\0');
  std::mt19937 random(1);
  for (std::size_t at = 0; at < text.size(); at += 61) text[at] = static_cast<char>(random());
  Chain chain;
  store_string(chain, text, heap());
  EXPECT_TRUE(load_string(chain) == text);
  for (const Piece& piece : chain.front().pages) {
    ASSERT_EQ(piece->known_digest(), digest_of(piece->bytes()));
  }
}

TEST(Chains, HoldStringsThatGrowAndShrink) {
  Chain chain;
  for (const std::size_t size : {0, 10, 900000, 600000, 4088, 0}) {
    const std::string text(size, static_cast<char>('a' + size % 7));
    store_string(chain, text, heap());
    EXPECT_TRUE(load_string(chain) == text);
  }
  EXPECT_TRUE(chain.empty());
}

}  // namespace
}  // namespace polder
