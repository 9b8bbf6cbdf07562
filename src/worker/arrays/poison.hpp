// Bytes that AddressSanitizer is to report any use of. In other programs it does nothing.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

// It is the program that has the sanitizer, and not this library.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak]] void __asan_poison_memory_region(const volatile void*, std::size_t);

namespace polder::worker {

class Poison {
 public:
  static bool works() { return __asan_poison_memory_region != nullptr; }

  Poison() = default;
  Poison(Poison&&) = default;
  Poison& operator=(Poison&& other) noexcept;
  ~Poison() { lift(); }

  void lay(std::span<const std::byte> bytes);  // only if it works
  void lift() {                                // on any thread
    if (works()) lift_all();
  }

 private:
  void lift_all();

  std::vector<std::span<const std::byte>> spans_;
};

}  // namespace polder::worker
