#include "worker/arrays/poison.hpp"

#include <mutex>
#include <utility>

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak]] void __asan_unpoison_memory_region(const volatile void*, std::size_t);

namespace polder::worker {

Poison& Poison::operator=(Poison&& other) noexcept {
  lift();
  spans_ = std::exchange(other.spans_, {});
  return *this;
}

void Poison::lay(std::span<const std::byte> bytes) {
  __asan_poison_memory_region(bytes.data(), bytes.size());
  spans_.push_back(bytes);
}

void Poison::lift_all() {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  for (const auto bytes : spans_) __asan_unpoison_memory_region(bytes.data(), bytes.size());
  spans_.clear();
}

}  // namespace polder::worker
