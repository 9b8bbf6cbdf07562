#include <gtest/gtest.h>

#include <random>
#include <set>

#include "worker/arrays/private_bytes.hpp"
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

struct Text : core::Keepsake {
  std::vector<Bytes> save() override { return {}; }
  void load(Bytes saved) override { text = chars_in(saved); }

  std::string text = "not loaded";
};

TEST(Chains, OfAKeepsakeHoldItsPartsAndShareThePiecesThatStay) {
  std::mt19937 random(1);
  Chain chain;
  for (const std::size_t size : {0, 5, 4088, 7'000'000, 262'136, 700'000, 0}) {
    std::string text(size, '\0');
    std::ranges::generate(text, [&] { return static_cast<char>(random()); });
    for (const bool is_new : {true, false}) {
      if (size > 0) ++text[size / 2];
      std::vector<Bytes> parts{{}};
      for (Bytes rest = bytes_in(text); !rest.empty(); rest = rest.subspan(parts.back().size()))
        parts.push_back(rest.first(std::min<std::size_t>(rest.size(), random() % 400'000)));
      const Chain before = std::exchange(chain, worker::chain_of(parts, heap(), chain));
      Text loaded;
      worker::load_into(loaded, chain);
      ASSERT_TRUE(loaded.text == text && load_string(chain) == text);
      if (is_new || size == 0) continue;
      const auto is_fresh = [&](const Piece& piece) {
        return std::ranges::count(before.front().pages, piece) == 0;
      };
      EXPECT_EQ(std::ranges::count_if(chain.front().pages, is_fresh), 1);
    }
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
