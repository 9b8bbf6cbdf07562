// Memory that a spare has touched, and frees just before its workers start. A virtual machine gives
// free pages back to its host within seconds, and each MB then costs 1 to 5 ms to touch again. The
// kernel hands out the pages that were freed last (journal/recovery.md).
#pragma once

#include <cstdint>
#include <thread>

namespace polder {

class WarmMemory {
 public:
  static constexpr std::uint64_t kShareOfAvailable = 4;  // it takes at most one part in so many

  // In the background. The kernel may take the pages back whenever memory is short.
  void hold_at_least(std::uint64_t bytes);
  void release();

 private:
  std::uint64_t bytes_ = 0;
  std::jthread holder_;
};

}  // namespace polder
