// Where large buffers begin. Some processors take a load for one of a recent store if the two
// addresses agree below 1 MiB, and a loop from one such buffer into another then runs four times
// slower. See journal/default-arrays.md.
#pragma once

#include "model/snapshot.hpp"

namespace polder {

inline constexpr std::uint64_t kStaggerPeriodBytes = 1 << 20;

// How far past a multiple of the period the buffer of that number begins. 256 in a row all differ.
constexpr std::uint64_t stagger_bytes(std::uint64_t number) {
  return number * 37 * kPageBytes % kStaggerPeriodBytes;
}

}  // namespace polder
