// Memory and bookkeeping that cost only as much as has been touched.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <unordered_map>
#include <vector>

namespace polder::worker {

// Zeros, committed page by page as they are written.
class SparseMemory {
 public:
  explicit SparseMemory(std::size_t size);  // throws UsageError

  std::byte* data() const { return bytes_.get(); }

  void clear() const;

  // Those that have been touched, in order.
  std::vector<std::uint64_t> resident_pages() const;

  // Most of it will be written, so huge pages waste nothing.
  void expect_dense() const;

 private:
  struct Unmap {
    std::size_t size;
    void operator()(std::byte* bytes) const;
  };
  std::unique_ptr<std::byte, Unmap> bytes_;
};

class PageSet {
 public:
  void add_bytes(std::uint64_t offset, std::uint64_t size);
  bool contains(std::uint64_t page) const;
  std::vector<std::uint64_t> sorted() const;
  std::size_t size() const { return size_; }

 private:
  std::unordered_map<std::uint64_t, std::uint64_t> words_;  // one bit for each of 64 pages
  std::size_t size_ = 0;
};

}  // namespace polder::worker
