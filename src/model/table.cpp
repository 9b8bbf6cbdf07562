#include "model/table.hpp"

#include <new>

#include "model/snapshot.hpp"

namespace polder {
namespace {

constexpr std::size_t kCacheLineBytes = 64;

}  // namespace

void Table::lay(std::span<std::byte> memory, Range<Rank> ranks) {
  new (memory.data()) Head{.ranks = ranks, .used_bytes = sizeof(Head) + ranks.count * sizeof(Desk)};
}

// The spare half keeps what is left behind within a small multiple of the largest size.
void Table::enlarge(Room& room, std::size_t size) const {
  if (size <= room.size) return;
  room.size = (size + size / 2 + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes;
  room.offset = head().used_bytes.fetch_add(room.size);
  if (room.offset + room.size > memory_.size()) throw std::bad_alloc();
}

std::optional<std::uint64_t> Table::reserve(std::uint64_t size, std::uint64_t alignment) const {
  std::uint64_t used = head().used_bytes;
  while (round_up(used, alignment) + size <= memory_.size() / 2) {
    const std::uint64_t offset = round_up(used, alignment);
    if (head().used_bytes.compare_exchange_weak(used, offset + size)) return offset;
  }
  return std::nullopt;
}

}  // namespace polder
