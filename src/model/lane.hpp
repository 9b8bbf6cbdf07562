#pragma once

#include <chrono>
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

// A link that cannot carry its largest packets may still carry frames up to this size. So only the
// bytes of larger ones show that it works, and the network tells of them this often.
inline constexpr std::size_t kMaxSmallFrameBytes = std::size_t{16} * 1024;
inline constexpr std::chrono::milliseconds kFlowNoticeGap{200};

}  // namespace polder
