// The bytes that changes to a tile have replaced. It copies only those that the tile's last
// snapshot lacks, and keeps its memory for the next superstep.
#pragma once

#include <array>
#include <cstring>
#include <deque>
#include <ranges>

#include "model/operations.hpp"
#include "worker/saves/chain_builder.hpp"

namespace polder::worker {

class UndoLog {
 public:
  std::size_t size() const { return entries_.size(); }

  void add(const Chain& snapshot, const std::byte* buffer, std::uint64_t offset,
           std::uint64_t size) {
    if (entries_.empty()) snapshot_ = snapshot;
    while (size > 0) {
      const std::uint64_t within = offset % kPageBytes;
      const Bytes old(buffer + offset, std::min(size, kPageBytes - within));
      const Bytes held(bytes_of_page(snapshot_, offset / kPageBytes) + within, old.size());
      const bool is_held = std::memcmp(old.data(), held.data(), old.size()) == 0;
      entries_.push_back({offset, is_held ? held : copy_of(old)});
      offset += old.size();
      size -= old.size();
    }
  }

  // Takes back all entries from `first` on, in the pages that `page_at` gives for their numbers.
  void undo(std::size_t first, const auto& page_at) const {
    for (const auto& [offset, old] : entries_ | std::views::drop(first) | std::views::reverse) {
      std::byte* const to = page_at(offset / kPageBytes) + offset % kPageBytes;
      // Untouched pages of zeros must stay so, to take no memory.
      if (std::memcmp(to, old.data(), old.size()) != 0) copy_bytes(old, to);
    }
  }

  // Takes back all entries, in a copy of the bytes from `start` on.
  void undo_within(std::uint64_t start, std::span<std::byte> copy) const {
    for (const auto& [offset, old] : std::views::reverse(entries_)) {
      const std::uint64_t first = std::max(start, offset);
      const std::uint64_t end = std::min(start + copy.size(), offset + old.size());
      if (first < end) copy_bytes(old.subspan(first - offset, end - first), &copy[first - start]);
    }
  }

  void clear() {
    entries_.clear();
    snapshot_.clear();
    used_ = 0;
  }

 private:
  static constexpr std::size_t kBlockBytes = 16 * kPageBytes;

  // Within one page.
  struct Entry {
    std::uint64_t offset = 0;
    Bytes old;
  };

  Bytes copy_of(Bytes old) {
    if (const std::size_t room = kBlockBytes - used_ % kBlockBytes; room < old.size())
      used_ += room;
    if (used_ / kBlockBytes == blocks_.size()) blocks_.emplace_back();
    std::byte* const copy = &blocks_[used_ / kBlockBytes][used_ % kBlockBytes];
    copy_bytes(old, copy);
    used_ += old.size();
    return {copy, old.size()};
  }

  std::vector<Entry> entries_;
  Chain snapshot_;
  std::deque<std::array<std::byte, kBlockBytes>> blocks_;  // which grow without moving
  std::size_t used_ = 0;
};

}  // namespace polder::worker
