#include "model/reductions.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "model/operations.hpp"

namespace polder {
namespace {

using Kind = Collective::Kind;

template <class T>
Bytes bytes(const std::vector<T>& values) {
  return std::as_bytes(std::span(values));
}

// The processor rounds the sum of two numbers once, so it is an independent judge.
template <class T, class Bits>
void expect_sums_of_pairs_as_the_processor_gives_them() {
  std::mt19937_64 random(1);
  for (const int spread : {0, 30, 60, 4000}) {
    std::vector<T> a(5000);
    std::vector<T> b(a.size());
    for (std::size_t i = 0; i < a.size(); ++i) {
      a[i] = std::bit_cast<T>(static_cast<Bits>(random()));
      const T factor = static_cast<T>(static_cast<int>(random() % 2001) - 1000) / 512;
      b[i] = std::ldexp(a[i] * factor, -static_cast<int>(random() % (spread + 1)));
    }
    const core::Type type = core::element_of<T>().type;
    Collective sum = reduce_rows(Kind::kSum, type, a.size(), bytes(a));
    merge_value(sum, reduce_rows(Kind::kSum, type, b.size(), bytes(b)).value);
    const std::string found = elements_of(sum);
    for (std::size_t i = 0; i < a.size(); ++i) {
      const T value = load_unaligned<T>(&bytes_in(found)[i * sizeof(T)]);
      ASSERT_TRUE(std::isnan(a[i] + b[i]) ? std::isnan(value) : value == a[i] + b[i])
          << a[i] << " + " << b[i];
    }
  }
}

TEST(RowsOfSums, AreRoundedOnce) {
  expect_sums_of_pairs_as_the_processor_gives_them<double, std::uint64_t>();
  expect_sums_of_pairs_as_the_processor_gives_them<float, std::uint32_t>();
}

TEST(RowsOfSums, HaveTheSameBytesInAnyOrder) {
  std::vector<std::vector<double>> rows{{-1e300, 0}, {-0.0, 0}, {5e-324, 0}, {1e300, -3}};
  std::optional<std::string> first;
  do {
    Collective sum{Kind::kSum, core::Type::kDouble};
    for (const auto& row : rows)
      merge_value(sum, reduce_rows(sum.kind, sum.type, 2, bytes(row)).value);
    EXPECT_EQ(sum.value, first ? *first : first.emplace(sum.value));
    EXPECT_EQ(elements_of(sum), chars_in(bytes(std::vector{5e-324, -3.0})));
  } while (std::ranges::next_permutation(rows).found);
}

TEST(RowsOfSums, OfAnotherWidthOrSizeAreMalformed) {
  for (const core::Type type : {core::Type::kDouble, core::Type::kInt32}) {
    Collective sum = reduce_rows(Kind::kSum, type, 2, {});
    EXPECT_THROW(merge_value(sum, reduce_rows(Kind::kSum, type, 3, {}).value), Malformed);
    EXPECT_THROW(merge_value(sum, "x"), Malformed);
  }
}

TEST(LongSums, HaveTheDigitsOfTheirValuesAddedOneByOne) {
  std::mt19937_64 random(2);
  std::vector<double> values(100'003);
  for (const std::uint64_t exponent : {0, 1, 1000, 2033, 2045}) {
    for (double& value : values)
      value = std::bit_cast<double>((random() & 0x801fffffffffffff) + (exponent << 52));
    Collective whole{Kind::kSum, core::Type::kDouble};
    whole.reduce(bytes(values));
    ExactSum difference = whole.exact.value();
    for (const double value : values) difference.add(-value);
    EXPECT_EQ(difference.rounded<double>(), 0) << exponent;
  }
}

TEST(Places, FollowTheOrderOfMinAndMax) {
  const auto place = []<class T>(Kind kind, const std::vector<T>& values) {
    return place_of(find_place(kind, core::element_of<T>().type, bytes(values), 10));
  };
  EXPECT_EQ(place(Kind::kMax, std::vector{-2.0, 7.0, 7.0}), 11);
  EXPECT_EQ(place(Kind::kMin, std::vector{0.0F, -0.0F}), 11);
  EXPECT_EQ(place(Kind::kMin, std::vector{-INFINITY, NAN}), 11);
  EXPECT_EQ(place(Kind::kMax, std::vector{INFINITY, NAN}), 11);
  EXPECT_EQ(place(Kind::kMin, std::vector{3, -1, -7}), 12);
  EXPECT_EQ(place(Kind::kMax, std::vector{0UL}), 10);
  EXPECT_EQ(place(Kind::kMax, std::vector<int>{}), -1);
}

}  // namespace
}  // namespace polder
