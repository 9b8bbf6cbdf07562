// The bytes that changes to a tile have replaced. It keeps its memory for the next superstep.
#pragma once

#include <ranges>

#include "worker/saves/chain_builder.hpp"

namespace polder::worker {

class UndoLog {
 public:
  std::size_t size() const { return entries_.size(); }

  void add(const std::byte* buffer, std::uint64_t offset, std::uint64_t size) {
    while (size > 0) {
      const Bytes old(buffer + offset, std::min(size, kPageBytes - offset % kPageBytes));
      const bool is_zero = is_all_zero(old);
      entries_.push_back({offset, is_zero ? kZeros : bytes_.size(), old.size()});
      if (!is_zero) bytes_ += chars_in(old);
      offset += old.size();
      size -= old.size();
    }
  }

  // Takes back all entries from `first` on, in the pages that `page_at` gives for their numbers.
  void undo(std::size_t first, const auto& page_at) const {
    for (const Entry& entry : entries_ | std::views::drop(first) | std::views::reverse) {
      std::byte* const to = page_at(entry.offset / kPageBytes) + entry.offset % kPageBytes;
      if (entry.at == kZeros) {
        if (!is_all_zero({to, entry.size})) std::fill_n(to, entry.size, std::byte{});
      } else {
        copy_bytes(bytes_in(bytes_).subspan(entry.at, entry.size), to);
      }
    }
  }

  void clear() {
    entries_.clear();
    bytes_.clear();
  }

 private:
  static constexpr std::size_t kZeros = std::string::npos;

  // Within one page.
  struct Entry {
    std::uint64_t offset = 0;
    std::size_t at = 0;  // in `bytes_`, where the zeros of a sparse array take no room
    std::size_t size = 0;
  };

  std::vector<Entry> entries_;
  std::string bytes_;
};

}  // namespace polder::worker
