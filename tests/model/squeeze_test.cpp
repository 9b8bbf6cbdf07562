#include "model/squeeze.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>

namespace polder {
namespace {

constexpr std::size_t kAnySize = std::size_t{1} << 30;

// Empty if it was refused.
std::vector<std::byte> squeezed(Bytes plain, std::size_t most_bytes = kAnySize) {
  std::vector<std::byte> room(most_squeezed_size(plain.size()));
  const Bytes form = squeeze(plain, most_bytes, room).value_or(Bytes());
  return {form.begin(), form.end()};
}

void expect_round_trip(Bytes plain) {
  const std::vector<std::byte> form = squeezed(plain);
  ASSERT_TRUE(is_squeezed_form(form, plain.size()));
  std::vector<std::byte> back(plain.size());
  expand(form, back);
  ASSERT_TRUE(std::ranges::equal(back, plain));
}

template <class Word>
std::vector<Word> noise(std::size_t count, std::size_t bits) {
  std::mt19937_64 random(bits);
  std::vector<Word> words(count);
  for (Word& word : words) word = static_cast<Word>(bits == 0 ? 0 : random() >> (64 - bits));
  return words;
}

template <class Number>
std::vector<Number> waves() {
  std::vector<Number> depths(16384);
  for (std::size_t at = 0; at < depths.size(); ++at) {
    depths[at] = 5 + std::sin(static_cast<Number>(at) / 200);
  }
  return depths;
}

template <class Word>
void expect_round_trips() {
  for (std::size_t bits = 0; bits <= 8 * sizeof(Word); ++bits) {
    const std::vector<Word> words = noise<Word>(100, bits);
    for (std::size_t offset = 0; offset < sizeof(Word); ++offset) {
      for (std::size_t size = 200; size < 270; ++size) {
        expect_round_trip(std::as_bytes(std::span(words)).subspan(offset, size));
      }
    }
  }
}

TEST(Squeeze, GivesBackWordsOfAnyWidthOffsetAndLength) {
  expect_round_trips<std::uint32_t>();
  expect_round_trips<std::uint64_t>();
}

TEST(Squeeze, ShortensSmoothNumbersAtAnyOffset) {
  const std::vector<float> floats = waves<float>();
  const std::vector<double> doubles = waves<double>();
  for (const auto& [plain, percent] : {std::pair(std::as_bytes(std::span(floats)), 20),
                                       std::pair(std::as_bytes(std::span(doubles)), 50)}) {
    for (std::size_t offset = 0; offset < 8; ++offset) {
      EXPECT_LT(squeezed(plain.subspan(offset)).size(), plain.size() * percent / 100);
      expect_round_trip(plain.subspan(offset));
    }
  }
}

// As a worker writes them: an offset, a size and a kind, and a small whole number.
std::vector<std::uint64_t> adds_to_one_cell() {
  std::vector<std::uint64_t> words;
  for (const std::uint64_t amount : noise<std::uint64_t>(750, 10))
    words.insert(words.end(), {0x123458, 0x100000008, std::bit_cast<std::uint64_t>(1.0 * amount)});
  return words;
}

TEST(Squeeze, ShortensScatteredWritesAtAnyOffset) {
  const std::vector<std::uint64_t> words = adds_to_one_cell();
  for (std::size_t offset = 0; offset < 24; ++offset) {
    const Bytes plain = std::as_bytes(std::span(words)).subspan(offset);
    const std::vector<std::byte> form = squeezed(plain, plain.size() * 7 / 8);
    ASSERT_TRUE(is_squeezed_form(form, plain.size()));
    EXPECT_LT(form.size(), plain.size() / 4);
    EXPECT_FALSE(is_squeezed_form(Bytes(form).first(form.size() - 1), plain.size()));
    std::vector<std::byte> back(plain.size());
    expand(form, back);
    EXPECT_TRUE(std::ranges::equal(back, plain));
  }
}

TEST(Squeeze, RefusesNoiseAndScraps) {
  const std::vector<std::uint64_t> words = noise<std::uint64_t>(1000, 64);
  const Bytes plain = std::as_bytes(std::span(words));
  EXPECT_TRUE(squeezed(plain, plain.size()).empty());
  for (std::size_t size = 0; size < 100; ++size) EXPECT_TRUE(squeezed(plain.first(size)).empty());
}

TEST(Squeeze, KnowsAFormThatIsCutShort) {
  const std::vector<std::uint32_t> words = noise<std::uint32_t>(1600, 10);
  const std::vector<std::byte> form = squeezed(std::as_bytes(std::span(words)));
  for (std::size_t size = 0; size < form.size(); ++size) {
    ASSERT_FALSE(is_squeezed_form(Bytes(form).first(size), 6400));
  }
}

// A sanitizer sees any access out of bounds.
TEST(Squeeze, ExpandsAnyDamagedFormThatItAccepts) {
  const std::vector<std::uint32_t> words = noise<std::uint32_t>(60, 20);
  const std::vector<std::byte> sound = squeezed(std::as_bytes(std::span(words)));
  std::mt19937 random(1);
  std::vector<std::byte> plain(240);
  std::size_t refused = 0;
  for (int trial = 0; trial < 100'000; ++trial) {
    std::vector<std::byte> form = sound;
    for (int fault = 0; fault < 2; ++fault) {
      form[random() % 30] = static_cast<std::byte>(random() % 50);
    }
    if (is_squeezed_form(form, plain.size())) {
      expand(form, plain);
    } else {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
}

}  // namespace
}  // namespace polder
