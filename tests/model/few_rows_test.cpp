#include "model/few_rows.hpp"

#include <gtest/gtest.h>

#include <random>

#include "model/operations.hpp"
#include "model/reductions.hpp"

namespace polder {
namespace {

// Few bits and wide exponents make ties, subnormals and overflows common.
template <class T>
void expect_exact_sums() {
  using Limits = std::numeric_limits<T>;
  constexpr std::size_t kWidth = 1100;
  constexpr core::Type kType = core::element_of<T>().type;
  std::mt19937_64 random(1);
  for (int turn = 0; turn < 400; ++turn) {
    const int spread = 1 << random() % 8;
    const int least =
        std::array{0, Limits::min_exponent - 30, Limits::max_exponent - spread - 3}[turn % 3];
    const int bits = turn % 2 == 0 ? 2 : Limits::digits;
    std::vector<T> terms((1 + random() % 6) * kWidth);
    for (T& term : terms) {
      term = std::ldexp(static_cast<T>(random() >> (64 - bits)),
                        least + static_cast<int>(random() % spread) + 3 - bits);
      if (random() % 2 == 0) term = -term;
    }
    if (turn % 5 == 0) terms[random() % terms.size()] = turn % 2 == 0 ? NAN : INFINITY;
    const Bytes all = std::as_bytes(std::span(terms));
    std::vector<Bytes> rows;
    for (std::size_t at = 0; at < all.size(); at += kWidth * sizeof(T))
      rows.push_back(all.subspan(at, kWidth * sizeof(T)));
    std::vector<std::byte> sums(kWidth * sizeof(T));
    reduce_few_rows(Collective::Kind::kSum, kType, rows, sums);
    ASSERT_TRUE(chars_in(sums) ==
                elements_of(reduce_rows(Collective::Kind::kSum, kType, kWidth, all)))
        << turn;
  }
}

TEST(FewRows, SumAsExactRowsDo) {
  expect_exact_sums<float>();
  expect_exact_sums<double>();
}

}  // namespace
}  // namespace polder
