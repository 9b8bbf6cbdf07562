// The cells that one superstep keeps for the reprises of its inner loops. A plain `for` may call a
// solver a million times, and no memory holds a tile for each.
#pragma once

#include <cstdint>

namespace polder::worker {

// Beyond the free bytes come a few exits of any size, as one tile may be larger than any bound.
class ExitBudget {
 public:
  void add(std::uint64_t bytes) {
    if (costly_exits_ >= kMostCostlyExits) excess_bytes_ += bytes;
    bytes_ += bytes;
    if (bytes > 0 && bytes_ > kFreeBytes) ++costly_exits_;
  }
  std::uint64_t bytes() const { return bytes_; }

  bool is_overdrawn() const { return excess_bytes_ > kMostExcessBytes; }

 private:
  static constexpr std::uint64_t kFreeBytes = std::uint64_t{128} << 20;
  static constexpr std::uint64_t kMostCostlyExits = 4;
  static constexpr std::uint64_t kMostExcessBytes = std::uint64_t{512} << 20;

  std::uint64_t bytes_ = 0;
  std::uint64_t costly_exits_ = 0;
  std::uint64_t excess_bytes_ = 0;
};

}  // namespace polder::worker
