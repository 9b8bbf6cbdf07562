#pragma once

#include <cstddef>
#include <cstdint>

namespace polder {

// Traffic in one lane keeps its order, and never waits behind traffic in another.
enum class Lane : std::uint8_t {
  kStep,  // what a running pod waits for, and all small messages
  kBulk,  // large parcels, and copies of saves
};

// The bulk lane spreads a larger frame over several links.
inline constexpr std::size_t kMaxUnstripedBytes = std::size_t{2} << 20;

}  // namespace polder
