#include "stencil/chunk_code.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace polder::stencil {
namespace {

// Returns the bits that each value took.
template <class T>
double round_trip(const std::vector<T>& values, Index columns, std::size_t buffers = 1) {
  const ChunkShape shape{sizeof(T), std::ssize(values) / columns / static_cast<Index>(buffers),
                         columns, buffers};
  const Bytes original = std::as_bytes(std::span(values));
  std::vector<std::byte> cells(original.begin(), original.end());
  std::vector<std::byte> form;
  encode_chunk(shape, cells, form);
  EXPECT_EQ(length_of_form(shape, form), form.size());
  std::ranges::fill(cells, std::byte{0xee});
  decode_chunk(shape, form, cells);
  EXPECT_TRUE(std::ranges::equal(cells, original));
  return 8.0 * static_cast<double>(form.size()) / static_cast<double>(values.size());
}

// A smooth wave through zero, with noise of a few grains.
std::vector<float> wave(Index rows, Index columns, bool in_whole_grains) {
  std::mt19937 random(1);
  std::normal_distribution<double> noise(0, 3);
  std::vector<float> values;
  for (Index row = 0; row < rows; ++row) {
    for (Index column = 0; column < columns; ++column) {
      const double grains =
          1e6 * std::sin(static_cast<double>(row + 2 * column) / 200) + noise(random);
      values.push_back(
          static_cast<float>((in_whole_grains ? std::round(grains) + 0.0 : grains) * 0x1p-20));
    }
  }
  return values;
}

TEST(ChunkCode, FindsTheGrainOfWideAndTallChunks) {
  EXPECT_LT(round_trip(wave(32, 900, true), 900), 8);
  EXPECT_LT(round_trip(wave(900, 32, true), 32), 8);
  EXPECT_GT(round_trip(wave(32, 900, false), 900), 10);
}

TEST(ChunkCode, TakesNextToNothingForZerosOrAnUnchangedBuffer) {
  EXPECT_LT(round_trip(std::vector<float>(4000), 50, 2), 0.02);
  std::vector<float> twice = wave(40, 100, true);
  const double once = round_trip(twice, 100);
  twice.reserve(2 * twice.size());
  std::copy_n(twice.begin(), twice.size(), std::back_inserter(twice));
  EXPECT_NEAR(round_trip(twice, 100, 2), once / 2, 0.01);
}

TEST(ChunkCode, KeepsTheBitsOfOddFloats) {
  using Limits = std::numeric_limits<float>;
  for (const float odd : {-0.0F, Limits::quiet_NaN(), Limits::signaling_NaN(), -Limits::infinity(),
                          Limits::denorm_min(), Limits::max(), 1e-30F, -0x1p26F}) {
    std::vector<float> values = wave(20, 30, true);
    values[77] = odd;
    round_trip(values, 30, 2);
    round_trip(std::vector(200, odd), 10);
  }
}

TEST(ChunkCode, KeepsRandomElementsOfAnySize) {
  std::mt19937_64 random(2);
  const auto check = [&]<class T>(T) {
    for (const Index columns : {1, 3, 70}) {
      std::vector<T> values(2 * 9 * columns);
      for (T& value : values) value = static_cast<T>(random());
      round_trip(values, columns, 2);
    }
  };
  check(std::uint8_t{});
  check(std::uint16_t{});
  check(std::uint32_t{});
  check(std::uint64_t{});
}

}  // namespace
}  // namespace polder::stencil
