// Values of one sign and exponent add up as integers, with no shift and no carry. So each of those
// has a bin, which goes into the exact sum only when it is full, and at the end.
#include "model/binned_sum.hpp"

#include <vector>

#include "model/fixed_point.hpp"
#include "model/operations.hpp"

namespace polder {
namespace {

using fixed_point::kFractionBits;

constexpr std::size_t kBins = 4096;
constexpr std::size_t kMostExponent = kBins / 2 - 1;

// Neighbours often share a bin, and each would wait for the other's store. The sets are a little
// apart, or the processor would still take their addresses for the same.
constexpr std::size_t kSets = 4;
constexpr std::size_t kSetStride = kBins + 8;

// Fewer do not pay for clearing and emptying the bins.
constexpr std::size_t kFewestBinned = 8192;

// In two halves, each of which a double holds exactly.
[[gnu::noinline]] void empty_bin(ExactSum& sum, std::size_t bin, std::uint64_t total) {
  const int exponent = static_cast<int>(bin & kMostExponent) - 1075;
  const double sign = bin > kMostExponent ? -1 : 1;
  sum.add(sign * std::ldexp(static_cast<double>(total & 0xffffffff), exponent));
  sum.add(sign * std::ldexp(static_cast<double>(total >> 32), exponent + 32));
}

void add_to_bin(ExactSum& sum, std::uint64_t* bins, double value) {
  constexpr std::uint64_t kLeading = std::uint64_t{1} << kFractionBits;
  constexpr std::size_t kMostBinnedExponent = kMostExponent - 12;  // a fuller bin is no double
  const auto bits = std::bit_cast<std::uint64_t>(value);
  const std::size_t bin = bits >> kFractionBits;
  if ((bin & kMostExponent) - 1 >= kMostBinnedExponent) [[unlikely]] {
    if (bits << 1 != 0) sum.add(value);
    return;
  }
  const std::uint64_t total = bins[bin] += (bits & (kLeading - 1)) | kLeading;
  if (static_cast<std::int64_t>(total) < 0) [[unlikely]] {
    empty_bin(sum, bin, total);
    bins[bin] = 0;
  }
}

}  // namespace

template <class T>
void add_all(ExactSum& sum, Bytes values) {
  const std::size_t count = values.size() / sizeof(T);
  const auto value = [&](std::size_t at) { return load_unaligned<T>(&values[at * sizeof(T)]); };
  std::size_t at = 0;
  if (count >= kFewestBinned) {
    std::vector<std::uint64_t> bins(kSets * kSetStride);
    for (; at + kSets <= count; at += kSets) {
#pragma GCC unroll 4
      for (std::size_t set = 0; set < kSets; ++set)
        add_to_bin(sum, &bins[set * kSetStride], value(at + set));
    }
    for (std::size_t bin = 0; bin < bins.size(); ++bin) {
      if (bins[bin] != 0) empty_bin(sum, bin % kSetStride, bins[bin]);
    }
  }
  for (; at < count; ++at) sum.add(static_cast<double>(value(at)));
}

template void add_all<float>(ExactSum&, Bytes);
template void add_all<double>(ExactSum&, Bytes);

}  // namespace polder
