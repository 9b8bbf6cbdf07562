// Memory and bookkeeping that cost only as much as has been touched.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "model/snapshot.hpp"
#include "worker/arrays/poison.hpp"

namespace polder::worker {

// Zeros, committed page by page as they are written.
class SparseMemory {
 public:
  explicit SparseMemory(std::size_t size);  // throws UsageError

  std::byte* data() const {
    poison_.lift();
    return bytes_.get();
  }

  // Until the next call of data(), since the library itself copies whole pages.
  void poison(std::uint64_t begin, std::uint64_t end) const {
    poison_.lay({bytes_.get() + begin, bytes_.get() + end});
  }

  void clear() const;

  // Into as many bytes of a shared file, which are zeros. It never unmaps those, and frees them
  // only in clear(), because others may read them even as this process ends.
  void move_to(std::span<std::byte> room);

  // Those that have been touched, in order.
  std::vector<std::uint64_t> resident_pages() const;

  // Most of it will be written, so huge pages waste nothing.
  void expect_dense() const;

 private:
  struct Unmap {
    std::size_t size;
    bool is_shared;
    std::size_t lead;  // mapped before the bytes
    void operator()(std::byte* bytes) const;
  };
  std::unique_ptr<std::byte, Unmap> bytes_;
  mutable Poison poison_;
};

class PageSet {
 public:
  void add_bytes(std::uint64_t offset, std::uint64_t size) {
    const std::uint64_t first = offset / kPageBytes;
    const std::uint64_t last = (offset + size - 1) / kPageBytes;
    if (size > 0 && (first != last || !contains(first))) add_pages(first, last);
  }
  bool contains(std::uint64_t page) const {
    const std::uint64_t block = page / 64 / kWordsInBlock;
    return block < blocks_.size() && !blocks_[block].empty() &&
           (blocks_[block][page / 64 % kWordsInBlock] >> page % 64 & 1) != 0;
  }
  std::vector<std::uint64_t> sorted() const;
  std::size_t size() const { return size_; }

 private:
  static constexpr std::size_t kWordsInBlock = 512;  // a bit for each page of 128 MiB

  void add_pages(std::uint64_t first, std::uint64_t last);

  std::vector<std::vector<std::uint64_t>> blocks_;  // each is empty until it has a page
  std::size_t size_ = 0;
};

}  // namespace polder::worker
