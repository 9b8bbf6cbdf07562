// What an agent and its workers both know about the arena.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "model/bytes.hpp"
#include "model/ids.hpp"
#include "os/descriptor.hpp"

namespace polder {

// Slots are powers of two, from one page up to kMaxPieceBytes.
inline constexpr std::size_t kMinSlotBytes = 4096;
inline constexpr std::size_t kSizeClasses = std::bit_width(kMaxPieceBytes / kMinSlotBytes);

constexpr std::size_t size_class_of(std::size_t size) {
  return std::bit_width((std::max(size, kMinSlotBytes) - 1) / kMinSlotBytes);
}

constexpr std::size_t slot_bytes(std::size_t size_class) { return kMinSlotBytes << size_class; }

struct Slot {
  std::uint64_t offset = 0;
  std::uint8_t size_class = 0;
  bool fresh = false;  // no memory backs it yet
  POLDER_FIELDS(offset, size_class, fresh)
};

// All zeros, and larger than the machine's memory. But it is no larger than `ulimit -f` allows, or
// than this share of `ulimit -v`.
Descriptor make_sparse_file(const char* name, double share_of_address_space);

// The memory that such a file takes, and that this process takes outside of any file.
std::uint64_t backed_bytes(int file);
std::uint64_t private_resident_bytes();

// To follow a message about a lack of memory. Empty unless one of those limits is set that low.
std::string describe_memory_limits();

// A writable mapping of a whole file.
class Mapping {
 public:
  explicit Mapping(int fd);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  std::size_t size() const { return bytes_.size(); }
  std::span<std::byte> at(std::uint64_t offset, std::size_t size) const;
  std::optional<std::uint64_t> offset_of(const Buffer& buffer) const;

  // The start of a slot, mapped so that filling it does not cost a fault for each page.
  std::span<std::byte> prepare(const Slot& slot, std::size_t size) const;

 private:
  std::span<std::byte> bytes_;
};

}  // namespace polder
