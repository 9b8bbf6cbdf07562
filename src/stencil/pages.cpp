#include "stencil/pages.hpp"

#include <sys/mman.h>

#include <new>

namespace polder::stencil {
namespace {

constexpr std::size_t kHugePageBytes = 2 << 20;

}  // namespace

Pages::~Pages() {
  if (data_ != nullptr) ::munmap(data_, size_);
}

void Pages::keep_only(const std::byte* begin, const std::byte* end) {
  const std::size_t first = (begin - data_) / kHugePageBytes * kHugePageBytes;
  const std::size_t after = ((end - data_) / kHugePageBytes + 1) * kHugePageBytes;
  if (first > 0) ::madvise(data_, first, MADV_DONTNEED);
  if (after < size_) ::madvise(data_ + after, size_ - after, MADV_DONTNEED);
}

void Pages::resize(std::size_t bytes) {
  // Each row of a tile would be in another small page. Linux aligns a multiple of the huge ones.
  if (bytes > kHugePageBytes)
    bytes = (bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
  void* memory = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  // Into a mapping of our own, since ThreadSanitizer does not see mremap hand out addresses.
  if (memory != MAP_FAILED && data_ != nullptr) {
    memory = ::mremap(data_, size_, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, memory);
  }
  if (memory == MAP_FAILED) throw std::bad_alloc();
  ::madvise(memory, bytes, MADV_HUGEPAGE);
  data_ = static_cast<std::byte*>(memory);
  size_ = bytes;
}

}  // namespace polder::stencil
