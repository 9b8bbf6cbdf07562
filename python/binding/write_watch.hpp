// Has the kernel tell whether memory has been written, which is far quicker than to read it.
#pragma once

#include <cstdint>
#include <set>
#include <span>

#include "os/descriptor.hpp"

namespace polder::python {

inline constexpr std::size_t kLeastBytesForKernel = 256 << 10;  // fewer are read as quickly

// It needs Linux 6.7, and the right to call userfaultfd. Without those, all counts as written. So
// does memory whose neighbour on a page has been written. A write never waits or fails for it.
class WriteWatch {
 public:
  void watch(std::span<const std::byte> memory);
  bool is_unwritten(std::span<const std::byte> memory) const;  // since the last watch() of a page
  bool is_available() const { return static_cast<bool>(faults_); }
  void forget() { watched_.clear(); }

 private:
  using Pages = std::pair<std::uint64_t, std::uint64_t>;  // their start and their end

  static Pages pages_of(std::span<const std::byte> memory);

  bool has_opened_ = false;
  Descriptor faults_;
  Descriptor page_map_;
  std::set<Pages> watched_;
};

}  // namespace polder::python
