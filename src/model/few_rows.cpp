#include "model/few_rows.hpp"

#include <xmmintrin.h>

#include "model/operations.hpp"
#include "model/reductions.hpp"

namespace polder {
namespace {

constexpr std::size_t kColumnsInBlock = 512;

// A program may have asked for another rounding, or for subnormals to count as zero.
bool is_arithmetic_standard() { return (_mm_getcsr() & ~_MM_EXCEPT_MASK) == _MM_MASK_MASK; }

// Knuth's sum without error: it returns what the rounding has lost.
double add_to(double& sum, double term) {
  const double before = sum;
  sum += term;
  const double added = sum - before;
  return (before - (sum - added)) + (term - added);
}

// Two doubles hold the exact sum of most short lists. False if they do not for some column.
template <class T>
bool try_sum(std::span<const Bytes> rows, std::size_t offset, std::byte* results) {
  std::array<double, kColumnsInBlock> sums{};
  std::array<double, kColumnsInBlock> errors{};
  std::array<double, kColumnsInBlock> lost{};
  std::array<T, kColumnsInBlock> values;
  for (const Bytes row : rows) {
    std::memcpy(values.data(), &row[offset], sizeof values);
    for (std::size_t at = 0; at < kColumnsInBlock; ++at) {
      const double error = add_to(sums[at], values[at]);
      // A float that came from both would be rounded twice.
      lost[at] += std::abs(std::is_same_v<T, float> ? error : add_to(errors[at], error));
    }
  }
  for (std::size_t at = 0; at < kColumnsInBlock; ++at)
    values[at] = static_cast<T>(sums[at] + errors[at]);
  std::memcpy(results, values.data(), sizeof values);
  return std::ranges::count(lost, 0.0) == kColumnsInBlock;
}

}  // namespace

void reduce_few_rows(Collective::Kind kind, core::Type type, std::span<const Bytes> rows,
                     std::span<std::byte> results) {
  const bool may_try = kind == Collective::Kind::kSum && is_arithmetic_standard();
  with_number_type(type, [&]<class T>(T) {
    constexpr std::size_t kBlockBytes = kColumnsInBlock * sizeof(T);
    std::string block;
    for (std::size_t at = 0; at < results.size(); at += kBlockBytes) {
      const std::size_t size = std::min(kBlockBytes, results.size() - at);
      if constexpr (std::is_floating_point_v<T>) {
        if (may_try && size == kBlockBytes && try_sum<T>(rows, at, &results[at])) continue;
      }
      block.clear();
      for (const Bytes row : rows) block += chars_in(row.subspan(at, size));
      const Collective reduced = reduce_rows(kind, type, size / sizeof(T), bytes_in(block));
      copy_bytes(bytes_in(elements_of(reduced)), &results[at]);
    }
  });
}

}  // namespace polder
