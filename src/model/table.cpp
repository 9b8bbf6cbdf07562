#include "model/table.hpp"

#include <new>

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

}  // namespace polder
